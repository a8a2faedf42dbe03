"""The code that runs inside a trainer process. Trainers import `lomara.trainer`."""

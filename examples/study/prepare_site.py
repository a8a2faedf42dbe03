"""Divides a public cohort among the boxes, as the hospitals' own exports would.

The 442 diabetes patients are those of Efron, Hastie, Johnstone and Tibshirani, "Least Angle
Regression" (2004), as scikit-learn ships them. The outcome is a progression above the median.
"""

import sys
from pathlib import Path

import numpy as np
from sklearn.datasets import load_diabetes

PUBLIC_COUNT = 42  # The patients on whom the base model is pretrained.
BOX_COUNT = 5


def load_cohort() -> tuple[np.ndarray, list[np.ndarray]]:
    """Return the public rows and each box's. A row has ten measurements and the outcome."""
    inputs, progression = load_diabetes(return_X_y=True, scaled=False)
    rows = np.column_stack([inputs, progression > np.median(progression)])
    return rows[:PUBLIC_COUNT], np.split(rows[PUBLIC_COUNT:], BOX_COUNT)


if __name__ == "__main__":
    for directory, rows in zip(sys.argv[1:], load_cohort()[1], strict=True):
        Path(directory).mkdir(parents=True, exist_ok=True)
        np.savetxt(Path(directory, "patients.csv"), rows, delimiter=",")

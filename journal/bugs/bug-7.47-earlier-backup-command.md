# 7.47: an earlier release's `lomara backup` fails after an upgrade

- **Found by** the operations tester, a model.
- **Symptom.** It exits with an error about the format version, and no upgrade step said so.
- **Cause.** The command decodes the snapshot to list its blobs.
- **Fix.** None in the code: a snapshot in the earlier format would lack part of the state. It is now an upgrade
  step.
- **Tests.** None; the failing code is the earlier release's.
- **Cost.** The machine that takes backups must be upgraded with the nodes.

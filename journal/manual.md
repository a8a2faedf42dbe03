# A short manual

## Problem

At `72a84853`, `docs/` had 57,500 words besides the performance page, and the changelog 12,800 (`wc -w`, which also counts a table's bars). Each fix had added its rule to a page.
There was no tutorial, timeouts stood on most pages, and the scheduler's page repeated `scheduling/policy.py` in prose. The target was 25,000 words with the performance page.

## Options

| Option | Outcome |
| --- | --- |
| Compress the sentences | Rejected. Earlier passes had done that, and it made the pages cryptic. |
| Generate the reference from the code | Not built. `--help` and the OpenAPI document already list the options and fields, but neither explains defaults or interactions. |
| Keep what a user acts on, and leave the other rules to the code | Chosen. |

A fact stays if it is a name, a default, a limit, a promise, a format or a step. A rule goes if only the code depends on it, or if an error message already gives its remedy.

## Result

The manual has about 31,000 words besides the performance page, and the changelog 3,800. That misses the target. The box protocol alone takes 5,900, and hardly shrinks, because
a client needs every field. The other reference pages take about 7,400.

A script listed the names in the old pages' code spans that the new ones lack. The first draft had dropped 43 fields of the HTTP API, on the wrong guess that the OpenAPI document was enough. They were restored.

## Where the rules went

- The scheduler's thresholds are in `scheduling/policy.py`, each with its meaning, and its decisions are under Scheduling in the [index](README.md).
- The rules of the log, of blobs, of slow workers and of cells are in the modules' docstrings and in their own journal files.
- The tests of each promise and the field cases are in `tests/README.md`.
- `git show 72a84853:docs/scheduling.md` and `git show 72a84853:docs/architecture.md` list all rules of that commit in one place, and its changelog lists every fix.

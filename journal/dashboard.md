# The dashboard

## Problem

Every refresh replaced the page, which reset scrolling, focus and selection. The pages knew nothing of the caller's role.
A share was the only sign of a task's health, although idle slots can give a task that cannot publish 234% of it.

## Decisions

- **Patch the DOM by key**, in 45 lines. Saving and restoring scroll offsets would not keep a selection or an open menu.
  A library would have to be vendored, since the package has no JavaScript build and the page loads nothing from other hosts.
  The first version matched table cells by position. The browser test then lost its selection when the first version of a
  task added a metric's column, so cells are keyed by their heading.
- **Stalls are derived from the state**, not from the scheduler's reasons, so the CLI shows the same. The first rule counted
  from the last version, which would have called every task stalled that resumed after a long pause.
- **The share history stays soft state.** Every coordinator already sampled it, but a restarted one began empty. It now copies
  the samples that it lacks from its peers. Replicating them would add 720 samples of every task to each snapshot.
- **Charts are an SVG plot with HTML labels.** Labels inside the SVG scaled with the card. Compact notation printed 0.9996
  as 1; a metric now gets as many digits as keep it from reading as an integer or as the axis's other end.

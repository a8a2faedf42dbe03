# K40 The demo can miss the share on fewer than 4 idle cores (not reproduced)

- **Found by:** the developers of an earlier round, models. Earlier variants of the demo gave 0.730 and 0.816 on 2 cores.
- **Cause:** the demo compresses time, so every delay of a starved process counts several times. It has since lowered its time scale on fewer than 4 cores.
- **Attempt:** three runs of `lomara demo` at `57e8bee`, limited to 2 cores of a busy machine, kept every promise. The worst shares were 0.927, 0.966 and 0.943. We did not try 1 core.
- **Fix and test:** none. A test would have to starve the machine, and could not fail every time.

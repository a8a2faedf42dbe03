# 7.179: a pull stayed with a slow holder

- **Found by** the core tester, a model.
- **Symptom.** One of two holders sent 20 or 100 kB/s. A pull of 8 MB had not ended after 70 s; the other holder took 0.7 s.
- **Cause.** `_read_blob` had no timeout while bytes arrived, and every separate coordinator prefers the same holder.
- **Fix.** A chunk of 1 MiB has 5 s while another holder is untried. The last holder has no such limit, so a download
  still ends if all are slow. The next holder first sent the blob from its start, which caused 7.226.
- **Test.** `test_pull_leaves_a_slow_holder_once`. The real pull took 5.6 s at 100 kB/s.

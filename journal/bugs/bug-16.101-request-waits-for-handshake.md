# 16.101: A worker's request waits for its handshake while connections to that peer are idle

Fixed. It was the main cause of the long lags of [9.12](bug-9.12-quorum-lost-with-300000-boxes.md) in the traced run.

- **Found by** the cluster developer, a model, in the traces of [`national` at full size](../full-size-final.md).
- **Symptom.** When 138 rounds were due within 20 s, versions were up to 16.7 s late. Workers logged 36 reset connections to other workers.
- **Cause.** A cell's part needs requests to all 13 other workers. One that found no idle connection started a handshake, and then waited only for that. A saturated worker deliberately accepts slowly, in one backlog
  with its boxes, and sheds that backlog after 2 s. So the request waited for seconds, while the established connections to the same worker finished their requests and became idle.
- **Fix.** The request takes whichever comes first: its own connection or a released one. The handshake continues, and its connection becomes idle. Cancelling it would keep the pool too small, and waste a part of a handshake on each such request.
  Only the pool between nodes changed; the others have no limit on attempts, and connect as before.
- **Tests.** `transport/test_pool.py::test_request_takes_a_connection_that_is_released_during_its_handshake` and the two after it failed before the fix.
  In a second run, the same rounds were at most 6.7 s late, and no connection was reset.
- **Cost.** One asyncio task for each handshake between nodes.

# 7.248: DNS timeouts for one lost host stalled every lookup of a process

- **Found by** a follow-up tester, a model, on real processes with a DNS server that does not answer.
- **Symptom.** One of five coordinators was lost. A restarted one voted after 12 to 14 s instead of 2 to 3 s. In a cold start,
  supervisors reported all nodes as missing, even their own. No data was lost.
- **Cause.** uvloop resolves names in libuv's thread pool, two at a time. Two queries for the lost host delayed a name from the
  hosts file by 9.8 s.
- **Fix.** Long-running processes resolve each name in its own thread, and equal lookups share one. The rejoin takes 5 to 6 s.
- **Rejected.** `UV_THREADPOOL_SIZE=128` starts 128 threads in each process, and retries could still fill them.
- **Tests.** `tests/runtime/test_process.py`: `test_stalled_lookups_delay_neither_another_host_nor_the_exit`. Its stand-in for the
  resolver cannot stall libuv, so without the fix it fails only because the stand-in is not called.
- **Cost.** One thread start for each lookup of a name. IP addresses need none.
- **Follow-up.** A new tester, a model, added `test_unanswered_dns_queries_delay_neither_another_lookup_nor_the_exit`, which uses the real resolver and
  times out without the fix. With four stalled hosts, a process had five threads after 13,000 other lookups. It forked, started children, and left its loop 12 ms after SIGTERM.

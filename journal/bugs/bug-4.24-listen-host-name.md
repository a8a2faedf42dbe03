# 4.24: etcd exited if `listen_host` was a name

- **Found by** the field tester, a model.
- **Showed** as an exit with "no output" after `init --listen HOST_NAME`.
- **Cause.** etcd binds only IP addresses and `localhost` (`checkBindURLs`).
- **Fix.** The supervisor resolves the name at each start of etcd.
- **Test.** `test_member_listens_on_a_host_name` fails at 92ef98a.
- **Cost.** None.

# 7.40: a replaced node kept its link and received models

- **Found by** the operations tester, a model.
- **Symptom.** If the old machine did not stop its own worker, that worker stayed live and stored new models.
- **Cause.** A node's certificate was checked only when its link opened.
- **Fix.** It is checked for each frame. Without a session the worker is no target for blobs or boxes.
- **Tests.** `tests/api/test_revoked_credentials.py`: `test_open_link_of_a_replaced_node_is_ended`.
- **Cost.** One lookup for each frame.

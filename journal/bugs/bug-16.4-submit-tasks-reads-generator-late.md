# 16.4: `submit_tasks` gave every task of a generator the last pair's weights

- **Found by** the clients tester, a model.
- **Symptom.** Three tasks from one reused network and `config` all had the last values.
- **Cause.** It listed the pairs before it encoded any.
- **Fix.** It encodes each pair when it is yielded, and copies a buffer or a mapped file.
- **Tests.** `client/test_exports.py::test_submission_of_several_tasks_reads_each_pair_when_it_is_yielded`, which failed before.
- **Cost.** One more copy of each model from a generator.

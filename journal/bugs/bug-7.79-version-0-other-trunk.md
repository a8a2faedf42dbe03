# 7.79: a member's version 0 had the evaluation of another trunk

- **Found by** a developer, a model, by reading the code.
- **Symptom.** A merged member with its own initial trunk got the evaluation of the first member's trunk, although a pull of version 0 returns its own.
- **Cause.** Evaluations were matched to versions by number alone.
- **Fix.** A submission records a digest of the trunk. Version 0 neither requests nor accepts an evaluation while its leases have another trunk.
- **Tests.** `core/test_metric_sources.py::test_version_0_gets_no_evaluation_of_another_trunk`.
- **Cost.** Such a version has no evaluation. Tasks that an earlier release accepted have no digest, and are evaluated as before.

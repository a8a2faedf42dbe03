# 7.45: `token delete` did nothing while the clock was ahead

- **Found by** the operations tester, a model.
- **Symptom.** After the clock was corrected, a box enrolled with the deleted token.
- **Cause.** The deletion skipped the tokens that seemed expired.
- **Fix.** It deletes every stored token of the site.
- **Tests.** `tests/api/test_revoked_credentials.py`: `test_token_is_deleted_while_the_clock_is_ahead`.
- **Cost.** None.

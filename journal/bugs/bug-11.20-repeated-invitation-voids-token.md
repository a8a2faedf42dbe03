# 11.20: A delayed attempt of `create_user_token` voided the returned token

- **Found by** the clients tester, a model.
- **Symptom.** One call had two audit entries, and its token was refused.
- **Cause.** The response has a secret, so it was not stored, and a repetition ran again. A site's token did the same, and left a second valid token.
- **Fix.** The secret is an HMAC of the request's ID under the ticket secret. A repetition finds its audit entry, computes the same response and changes nothing.
- **Tests.** `api/test_late_requests.py::test_repeated_request_for_a_token_changes_no_token`, which failed before.
- **Cost.** Whoever has a node's ticket secret and the state can compute an unexpired token. Such a coordinator can already sign certificates.
- **Limit.** A repetition after the ticket secret's rotation gets a token that is not valid.

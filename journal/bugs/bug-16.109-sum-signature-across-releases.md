# 16.109 In a rolling upgrade, one merged sum cut a gateway's site off

A regression of this round's fix for the work of merged members' heads. No release has it.

- **Found by:** the operations tester, a model, on real processes of both releases.
- **Symptom:** With members of different sample counts, the leader ended a gateway's link four times a second, for as long as it and the signing worker had different releases. No task of that site advanced.
- **Cause:** The signature covers the encoded updates, and the leader encodes them again. `MemberWeight` had gained a field. Its `omit_defaults` was assumed to drop that, but has no effect on an array.
- **Fix:** A member without the new field is signed without it. No other structure relied on that option. Thirteen other arrays have grown since 0.5.0, and by reading, none is encoded again to be compared.
- **Test:** `compatibility/test_sum_signatures.py` has the signature that 0.5.0 computes.
- **Real run:** No link ended, and every task advanced.
- **Cost:** None measured.

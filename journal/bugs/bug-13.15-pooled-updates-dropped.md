# 13.15 Short rounds dropped half of a pooled site's updates

- **Found by:** a tester, a model, with real agents: 23 updates lost beside 12 sums.
- **Symptom:** With rounds shorter than leases, a small site's boxes trained different versions, and found no partners.
- **Cause:** A sum left just before a third update arrived. That box was rejected alone, so it started its next version alone too.
- **Fix, in part:** `gateway/partners.py` keeps partners for the running leases, and answers boxes together. Simulated with three boxes, the loss fell from 29% to 9%, and beside two other boxes from 44% to 16%. See [the design](../sum-confirmation.md#short-rounds).
- **Test:** `tests/deterministic/test_short_pooled_rounds.py`. `test_every_update_finds_partners` is a strict xfail.
- **Cost:** A task with only that site published up to 14% fewer versions.

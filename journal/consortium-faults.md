# 12,000 boxes under random faults

The lead, a model, ran `lomara bench faults consortium --size-scale 0.002 --seconds 1200 --seed 3` at `5862cd4`, on 9 cores of a busy machine.

- The run had 130 faults and 126,847 leases, and 77 versions were recomputed. Every safety promise was kept.
- The checker did not judge the share, because the faults stop majorities. The worst was 0.598.
- With a fault every 9 s, the large tasks lost nearly all their work in some window: the worst useful share was 0.001. Nobody has traced that.

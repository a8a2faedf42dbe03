# Time to a target accuracy, against Flower and NVFlare

## Method

`benchmarks/peers/time_to_quality` fine-tunes all of `timm/resnet18.a1_in1k` on Fashion-MNIST, by Zalando. The systems share the trainer, the boxes' data and their batches. The target of 75% was chosen from
a run of plain FedAvg with another seed, which reached it in round 12. A token bucket in the kernel limits each box's link; the kernel had no way to add latency.
[The manual](../docs/performance.md#time-to-quality) has the table.

## What went wrong

- **BBR** took the bucket's burst for the link's rate, and retransmitted half of the bytes. A patch of 1.1 MB took 4.8 s at 5 Mbps. The links now use CUBIC.
- **NVFlare's defaults finished no round of float32** in 9 minutes: it sends a chunk again after 5 s, and the copies fill the link. With a timeout of 300 s a round takes 155 s, as Flower's does.
  But each of its clients then reached about 1,000 threads within 15 minutes, and four runs at once used up the machine's 32,768 process IDs. No such run reached the target. Run that system alone.
- **A Flower client exits** when an outage resets its connection, so the benchmark starts it again. While its server required all eight clients, three runs with outages each waited 900 s for a round; now half are enough.
- NVFlare's 8-bit and 4-bit filters need a GPU, and were not run.

## Wrong guesses

- *The peers' best compression is 4 to 8 bits in each direction.* NVFlare's `adaquant`, with differences as updates, uploaded 0.55 bit a parameter here, because most of this network's deltas are near zero. It lost no accuracy,
  though it rounds the whole model in every download. Lomara's default for eight updates is 2 bits, whatever the delta looks like. A rate that stops at a given relative error would close that gap, and needs the quality runs again.
- *Asynchronous rounds would win, since fast boxes need not wait.* With `target_updates = 4`, one run took 24 versions and 364 s, against 10 and 281 s for synchronous rounds. The boxes' classes differ, and the slow ones were stale.
- *Transfers decide the time.* After compression, training takes a third to a half of a round.

The first download did matter, and led to [keyframes](keyframes.md).

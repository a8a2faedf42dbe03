# K33: slow coordinator rejoins

- **Found by** an independent checker, a model. It breaks no promise, and nothing was changed.
- **Attempt.** Five coordinators ran as real processes, on three cores shared with another cluster. A killed one voted
  14.7 s after its start while another was paused, and 4.8 s after it while that one was dead. One run each.
- **Cause.** The difference arose after etcd had started as a learner: 11.3 s against 1.1 s. It probably waits for the
  paused peer. A wait over 15 s makes the supervisor rejoin again, which could explain the reported 43 s.
- **Not reproduced.** The rejoins of 43 s and 150 s.

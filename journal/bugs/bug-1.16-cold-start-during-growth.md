# 1.16: a cold start during growth lost a confirmed write

- **Found by** the recovery tester, a model.
- **Showed** after `cluster add --coordinator`, before the new node voted. With one old disk a cold start
  lost a task; with an empty one it hung.
- **Cause.** Groups were majorities of the node list. Three of four nodes were all three of etcd's voters,
  so the two outdated ones could elect a leader.
- **Fix.** Each report carries the member's ID and its member lists, replayed from etcd's snapshot and WAL
  (`wal.py`, `configuration.py`). `groups.py` starts a group only if every member that could win an election
  provably holds all committed writes. If too few voters have their disk, as with two voters during a rejoin
  and one empty disk, the damaged one first receives a copy of the highest log. At first it started empty under its old member ID.
- **Tests.** `test_cold_start_enumeration.py` stops a model of Raft at each step of rejoins, growth and
  shrinking, with every combination of current, old, empty, pre-restore, unreadable and absent nodes. In
  `test_outages.py`, `test_added_coordinator_does_not_count_before_it_votes` and
  `test_one_of_two_voters_restarts_with_an_empty_disk` fail at 92ef98a. `test_wal.py` compares the lists with etcd's.
- **Cost.** Lomara also parses etcd's `.snap` files. Without them, or for the report of an earlier release's
  supervisor, it assumes that the node list names the voters, as before.
- **Failed attempts.** The model rejected three drafts. They ignored that an absent member can campaign with a
  configuration between two reported ones, that a member that starts empty votes for any log, and that a rejoined
  node holds writes under a new ID.
- **The first fix waited for all five** if one was joining and a disk dated from three voters. That disk's member is needed for the quorum, and as soon as it runs it can vote
  for the absent one, whose log may be as old. Three ways around that were rejected by reasoning. Started empty, it votes
  for any log. Blocking the absent member needs its certificate's serial, which no supervisor knows. Making the highest
  log the sole voter begins a new history with one copy, and revokes the leases.
- **A fourth way ended that wait:** the [copy of the highest log](../demotion.md), with which the member refuses the absent one its vote.
  `test_four_of_five_restart_during_growth_with_a_disk_from_three_voters` checks it, and the enumeration has no exception left.

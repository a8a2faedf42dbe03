# Bundles, a site's controls, and failures on a box

## Site rules as capacity

A pause, allowed hours, a withdrawal and an approval all change who is eligible for a task, and so the
entitlement. Three places were considered; only the last was built.

| Option | Verdict |
| --- | --- |
| The box refuses such grants | The scheduler would keep granting, and tasks would be owed boxes that they cannot use. |
| Each job lists the sites that allow it | Every scheduler structure would need the site, and equal boxes of different sites could not share a group. |
| The state machine derives each box's capacity from its declaration and its site's rules | Chosen. The scheduler already follows a changed capacity, and needed one shared predicate. |

The cost is that every box's capacity repeats its site's approvals in each snapshot. By arithmetic, 20 full
digests on 12,000 boxes are 16 MB, so a capacity holds 12 digits of each (3 MB), and the cluster refuses a
second digest with the same 12. Downloads and the box's own list check all 64.

The state machine had no wall clock. Hours and the record of tasks need one, so the leader commits the offset
when it is over 2 s wrong, and commits each opening and closing. Replay then needs no time zone database.

## Who is trusted with approval

The release promised that the operator cannot run code on a box. Approvals in the cluster would break that
for every upgraded agent, so a policy must opt in with `[bundles]`, and can pin digests. Approvals signed by a
key of the site would remove the trust without per-box edits; they need key distribution and were not built.

## The sandbox

bubblewrap is in every distribution, needs no daemon and no root, and leaves the trainer in the agent's
process group, so suspension and killing are unchanged. Containers would need a runtime and images at 40 sites.

Mounts are fixed when a process starts, but leases come and go, and importing Transformers takes seconds. So a
process is reused only while its mounts are the same files (by inode), and each has one exchange directory. The
model is copied in and the update out. Hard links would be cheaper, but the trainer could then change the
model against which the agent checks the header, or the update after the check.

The default policy layout puts the state directory, with the private key, beside the data. A dataset path of
`.` would expose it, so hidden paths are masked inside visible ones.

## The example

Noise is added to every tensor, so a whole pretrained model with six boxes would be destroyed; this was not
tried. The example federates a 384-weight head that starts as the encoder's zero-shot classifier (accuracy
0.59 on its model-labelled template messages). Two runs at epsilon 8 gave 0.865 and 0.750. In a simulation of
the same steps, no noise gave 1.0, and 60 draws at about the same noise gave a mean of 0.86 and a least of 0.69.

## Failures on a box

| Fault | Change | Rejected |
| --- | --- | --- |
| `evaluate` fails | It is a request of its own. An exception keeps the process, a crash replaces it, and after a hang the next lease skips it. | Training first: `evaluate` would see the state that training left. |
| A killed trainer's children keep its socket open | The agent polls the process, and finds descendants that left the group by an inherited variable. | Closing the socket at fork misses forks from C. |
| A slow import is killed with each lease | The import belongs to the pool, and is not evicted before its first use. | |
| Replaced code keeps running | A process reports its modules' files, and is reused only while their inode and ctime are unchanged. | Hashing the directory: it may hold logs and data. mtime: `cp -p` keeps it. |

With rounds of 1 s, two quick boxes and one whose trainer imports for 5 s and fails once, the slow box was in 0
of 98 versions before and in 88 of 98 after (100 s, one run each, on a shared machine).

Counting revoked leases changed the replay of the release's log, so only tasks with an ID count them.

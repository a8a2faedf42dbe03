# The account of device time and bytes

## Problem

The consortium needs device time and bytes by tenant, task and site for any past month. The only record was the
scheduler's 600 s window, which is soft state, and update counts that vanished with their task.

## Options

| Option | Outcome |
| --- | --- |
| Prometheus counters | Not built. They need a server with a year of retention, reset at each restart, and have a series for each task and site. |
| Sum the timings in each box's release | Not built. A policy may withhold them, a vanished box sends none, and a box could inflate them. |
| Read the scheduler's ledger | Not built. It has no sites, and a scheduler that fails is rebuilt without it. |
| Add a segment whenever a lease stops | Rejected on paper. A lease that vanishes, resumes and is then revoked would need its first segment taken back, perhaps from a month that is closed. |
| **Enter each lease once, at its release, in the state machine** | Chosen. Every replica and backup has it, and it lives in the task's permanent record, so deletion needs no code. |

Months, not days: 14 tasks at 40 sites add about 22 kB a month to every snapshot, and days would add 30 times that.
The state machine has no entitlements, so a merged lease is divided by effective weight, as the scheduler does.

## Measurements

One run each, on a shared machine.

- Against the boxes' own history, on the demo's fleet for 1,924 s at time scale 4 with 10% dropout (5,659 leases, 314 of
  them vanished, none suspended): the account had 821,310 slot-seconds and the history 823,340, so 0.25% less. A vanished
  lease is entered only when its box returns or it expires, which probably explains the sign.
- Entering a lease of one task costs 3.8 µs of CPU on each replica.

## Metrics for each site

A mean for each site in each of a task's 1,000 version records would be over a million records in the consortium's
snapshot. So training means are kept only from each site's last version, and evaluations only while their model is.

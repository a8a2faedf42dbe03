# One path to a new history

**Problem.** A recovery from a majority resumed the log, although an old disk among them loses entries and no disk shows that
([8.2](bugs/bug-8.2-recovery-reuses-lease-ids.md)). Each cell drew its own history ID, and boxes between two cells got none.

The options were compared by reading the code.

## A recovery from a majority

| Option | Why not |
| --- | --- |
| Start the group, then let the command raise the epochs | A coordinator can lead in between, and an interrupted command cannot be repeated. |
| Each supervisor leaves a marker for its coordinator | A coordinator outside the group has none, and replicas that are ahead of the log need a second fence. |
| Rebuild the highest log as the sole voter, as for a minority | Chosen. It raises the epochs and the generation before any coordinator can read, and supervisors of 0.5.0 can do it. |

The highest log of a majority has every committed entry. We missed that it can have a corrupt one, which the other survivors must supply ([16.26](bugs/bug-16.26-recovery-spreads-corruption.md)).
The command waits up to 30 s for the other survivors to vote. If the disks
prove that no write is missing, it runs an ordinary cold start, and the history continues.

## One ID in all cells

A message from the root would have to wait for cluster version 5, but a backup of 0.5.0 is restored at version 4. So each leader computes the ID from the cluster's
ID and the history's number, which every cell's epoch has. The log of a cell that is added later begins at that epoch. The ID is no longer random: it repeats only
if the clock, the cluster directory and the access records all go back together.

## Boxes in transit

Renumbering the outbox in the state machine would be simplest, but changes the replay at version 4. Editing the backup does not cover a recovery. So the receiving
leader renumbers the message before it logs it. It does so only in a history with a computed ID: in one that 0.5.0 began, another range may be current in the other cell.
Our guess that one cell's computed ID implies that of all was wrong for a mixed cluster and for an added cell ([16.25](bugs/bug-16.25-move-renumbers-current-leases.md)).

"""Every policy constant of the scheduler. docs/scheduling.md explains the policy."""

PROMISED_SHARE = 0.9
# A job's target is at least this share of its entitlement.
TARGET_SHARE = 0.96
# A revocation for a job that lags far leaves each window of its victim at least this share.
MIN_VICTIM_SHARE = 0.925
# The target rises by at most this fraction for the device time that is lost with vanished boxes.
MAX_LOSS_FRACTION = 0.08
# The leases that a job's repeated aborts and changes revoke raise its projected lag up to this.
MAX_DISCARD_LAG_SECONDS = 20.0
# A job's present deficit of slots is projected this far, and added to its lag.
HORIZON_SECONDS = 40.0
# This much projected lag multiplies a job's priority by e.
LAG_SCALE_SECONDS = 5.0
# A job is under its floor when its projected lag exceeds this.
FLOOR_LAG_SECONDS = 16.0
# A buffered job that is owed all of its max_leases has this much more projected lag.
MAX_LEASES_LAG_SECONDS = 5.0
# The promise allows a lag of 60 s in a window. Repaying more would only take another job's share.
MAX_LAG_SECONDS = 60.0
# A job that has been under its floor for this long displaces any job that stays above its own.
STARVATION_SECONDS = 4.0
# A job is understated if its median training takes over this many times its train_seconds.
MAX_TRAINING_FACTOR = 2.0
# A running lease counts this many times its job's priority.
RUNNING_FACTOR = 8.0
# An evaluation counts this many times its job's priority, since no other box can take it.
EVALUATION_FACTOR = 8.0
# Its timeout doubles with each of the box's consecutive failures, this many times at most.
MAX_TIMEOUT_DOUBLING_COUNT = 3
# A box tries this many of the leases that do not fit beside its others.
MAX_CHALLENGER_COUNT = 2
# A long wait for a job's next version takes this much from its projected lag.
MAX_WAIT_COST_SECONDS = 25.0
# An offer that wastes a slot at the entitlement's prices is worth e to this power less.
PLACEMENT_EXPONENT = 3.0
# That fades out as its job's lag grows to this.
MAX_PLACEMENT_LAG_SECONDS = 40.0
# The jobs that lag look at every box this often.
SWEEP_SECONDS = 6.0

# A synchronous job's leases should have started after this fraction of the time in which they can.
START_WINDOW_FRACTION = 0.8
# Before that time it makes up for its round's missing leases, at this multiple of its target.
CATCH_UP_FACTOR = 1.5
# Its target rises until the window that ends at its seal has this share, up to MAX_ROUND_SHARE.
SEAL_WINDOW_SHARE = 0.95
MAX_ROUND_SHARE = 1.25
# Pacing keeps the worst window of a job that runs in bursts at this fraction of the mean.
PACED_SHARE = 0.98
# A buffered job's boxes last for this fraction of a longer round, beyond this many leases.
MAX_UNPACED_ROUND_SECONDS = 150.0
MIN_SPREAD_FRACTION = 0.9
MIN_PACED_LEASE_COUNT = 10
# More tasks often follow a submission, so a job is paced for this long, beyond this many leases.
INITIAL_SECONDS = 60.0
INITIAL_LEASE_COUNT = 100
# A late round leases this many times the boxes that it lacks, since some will drop out.
OVER_SELECTION = 1.1
# The fraction of a job's updates that it wants from slow boxes, over their part of its boxes.
SLOW_BOX_PARTICIPATION = 0.7
# The same for a `quantized` job, whose short uploads hardly compete for those boxes' uplinks.
QUANTIZED_SLOW_BOX_PARTICIPATION = 0.88
# Lacking this fraction of them multiplies its preference for slow boxes by e, up to RUNNING_FACTOR.
SLOW_BOX_SCALE = 0.1

# Synchronous jobs contend with each other if together they are owed this fraction of all slots.
CONTENDED_SLOT_FRACTION = 0.8
# Such a job is judged by the windows that end within this time.
CONTENDED_WINDOW_SECONDS = 200.0
# It cannot use every free slot as a buffered job can, so its lag counts this much more.
CONTENDED_MARGIN_SECONDS = 10.0
# Its present deficit of slots is projected this far.
CONTENDED_HORIZON_SECONDS = 100.0
# Its projected lag includes this fraction of the due device time that it has not started.
UNSTARTED_WEIGHT = 0.3
# It also includes up to this fraction of a lease, for the slots that it loses before its seal.
SEAL_LOSS_FRACTION = 0.2
# Its longer round lets other jobs run too, so an extension need add only this share of its cost.
CONTENDED_EXTENSION_SHARE = 0.75
# An extension that separates the seals of such jobs is taken to benefit this many rounds.
PHASE_ROUND_COUNT = 3.0

# A synchronous round is extended if its job would otherwise end it with more lag than this.
DELAY_LAG_SECONDS = 10.0
# A synchronous round at max_leases lasts this many leases, if twice round_seconds allows that.
MIN_ROUND_LEASE_COUNT = 4
# Rounds whose ends differ by less than this fraction of a lease are extended and opened together.
PHASE_TOLERANCE = 0.4
# That holds for jobs whose lease times deviate by less than this fraction, and so end in waves.
MAX_WAVE_DEVIATION = 0.08
# An extension leaves time for leases that take this many times as long as estimated.
EXTENSION_MARGIN = 1.06
# A job that lags and is owed this fraction of its boxes at once may have leases that delay a seal.
OVERTIME_BOX_FRACTION = 0.5
# A job's long leases get a grace period if losing a mean lease would add this much to its lag.
GRACE_LAG_SECONDS = 2.0
# A grace period ends before the longer round would need more than this fraction of the job's boxes.
MAX_GRACE_BOX_FRACTION = 0.75

# An upload ends this long before its round is sealed, or this fraction of round_seconds if less.
COMMIT_SECONDS = 4.0
COMMIT_FRACTION = 0.02
# With gateways it leaves time for a sum at this rate, up to this fraction of a lease's time limit.
SUM_BYTES_PER_SECOND = 5e6
MAX_SUM_FRACTION = 0.06
# A lease must meet its deadline even if it takes this many times as long as estimated.
TIME_MARGIN = 1.03
# A measurement within this factor confirms an estimate, so a suspension leaves this margin.
ESTIMATE_TOLERANCE = 1.15
# The margin on the training time of a box whose speed is unknown.
UNMEASURED_MARGIN = 1.5
# The margin for a link that slows down. It applies wherever no job's floor is at stake.
SAFE_MARGIN = 3.0
# A suspension leaves this fraction of a lease's time limit to spare.
RESERVE_FRACTION = 0.1
# A lease that has run for less than this fraction of its time is cheap to revoke.
YOUNG_FRACTION = 0.1
# Slices are not changed to shorten a lease by less than this fraction.
SLICE_TOLERANCE = 0.03

# An elastic job's lag is its worst open window's shortfall from this share,
ELASTIC_TARGET_SHARE = 0.98
MAX_ELASTIC_LAG_SECONDS = 72.0
# plus its deficit of slots for this long, or for the rest of a synchronous lease,
ELASTIC_HORIZON_SECONDS = 100.0
# plus this fraction of a synchronous lease's transfers, since uploads end unevenly before a seal.
UPLOAD_LOSS_FRACTION = 0.15
# That sum counts this much beside the projected lags of other jobs, whose horizon is shorter.
ELASTIC_LAG_FACTOR = 0.7
# No lease trains beyond its nominal work while its job's projected lag is under this.
MIN_EXTENSION_LAG_SECONDS = -28.0
# If another job could use its slot, that lag must exceed this, and the other's less a margin.
EXTENSION_LAG_SECONDS = 6.0
RIVAL_MARGIN_SECONDS = 2.0
# A buffered job can usually catch up with further leases, which also give it more updates.
BUFFERED_EXTENSION_LAG_SECONDS = 20.0
# If no lease could replace it, this margin applies, and a buffered job needs the smaller lag.
IRREPLACEABLE_MARGIN_SECONDS = 10.0
# The time that a job needs to replace a lease.
REPLACEMENT_SECONDS = 15.0
# A synchronous job can use this fraction of its unused boxes. The others are slow or busy.
USABLE_BOX_FRACTION = 0.7
# A lease that trains past its job's next version leaves time for this many further uploads.
STALE_UPLOAD_MARGIN = 0.5
# A box keeps a slot for an elastic synchronous job whose version is due within this time.
MAX_ELASTIC_WAIT_SECONDS = 10.0
# Its uploads end together, so its seal waits for them for this long, or half a round, at most.
MAX_SEAL_WAIT_SECONDS = 10.0
# A lease is first reviewed after this work, and then after each REVIEW_FRACTION, within bounds.
FIRST_REVIEW_FRACTION = 0.6
REVIEW_FRACTION = 0.15
MIN_REVIEW_SECONDS, MAX_REVIEW_SECONDS = 0.1, 3.0
# A lease's work_fraction is not changed by less than this.
WORK_TOLERANCE = 0.03

# Only a lease of at most this duration gets a queued successor. A longer one would gain under 1%.
MAX_PREDECESSOR_SECONDS = 10.0
# The successor is decided this long before the lease should end, which hides a short failover.
EARLY_QUEUING_SECONDS = 3.0
# Real seconds. It is decided this long before instead if a fresher version is due meanwhile.
LATE_QUEUING_SECONDS = 0.4
# A job at a limit on its leases moves to another box after this many leases on average.
MEAN_CHAIN_LENGTH = 4

# Running means cover about this many of a job's leases.
HISTORY_LENGTH = 200
# Shorter phases are mostly latency, and say little about speed.
MIN_MEASURED_SECONDS = 2.0
# An estimate that a box is slow lasts this many times as long with each lease that confirms it.
ESTIMATE_GROWTH = 4.0
# After a failure, a box gets the job again after a delay that doubles with each further failure.
FIRST_BACKOFF_SECONDS = 2.0
MAX_BACKOFF_SECONDS = 300.0
# The entitlement is solved again when a job's boxes have changed by this fraction.
MAX_FLEET_DRIFT = 0.03

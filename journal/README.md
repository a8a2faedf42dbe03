# Journal

Each file records one design decision: the problem, the options with their numbers, the failures and the wrong guesses.
A file describes the commit that it names, and [the docs](../docs/architecture.md) describe the product.
[open-bugs.md](open-bugs.md) and [open-leads.md](open-leads.md) list what is open, and `bugs/` has one report for each bug.

## The log and its replicas

- [The state machine and its log](state-machine.md)
- [The consensus store](consensus-store.md)
- [etcd's releases](etcd-versions.md)
- [Log format 4: a frozen replay instead of versioned rules](log-format-4.md)
- [Versions and rolling upgrades](versions.md)
- [The log keeps commands, not effects](effect-log.md)
- [Task IDs and history IDs](identity.md)
- [One path to a new history](histories.md)
- [Late reports of new blobs](late-reports.md)
- [Cancelling a stalled membership change](membership-lock.md)
- [Demoting an absent coordinator](demotion.md)

## The control plane at scale

- [The leader's cost per lease](leader-cost.md)
- [One leader with 1,000 tasks](many-tasks.md)
- [Cells: several logs behind one cluster](cells.md)
- [Dividing quotas by what each cell can do now](cell-quotas.md)
- [Cells as processes](cell-processes.md)
- [One replaying follower for each cell](standby.md)
- [Joins and departures go behind results](joins.md)
- [The national workload at full size](national.md)
- [The root's cost for each update and each change](root-cost.md)
- [Credits](credits.md)
- [Admission, and a slow leader](admission.md)
- [Reads that grow with the state](bounded-reads.md)
- [An index of the active jobs](active-jobs.md)
- [Evaluations get the time that other work leaves](evaluation-window.md)
- [Headroom on separate machines](headroom.md)
- [Scale](scale.md)
- [Figures from before compression and cells](figures-9d0441e.md)
- [Compressed updates and cells on separate machines](full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time goes in `national`](where-the-time-goes-national.md)
- [The centre at full size, after the changes for speed and overload](full-size-after.md)
- [`national` at full size, after the redesigns of quotas, active jobs and reads](full-size-final.md)
- [The last runs at full size: three coordinators, a lost zone and power losses](full-size-release.md)
- [A large sum avoids a backlog](sum-backlog.md)
- [Bursts of sums on full links](sum-bursts.md)

## The path of an update

- [The main job and its target](main-job.md)
- [Bulk transport](bulk-transport.md)
- [Group commit, routing and the cost of the update path](group-commit.md)
- [The cost of a small update](update-cost.md)
- [Inline leases](inline-leases.md)
- [The regression of small leases, and what else a lease costs](small-lease-cost.md)
- [A worker's CPU time for each update](worker-cost.md)
- [Short rounds of fast boxes](short-rounds.md)
- [A short round with one commit](one-commit-rounds.md)
- [A gateway's CPU time, and direct I/O in the spool](spool-direct-io.md)
- [Blob store](blob-store.md)
- [Aggregation kernels](aggregation-kernels.md)

## Compression

- [The codec of quantized updates](update-codec.md)
- [Small slices get a finer step](slice-scales.md)
- [Versions are published as patches](version-patches.md)
- [A quantized job starts with a keyframe](keyframes.md)
- [A large round's path to its version](publication.md)
- [Time to a target accuracy, against Flower and NVFlare](time-to-quality.md)
- [Frozen tensors are a file of their own](frozen-tensors.md)
- [Encodings in workloads](workload-encodings.md)
- [The default rate keeps a model's quality](encoding-quality.md)

## Right results

- [Limits in the ticket](update-limits.md)
- [One faulty box against a model](outliers.md)
- [Buffered rounds, the staleness divisor and lossy encodings](staleness.md)
- [Statistics are averaged as values](statistics-as-values.md)
- [Tensor order and ties are declared](tensor-order.md)
- [An evaluation is a lease with one result](evaluation-leases.md)
- [One panel evaluates a task's versions](evaluation-panel.md)
- [The root records which versions are owed results](evaluation-record.md)
- [Incomparable versions keep their models](pooled-best.md)
- [When and how to split a merged job](split-decision.md)
- [Differential privacy](differential-privacy.md)
- [The account of device time and bytes](usage-account.md)

## Scheduling

- [The fairness definition and its oracle](fairness-definition.md)
- [Which misses of the share any schedule could avoid](share-bounds.md)
- [The first scheduling policy: costs and reservations](scheduling-costs.md)
- [The scheduling policy: prices and one lookahead](scheduling-policy.md)
- [The scheduling policy: dispatch by lag](scheduling-by-lag.md)
- [Tasks that arrive one after another](scheduling-arrivals.md)
- [Misses of the share, traced to their decisions](share-traces.md)
- [Synchronous rounds of whole leases at max_leases](whole-rounds.md)
- [Suspending leases](suspension.md)
- [The participation of slow boxes](slow-box-participation.md)
- [Training times for each box and task](training-times.md)
- [One price for each task, and what each mechanism gains](window-price.md)
- [Queued grants](queued-grants.md)
- [Elastic leases](elastic-leases.md)

## Failures

- [Failure timeouts from one heartbeat](timing-config.md)
- [The quorum on narrow links](narrow-links.md)
- [Backups in an S3 store, and storage quotas](off-site-backups.md)
- [Device time that faults cost](faults.md)
- [12,000 boxes under random faults](consortium-faults.md)
- [Copies across zones](zones.md)
- [Continuing a task whose blobs are lost](task-recovery.md)
- [Uploads that outlast their worker or their agent](resumed-uploads.md)
- [An hour without restarts](soak.md)

## Hospitals

- [Rotating the authorities](key-rotation.md)
- [Memory and GPUs as resources](memory-and-gpus.md)
- [The box agent and the simulated fleet](box-agent.md)
- [Bundles, a site's controls, and failures on a box](bundles.md)
- [Gateways](gateways.md)
- [Enforcing `min_sum_size` at the site](sum-confirmation.md)
- [How long a gateway holds an update](gateway-hold.md)
- [Delivering gateways' sums over a slow network](gateway-delivery.md)
- [Handling gateways' sums by their bytes](sums-by-bytes.md)
- [Certificates and client profiles](certificates.md)

## Interfaces

- [The HTTP API and the dashboard](api.md)
- [The dashboard](dashboard.md)
- [Changing a running task](task-changes.md)
- [First use of each role](first-use.md)
- [The time of every command](command-latency.md)
- [Packaging and configuration files](packaging.md)
- [A short manual](manual.md)

## Checks and measurements

- [The independent check](independent-check.md)
- [The last independent check](final-check.md)
- [A differential test for pairs of features](differential-test.md)
- [Command sequences](command-sequences.md)
- [Site selection, pooled statistics and forks](study-statistics.md)
- [Comparing many tasks](comparisons.md)
- [Two tiers of tests](test-tiers.md)
- [Tests that failed now and then](intermittent-tests.md)
- [Tests for reproduction scripts that cannot decide](replaced-scripts.md)
- [A capacity violation of zero duration](zero-duration-capacity.md)
- [The speed of `lomara simulate`](simulator-speed.md)
- [The baseline](baseline.md)
- [The figures of release `d384105`](figures-d384105.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [Design review of the whole source](design-review.md)

# Inline leases

## Problem

A 50 kB lease cost the servers about 2.4 ms, two thirds of it in the workers. It ran two requests of the bulk protocol in nine messages,
and a quarter of the leases also left their home worker to balance reserved bytes, which cost each a connection.
[The earlier attempts](update-cost.md) had stopped at channels.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| How does the model travel? | In a message after the grant, in the same write if it is in memory | Inside the grant. A grant would wait for the model's load, and slices and revocations could overtake it. |
| Which patches does the box need? | The worker remembers the version of each job's last lease on the connection. A wrong guess wastes up to 256 KiB, and the box sends a request. | The box's cache in `hello` and `release`: more state in the log, for a guess that is almost always right. |
| Does an upload get `received`? | No. The `release` follows in the same write, and a lost update is repeated as if its worker had failed. | A reply costs a write, a wake-up and a round trip of the slot. It is needed only with `min_sum_size`, which forbids a repetition, so those sites use requests. |
| What paces it? | The box waits for its slice, and sends inline only what that carries in 0.25 s | Any size: a link as slow as its slice would carry the update only after the wait, in twice the time. |
| What bounds memory under overload? | An update is copied to the spool at once, and its validation waits for admission. Without memory there, it is discarded, and the box sends a request. A download waits for admission, and is not sent to a socket that has queued output. | Leaving downloads to requests while congested. That was the first version: on 3 cores a fifth of the downloads fell back, which made the worker slower when it was busiest. |
| What does a restarted agent do? | It lists the lease as uploaded, queries the worker, and repeats the update if the worker lacks it | Listing it as running, for the leader to confirm. A `release` from the earlier connection can arrive after that `hello`, and free a slot that the box is using. |

A header is checked by `_check_header`, a body by `validate_upload` and a commit by `_commit`, on both paths.

## A repetition that starved

A repetition has no slice, and used only the uplink that other uploads left idle. In a test with a 40 s upload on the whole link, a 10 kB
update with 10 s left was never sent. It now gets a tenth of the link, if that meets its deadline. The link's total is unchanged, so
the others are slowed by a tenth at most, for the repetition's size. A repetition that a tenth cannot finish takes nothing from them.

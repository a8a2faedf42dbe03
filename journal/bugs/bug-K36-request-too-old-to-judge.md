# K36 Requests outside the records were applied

Fixed. Recorded by the developers, and reproduced by the history tester; all are models.

**How it showed.** A `cancel` that waited under 1 s in a paused follower cancelled the next task of that name. From
reading, so did any request that was older than the audit log's 10,000 entries.

**Cause.** Only a stall of the event loop of over 1 s counted as waiting, and a request without a record counted as new.

**Fix.** The arrival time comes from the kernel (`tcpi_last_data_recv`), to within one jiffy. A request that began before the oldest entry of
a full audit log, or before a forgotten refusal of its caller, gets `conflict`. A client that sends no `Lomara-Start-Time` still looks new in each attempt.

**Tests.** `tests/api/test_late_requests.py`: `test_request_whose_answer_may_be_forgotten_is_refused`, which fails at
92ef98a, and `test_arrival_time_includes_a_short_wait_in_the_socket`. On real processes the tester's delayed `cancel` now
gets 409.

**Cost.** A submission whose upload outlasts 10,000 other actions must be sent again.

**Failed attempt.** With one horizon for all refusals, a member's refused requests could expire other tenants' uploads.
The tester of the core's fixes, a model, saw that from reading.

# A capacity violation of zero duration

`unreliable-declarations` with `borrow_uplink` broke the capacity promise in simulation. The checker was wrong, not the box.

On `sim-377`, which declares 19.12 Mbps, one lease was uploading at that rate. At 157.884 s another finished training, got its
slice of 10 Mbps, found that it could not meet its deadline, and expired at the same instant. Its history therefore has a rate
whose interval is empty. The checker skipped a rate that the next rate replaced at once, but not one that the lease's end did,
and reported 29.12 Mbps.

Such a rate now counts as 0. The same recorded history then keeps the promise, and an overlap of 1 ms is still a violation.
Dropping every empty interval would have been simpler, but would also have hidden a grant beyond a box's slots that ends at once.

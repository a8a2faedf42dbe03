"""Task affinity and partition search. No I/O."""

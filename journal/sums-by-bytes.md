# Handling gateways' sums by their bytes

The centre counted gateways' sums, and reserved their dense size. See [where the time goes](where-the-time-goes.md), points 2 and 3.

"""Where a box may repeat an evaluation. The workers of one scope accept one for each lease.

The leader does that for CLUSTER_SCOPE. A gateway's worker process with min_sum_size has a scope of
its own, because two processes could put the evaluation into two means, which could reveal it.
"""

# In an upgrade request: the box reads EvaluationReceipt. In the response: the worker's scope, and
# that it accepts evaluations before the Hello.
EVALUATION_SCOPE_HEADER = "lomara-evaluation-scope"
CLUSTER_SCOPE = "cluster"

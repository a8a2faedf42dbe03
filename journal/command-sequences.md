# Command sequences

`tests/leadership/test_command_sequences.py` sends every administrative command and every task key, among reports,
worker failures, merges, deletions, reused names and leader changes. Each seed has 400 steps and its own mix of them.

On 92ef98a, with the test as first committed and `RecordRefusal` left out, 613 of seeds 0 to 899 failed. A seed ends at
its first failure.

| Bug | Seeds that failed | First seed |
| --- | --- | --- |
| 1.15, a load changes the state | 266 | 1 |
| 1.3, a command cannot be encoded | 262 | 0 |
| 3.12, a grant has other terms than its lease | 39 | 44 |
| 1.1, an error in a publication | 25 | 45 |
| 1.2, a refused decision | 17 | 2 |
| 1.4, no terms for a deleted member | 2 | 10 |
| 7.1, a resubmitted member | 2 | 128 |

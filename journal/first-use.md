# First use of each role

## Method

A model followed the README and `docs/` in a fresh clone before it read any source, and made
ordinary mistakes on purpose. No person has tried the product.

| Role | What was run |
| --- | --- |
| Researcher | The demo and the four examples. A PyTorch network with BatchNorm, tied weights, and bfloat16, float16, float64, complex, Boolean, empty and 64-bit integer tensors, under FedAdam with `int8` and evaluation. The same network as a family of four. A Flower `ClientApp` with the message API. Eleven faulty trainers, and tasks that no box can run. |
| Hospital | An installation without the server's packages, a trainer in another interpreter, a policy with a byte-order mark and CRLF, a proxy with a password, the egress log, revocation. |
| Operator | Four nodes on four loopback addresses. Users, tokens, weights, the dashboard in Chromium, drain, add, remove, replace, a rolling restart, backup and restore, a forced recovery. |

The systemd units pass `systemd-analyze verify` (systemd 252) but have not run under systemd.
Prometheus and the benchmarks were not run. Of 86 respellings of a task, a policy and a workload
file, none was misread; the invalid ones were refused with their key or line.

## What got in the way

| Finding | Change |
| --- | --- |
| With BatchNorm and no `train_merged`, every affinity was +1.000, so no family could split. The statistics' deltas depend on the shared inputs and outweighed the weights' deltas. | They are left out of the cosine, as are `buffer_tensors`. The same network, at a higher learning rate, then gave 1.00 for tasks with equal labels and -0.07 to 0.23 for the others. |
| A proxy's refusal was logged with the proxy's URL, password included. | Only the status is logged. |
| `revocation add box north-22`, a typo, printed "Revoked". `token delete` did not check its site either. | An unknown box or site is refused. `--force` remains, because a restored cluster does not know boxes that enrolled after its backup. |
| `init --host 127.0.7.1` bound 127.0.0.1, so no node was reachable. | A node on a loopback address binds that address. |
| `task watch` printed nothing while every lease failed or no box fitted. | It warns once for each error type and each overdue round. |
| A second run of an example ended in a traceback. | `run.py` deletes that example's previous tasks. |
| A key appended to a task file became a trainer setting, and a mistyped `buffer_tensors` pattern was ignored. | The first gets a warning, since a trainer may use the name. The second is refused, outside merge families. |
| NumPy scalars in `config`, a `torch.save` file, `pull -o DIRECTORY`, a site name with a space and an unusable `state_directory` gave tracebacks or internal terms. | Each is accepted or explained. |
| A box kept the coordinators that it enrolled with. | It saves the current list every 10 minutes: 20 requests a second from 12,000 boxes, which any coordinator answers from its replica. |

## Bounding integer tensors

One box could move an integer tensor across its whole range. No option was measured.

| Option | Drawback |
| --- | --- |
| Count integers in the update's norm | Counters dominate it. 53 BatchNorm counters after 200 steps have a norm of 1,456, which would loosen the bound on the weights to 29,000. |
| A second bound from recent medians | It needs more replicated state, and one norm still lets a box move a table of indices as far as the counters move. |
| Refuse changes except to known counters | It breaks any `state_dict` with a counter or a mask of its own. |
| A fixed limit of 2³² for each element (chosen) | It only prevents saturation. An index can still be pushed out of range, which `docs/security.md` states. |

`outliers.md` has the rule that was added to this limit later.

## Left as it is

- A scalar that a site's policy omits is named only in that site's trainer log.
- A mistyped user name is revoked without complaint: the cluster keeps no list of users.
- Users' profiles do not follow coordinator replacements.
- The agent accepts more `compute_units` than its machine has cores.

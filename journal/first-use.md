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

## The manual on separate hosts

A model installed the package as the manual says, without `constraints.txt`, and gave each node, the
operator, a proxy, two gateways and a box a network namespace. The hospital's hosts reached the centre
only through tinyproxy, which allowed only port 443. The machine has no running systemd, so the units passed
`systemd-analyze verify`, and their `ExecStart` lines ran as the user `lomara` with a read-only root and
no new privileges.

Bundles, a rolling restart, every `lomara cluster` command, a forced recovery from one of three coordinators and a
restore worked, with the fixes below, and the box went on training. Prometheus scraped all three
coordinators and evaluated all 15 rules.

| Finding | Change |
| --- | --- |
| Every `lomara cluster` command but `drain` ended in a traceback. The installation had cryptography 51, which refuses a certificate with an empty list of names. CI has 50, because of Flower. | Such a certificate has no list. The whole suite then ran with the newest libraries on Python 3.15, and no test failed because of them. |
| Two gateways or boxes with one name disconnected each other without end, and no log named the cause. | A name that is online cannot enrol. Two that enrol at the same moment, or a copied state directory, are still not detected. |
| `init --host a.example.org:7400` took the host for an IPv6 address. | Refused. |
| `lomara up`, with `LOMARA_DIRECTORY` set as the manual says, started a cluster that was meant for four machines, and wrote into its node directories. | Refused if two nodes share a port. |
| `cluster add` without `--host` admitted a node at 127.0.0.1 to such a cluster. | Refused. |
| `cluster add` and `replace` dropped a `shared_port` that was set only on the machines. | The manual says to change the cluster directory's copy too. |
| Behind a proxy, enrolment failed with the repr of an SSL context, and no word about `proxy` or the shared port. A gateway without `proxy` advised setting `host`. | Each names the setting. |
| A gateway accepted `host = "0.0.0.0"`, which it advertises to boxes, and printed a traceback for an unwritable `state_directory`. | Refused, and explained. |
| `proxy` at the end of a policy, swapped arguments of `task submit`, and a cluster directory given to `lomara node` had misleading errors. | Each names the mistake. |
| `benchmarks/peak-matrix.sh leases` lacked an argument. | It has a default. |

### Time of a command

These are from the shared, busy machine, not from an idle one.

| Case | Seconds |
| --- | --- |
| `lomara task list` on a healthy cluster | 0.28 to 0.56 |
| The same while the first coordinator's machine is off | 2.46 to 2.51 before, and 0.86 to 0.91 after the change below |
| `lomara status` in that case | 3.1 before, and 1.6 after; the server's probe of that node takes 0.7 |
| A read of the API with 12,000 boxes (`benchmarks/api_latency.py`) | About 0.1; a write takes 0.01 to 0.03 |

A new session now gives each coordinator 0.4 s to accept a connection before any gets the full 2 s. Probing all of
them at once would have added a round trip to every command on a healthy cluster.

Two gaps were left. Start-up is mostly the import of typer, urllib3 and cryptography; Lomara's own
command modules take about 40 ms, so loading them on demand was not worth a second command table. A read waits for the
leader's next paced batch. An early batch for each would let dashboards and health checks undo the pacing.

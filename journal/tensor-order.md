# Tensor order and ties are declared

## Problem

Twenty open bugs had one cause. The SDK guessed from buffers and addresses whether a dictionary was in its network's order, and
boxes guessed a Flower app's order from trial runs and PyTorch's error text. Each wrong guess swapped equal shapes without an
error, and each fix broke another case (`bug-7.286-*`, `bug-7.304-*` to `bug-7.311-*`).

## Decision

An order comes only from a `state_dict`, a list, index names or `tensor_order`. It lives in the model's metadata, in the format that
earlier releases wrote, so nothing is migrated. The old and new readers agree on the 95 stored tensor files of the three releases, and on
3,000 generated families through a merge and an extraction.

- **`task update`.** A version's bytes never change, so the grant carries the key, and the next aggregation writes it into the header.
  Composing a new job model would have served earlier agents, but not an evaluation of a retained version. The grant has names,
  not indices, because the leader lacks the names of an earlier release's task and only a box can then find a misspelling.
- **A plain dictionary keeps its sequence,** undeclared. Sorting it would give a stable digest, but would silently change
  `w, b = pulled.to_numpy().values()`. A repeated submission is compared by a digest without that sequence instead.
- **Ties.** `save_model` and free-form text write the same entry. Ignoring all of them breaks every tied `save_model` file, so the key's
  name decides once, at submission, with a warning. A slice and a tie give identical files, so that stays a warning too.

## Telling a positional trainer from one that reads by name

| Option | Result |
| --- | --- |
| Require a key for every model with two equal shapes | Breaks every trainer that loads a file by name. |
| Refuse any `values()` without an order | Breaks `sum(x.size for x in model.values())`, and Flower's `arrays_size_mod` and `ArrayRecord(state_dict)`, which loop over it. |
| Compare the reply's key order with the message's | A network that loads a file by name also replies in its own order, and an app that repeats the keys passes. |
| Run twice, in two orders | Doubles the work, and random training has no equal results. |
| **Allow a loop over `values()`, and refuse a sequence** | Chosen. It reads the caller's bytecode, because `for` and `zip` call the same `__iter__`. |

Positions taken from `keys()` or `items()` cannot be seen in any call on the model, nor can a false declaration. So each argument of
`load_state_dict` is compared with the model, and is refused if it equals it exactly by position but not by name.

These are 23 positional and 17 named forms of NumPy, PyTorch and Flower trainers, on a `save_file` model with two equal shapes and
40 parameters. The forms were written to find faults, so the counts are no frequencies.

| Option | Positional, silently wrong | Named, refused or broken |
| --- | --- | --- |
| No check | 23 | 0 |
| Refuse any `values()`, which needs no bytecode | 17 | 6 |
| Refuse a sequence, and a loop that builds a list | 20 | 5 |
| The same, and compare the network in a global forward hook | 3 | 7. The hook exhausts `torch.compile`'s recompilations, and fails `jit.trace`'s check. |
| **Refuse a sequence, and compare in `load_state_dict`** | 4 | 0 |

Recognizing a loop that builds a list was a wrong guess: it refused `[x.size for x in model.values()]`. Every loop is now allowed, except
the one in `parameters_to_vector`. So are a `zip` with the keys, and the first element alone: `next(iter(...))` is 90 of the 3,045
lines with `values()` in the development dependencies. The one instruction that is still read has no replacement, because
`for x in model.values(): x += 1` and `a, b = model.values()` make the same calls on the model.

The four that remain copy `items()` into `parameters()`, flatten by keys, or unpack a loop's result in NumPy. They get the sequence
that was submitted, so all four are right for a plain dictionary. For a network of a real size, a last check
correlates the result with the base version, by name and by position. Comparing distances was rejected: a BatchNorm mean that moves from 0 to 3,
beside a variance that moves from 1 to 0, looks like a swap. With Adam on a small network, 20 seeds each:

| Parameters | Swaps found after 20 steps | After 500 steps | False errors |
| --- | --- | --- | --- |
| 16 or 48 | 0 | 0 | 0 of 80 |
| 160 | 20 | 0 | 0 of 40 |
| 2,176 | 20 | 16 | 0 of 40 |

It takes 26 ms for BERT-base, and is skipped if the result has the model's order. It is statistical, and stays only because
nothing exact sees a copy into `parameters()`. It sees neither an evaluation nor a reply that repeats the received keys, which remain a stated limit.

## What no rule can decide

These trainers get a file whose sequence is `decoder`, `encoder`, with equal shapes:

```python
encoder, decoder = (model[name] for name in model)  # P: by position
tensors = {name: model[name] for name in model}  # N: by name
decoder, encoder = (model[name] for name in model)  # Q: by position, written for this file
```

Each then trains and returns new arrays as `{"encoder": ..., "decoder": ...}`. All three make the same calls on the model, and return the same
names in the same order; `test_positions.py` records that for P and N. Their values prove nothing either: for each P there is an N that computes
the same arrays from this input, because training is an arbitrary function. So a rule that sees the file, the calls and the result answers P and N alike.
P needs an error, and N must run without a new key.

| Rule | Why it fails |
| --- | --- |
| Refuse at submission | The file is the same for P and N, and the trainer is at the site. |
| Refuse a result in another order than it was received | N has such a result. So has every network that loads a file by name. |
| Adopt the result's order, and train again | Right for P and N, but it silently swaps Q, which is right today. It is also a trial run. |
| Shuffle the keys, or sort them by shape | Equal shapes still fit, and a trainer that flattens the model checks no shape. |

One case is exact: a trainer that works in place returns the very array objects that it received, so their permutation is visible at any size
and after any number of steps. That is now refused. A one-way copy, as into a target network, is no permutation and passes.

A second case is exact, because the proof covers only the calls on the model and the result. At its first optimizer step, a PyTorch parameter
still equals the tensor that it was loaded from, and at the end it equals the result's tensor of its own name. A cycle among those names is now
refused. Unlike the forward hook, the optimizer's hook is registered once, and recompiles nothing under `torch.compile`.

What stays, as an open bug: no declared order, positions from the keys or a loop, no `load_state_dict`, and a result that is an evaluation,
repeats the received keys, or has new arrays that no PyTorch optimizer trained and that are too small or too far trained for the correlation.

## Real checkpoints

DistilGPT-2, T5-small and BERT-base, of 230 to 417 MiB, each trained one version on a real agent: as a sharded directory, as a
`state_dict`, and as a `save_model` file with `tensor_order`. Submission took 1.2 to 3.9 s on three cores. Eight of the nine pulls loaded
with `load_model`, `load_state_dict`, and `from_pretrained` of Transformers 4.46 and 5.27. The ninth did not train: BERT's directory has
`gamma` and `beta` where its network has `weight` and `bias`. The error for renamed tensors had covered only prefixes until then.

## The merged header's limit

The leader adds up the members' own header entries, which is a lower bound. An upper bound refuses families that work, and an
exact size needs every header in the replicated state. The parser now accepts twice the limit instead: longer offsets add at most 22 bytes
to an entry of over 50. A box's update is still bounded by its model's header.

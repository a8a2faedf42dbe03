# 10.13: A positional trainer can swap tensors of equal shapes

- **Found by** the review of the stated limits, by a model, as the rest of 7.200.
- **Symptom.** A trainer copies `items()` into `parameters()`, and the model's file records no order. It publishes each tensor under another's name.
- **Cause.** Such a trainer makes the same calls on the model as one that reads by name. The correlation finds the swap only in large tensors that have moved little.
- **Fix, in part.** A hook of PyTorch's optimizers records which received tensor each parameter equals at its first step. The lease fails with `tensor_order` if the result has them under a cycle of other names. See [the design](../tensor-order.md). No submission is refused.
- **Rejected on paper.** Keys of a `str` subclass could show whether a trainer ever uses a name. But regular expressions and serializers read them unseen, and `torch.load` refuses the class.
- **Still open.** Trainers without a PyTorch optimizer, parameters in a narrower dtype than the model's or in shards, evaluations, and replies that repeat the received keys. A process that imports PyTorch only inside `train` is checked from its second lease.
- **Tests.** `agent/test_parameter_sources.py::test_swapped_parameters_need_a_declared_order`, which failed before. `agent/test_returned_arrays.py::test_exchanged_copies_need_a_declared_order` is a strict xfail.
- **Cost.** Only without a declared order: 256 values of each tensor are read four times in a lease, and a result on a GPU is copied once more.

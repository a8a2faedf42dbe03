"""Remedies for the error types that boxes report, since no text leaves a box."""

from collections.abc import Iterable

from lomara.protocol.tasks import ModelInfo, TaskSpec

TENSOR_ORDER_ERROR = "tensor_order"
INVALID_TENSOR_ORDER_ERROR = "invalid_tensor_order"
TENSOR_NAMES_ERROR = "tensor_names"
FROZEN_TENSOR_ERROR = "frozen_tensor_changed"
NO_LOCAL_TENSORS_ERROR = "no_local_tensors"
LOCAL_TENSORS_FORBIDDEN_ERROR = "local_tensors_forbidden"
LOCAL_TENSORS_MISMATCH_ERROR = "local_tensors_mismatch"
LOCAL_TENSORS_CORRUPT_ERROR = "local_tensors_corrupt"
ARRAY_SHAPE_ERROR = "array_shape"
ARRAY_VALUES_ERROR = "array_values"
FRACTIONAL_COUNT_ERROR = "fractional_sample_count"
# What a private task and an earlier release's agent report instead of TENSOR_ORDER_ERROR, and what
# NumPy and PyTorch raise if a position that was taken from the keys has another shape.
_UNSPECIFIC_ERRORS = ("trainer_failed", "LomaraError", "ValueError", "RuntimeError")


def list_error_advice(
    error_types: Iterable[str], spec: TaskSpec, info: ModelInfo
) -> dict[str, str]:
    """Return the remedy of each error type that has one, also under `train.` or `evaluate.`."""
    order_remedy = (
        "set key `tensor_order` to every tensor name in the trainer's order, as in "
        f"""`lomara task update {spec.name} 'tensor_order=["first", "second"]'`"""
    )
    advice = {
        TENSOR_ORDER_ERROR: "the trainer reads tensors by position, and its order was not "
        f"declared; {order_remedy}",
        INVALID_TENSOR_ORDER_ERROR: f"the listed names are not the model's; {order_remedy}",
        TENSOR_NAMES_ERROR: "the trainer's tensor names are not the model's, often because of a "
        "prefix such as `module.` of DataParallel or `_orig_mod.` of torch.compile; submit and "
        "return the state_dict of the same unwrapped network",
        FROZEN_TENSOR_ERROR: "the trainer changed a tensor that `frozen_tensors` matches; set its "
        "requires_grad to False and keep its BatchNorm layers in eval mode, or submit a task "
        "whose patterns leave it out",
        NO_LOCAL_TENSORS_ERROR: "the box has not trained the task of `state_from`; omit its site "
        "from evaluation_sites, or omit state_from to evaluate the initial values",
        LOCAL_TENSORS_FORBIDDEN_ERROR: "the site has changed the dataset, or no longer allows the "
        "code, with which the task of `state_from` trained; submit the task without that key",
        LOCAL_TENSORS_MISMATCH_ERROR: "the local tensors of the task of `state_from` have other "
        "names, shapes or dtypes than this task's",
        LOCAL_TENSORS_CORRUPT_ERROR: "the box's file of local tensors is damaged; its site must "
        "restore or delete the file that the agent's log names",
        ARRAY_SHAPE_ERROR: "an array of `evaluate` has another shape than the task's [arrays] "
        "declares; `lomara try` names it",
        ARRAY_VALUES_ERROR: "an array of `evaluate` has NaN, infinity or values that are no real "
        "numbers; omit missing values from its sums, as lomara.metrics does",
        FRACTIONAL_COUNT_ERROR: "the sample count or NUM_STEPS_CURRENT_ROUND is a fraction, which "
        "needs cluster version 5; finish the upgrade, or report an integer",
        "invalid_work_fraction": "the result's work_fraction is not a positive number; report the "
        "steps taken over the usual steps, or leave it None",
        "no_evaluation": "the trainer has no `evaluate`, or it returns no scalar that the task "
        "and the site's policy allow; correct that, or set evaluation_box_count=0",
        "timeout": "`evaluate` outlasted its lease; if it does not hang, raise round_seconds",
        "lost": "the box went offline or its agent restarted during the lease; if that repeats, "
        "check whether `evaluate` exhausts the box's memory",
        "no_mean": "a site's gateways did not deliver their mean of evaluations; they must "
        "reach each other's bulk ports",
    }
    if info.has_declared_order is False and spec.tensor_order is None:
        text = f"if the trainer reads tensors by position, {order_remedy}"
        advice |= dict.fromkeys(_UNSPECIFIC_ERRORS, text)
    causes = {error_type: error_type.rpartition(".")[2] for error_type in error_types}
    return {error_type: advice[cause] for error_type, cause in causes.items() if cause in advice}

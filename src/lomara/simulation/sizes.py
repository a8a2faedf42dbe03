"""The sizes that a workload's task declares, from the production encodings."""

from msgspec.structs import asdict

from lomara.protocol.patches import estimate_download_bytes
from lomara.protocol.tasks import ModelInfo
from lomara.protocol.tensors import TensorType, create_layout
from lomara.protocol.tensors.quantizer import measure_quantized_size
from lomara.protocol.tensors.updates import get_update_layout
from lomara.simulation.workload import WorkloadTask
from lomara.verification.history import TaskStart


def describe_task_model(task: WorkloadTask) -> ModelInfo:
    """Return what a submission finds in a float32 model of update_mb, all of which is trunk."""
    size = task.update_bytes
    layout = create_layout({"weights": TensorType("F32", (size // 4,))})
    if task.encoding in ("bfloat16", "int8"):
        size = get_update_layout(layout, task.encoding).size
    info = ModelInfo(size, task.update_bytes // 4, 1.0, size if task.merge_family else 0)
    info.quantized_size = measure_quantized_size(layout, ())
    if task.merge_family:
        info.trunk_quantized_size = info.quantized_size
    return info


def create_task_start(time: float, task: WorkloadTask, tenant_weight: float) -> TaskStart:
    fields = asdict(task)
    del fields["target_updates"]  # No promise depends on it.
    line = TaskStart(time, task.name, tenant_weight, **fields)
    if task.encoding != "native":
        info = describe_task_model(task)
        upload_bytes = info.update_bytes
        if info.quantized_size and task.bits_per_parameter:
            upload_bytes = info.quantized_size.estimate_bytes(task.bits_per_parameter)
        line.upload_mb = upload_bytes / 1e6
        line.download_mb = estimate_download_bytes(task.update_bytes, task.encoding) / 1e6
    return line

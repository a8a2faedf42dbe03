"""An NVFlare controller and executor."""

from nvflare.apis.executor import Executor
from nvflare.app_common.utils.fl_model_utils import FLModelUtils
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.client import FLModel
from workload import create_model, record_version, train_model


class RecordingFedAvg(FedAvg):
    """The built-in streaming FedAvg, without a checkpoint file."""

    def __init__(self, size_mb: int, client_count: int) -> None:
        super().__init__(
            num_clients=client_count,
            num_rounds=10**6,
            start_round=1,
            persistor_id="",
            task_check_period=0.5,
        )
        self.size_mb = size_mb

    def load_model(self):
        arrays = create_model(self.size_mb)
        return FLModel(params={f"{index:03}": array for index, array in enumerate(arrays)})

    def save_model(self, model):
        record_version(self._received_count, float(model.params[max(model.params)][-1]))


class SyntheticExecutor(Executor):
    """A low-level trainer, which avoids the Client API's fixed 0.5 s polling."""

    def execute(self, task_name, shareable, fl_ctx, abort_signal):
        parameters = FLModelUtils.from_shareable(shareable).params
        trained = dict(zip(parameters, train_model(list(parameters.values())), strict=True))
        update = FLModel(params=trained, meta={"NUM_STEPS_CURRENT_ROUND": 1})
        return FLModelUtils.to_shareable(update)

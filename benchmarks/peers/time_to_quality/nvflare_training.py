"""An NVFlare controller and executor. The executor can send differences, which compress best."""

from learning import load_initial_arrays, save_peer_version, train_peer_arrays
from nvflare.apis.executor import Executor
from nvflare.app_common.abstract.fl_model import ParamsType
from nvflare.app_common.utils.fl_model_utils import FLModelUtils
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.client import FLModel


class RecordingFedAvg(FedAvg):
    def __init__(self, client_count: int) -> None:
        super().__init__(num_clients=client_count, num_rounds=10**6, persistor_id="")

    def load_model(self):
        arrays = load_initial_arrays()
        save_peer_version(0, arrays)
        return FLModel(params=arrays)

    def save_model(self, model):
        save_peer_version(self.current_round + 1, model.params)


class TrainingExecutor(Executor):
    def __init__(self, sends_difference: bool) -> None:
        super().__init__()
        self.sends_difference = sends_difference

    def execute(self, task_name, shareable, fl_ctx, abort_signal):
        model = FLModelUtils.from_shareable(shareable)
        trained, sample_count = train_peer_arrays(model.params, model.current_round)
        if self.sends_difference:
            trained = {name: array - model.params[name] for name, array in trained.items()}
        update = FLModel(
            params_type=ParamsType.DIFF if self.sends_difference else ParamsType.FULL,
            params=trained,
            meta={"NUM_STEPS_CURRENT_ROUND": sample_count},
        )
        return FLModelUtils.to_shareable(update)

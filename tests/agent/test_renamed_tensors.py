"""The error for a result that has other names than the model."""

import numpy as np
import pytest
from support.direct_leases import run_training

from lomara.agent.work import WorkError
from lomara.trainer import TrainResult


def test_error_lists_only_the_tensors_that_the_result_must_have(tmp_path):
    frozen = [f"base.{index}" for index in range(6)]
    model = {name: np.ones(2, np.float32) for name in (*frozen, "lora.default")}

    def train_adapter(model, context):
        return TrainResult({"lora": model["lora.default"]}, 1)

    with pytest.raises(WorkError, match="tensor_names") as failure:
        run_training(tmp_path, train_adapter, model, frozen=frozen)

    assert failure.value.__notes__ == ["the result has 'lora', and lacks 'lora.default'"]

"""A PyTorch trainer that copies tensors into its parameters, for a model without an order."""

import numpy as np
import pytest
from support.direct_leases import run_training

from lomara.protocol.tensors.positions import TensorOrderError
from lomara.trainer import TrainResult

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.slow

NAMES = ("encoder", "decoder")  # The network's order. The file's is alphabetical.
MODEL = {"encoder": np.full(2, 10, np.float32), "decoder": np.full(2, 20, np.float32)}


def create_train(load_arrays, trained_names=NAMES, wrap_step=lambda step: step):
    """load_arrays returns the initial values of NAMES. Training subtracts 3."""
    network = torch.nn.ParameterDict([(name, torch.zeros(2)) for name in NAMES])
    optimizer = torch.optim.SGD([network[name] for name in trained_names], lr=1.0)
    step = wrap_step(lambda: optimizer.step())

    def train(model, context):
        for name, array in zip(NAMES, load_arrays(model), strict=True):
            network[name].data.copy_(torch.from_numpy(array))
            network[name].grad = torch.ones(2)
        for _ in range(3):
            step()
        return TrainResult({name: x.clone() for name, x in network.state_dict().items()}, 1)

    return train


def load_by_position(model):
    return [array for _, array in model.items()]


def load_by_name(model):
    return [model[name] for name in NAMES]


def compute_deltas(directory, train, model=MODEL, is_ordered=False):
    deltas, _ = run_training(directory, train, model, is_ordered=is_ordered)
    return [deltas[name][0] for name in NAMES]


@pytest.mark.parametrize("trained_names", [NAMES, NAMES[:1]])
def test_swapped_parameters_need_a_declared_order(tmp_path, trained_names):
    train = create_train(load_by_position, trained_names)

    for _ in range(2):  # The second lease has the same optimizer.
        with pytest.raises(TensorOrderError, match=r"trains tensor '\w+' as .*`tensor_order`"):
            compute_deltas(tmp_path, train)

    assert compute_deltas(tmp_path, train, is_ordered=True)[0] == -3


@pytest.mark.parametrize(
    ("load_arrays", "expected"),
    [(load_by_name, [-3, -3]), (lambda model: [model["encoder"]] * 2, [-3, -13])],
)
def test_trainer_that_reads_by_name_is_accepted(tmp_path, load_arrays, expected):
    assert compute_deltas(tmp_path, create_train(load_arrays)) == expected


def test_tensor_that_is_trained_to_anothers_initial_value_is_no_swap(tmp_path):
    model = {"encoder": np.full(2, 10, np.float32), "decoder": np.full(2, 7, np.float32)}

    assert compute_deltas(tmp_path, create_train(load_by_name), model) == [-3, -3]


def test_compiled_optimizer_is_compiled_once(tmp_path):
    graphs = []

    def compile_graph(graph, inputs):
        graphs.append(graph)
        return graph

    train = create_train(load_by_name, wrap_step=torch.compile(backend=compile_graph))
    compute_deltas(tmp_path, train)
    graph_count = len(graphs)

    assert [compute_deltas(tmp_path, train) for _ in range(3)] == [[-3, -3]] * 3
    assert len(graphs) == graph_count > 0

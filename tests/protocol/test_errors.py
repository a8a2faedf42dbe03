"""An error crosses a process boundary, as in a pool whose workers call the SDK."""

import pickle

import pytest

from lomara.protocol.errors import LomaraError
from lomara.protocol.tensors.normalization import AmbiguousModelError


@pytest.mark.parametrize(
    "error",
    [LomaraError("not_found", "no task 'xray'"), AmbiguousModelError("ambiguous", ("3", "4"))],
)
def test_error_survives_pickling(error):
    restored = pickle.loads(pickle.dumps(error))
    assert type(restored) is type(error)
    assert (str(restored), vars(restored)) == (str(error), vars(error))

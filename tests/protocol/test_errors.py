"""An error crosses a process boundary, as in a pool whose workers call the SDK."""

import pickle

from lomara.protocol.errors import LomaraError


def test_error_survives_pickling():
    error = LomaraError("not_found", "no task 'xray'")
    restored = pickle.loads(pickle.dumps(error))
    assert type(restored) is type(error)
    assert (str(restored), vars(restored)) == (str(error), vars(error))

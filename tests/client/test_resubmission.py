"""Client.submit_tasks."""

import msgspec
import numpy as np
from support.mock_coordinators import coordinators, create_reply, create_spec

from lomara.protocol import api

__all__ = ["coordinators"]


def test_submissions_may_be_an_iterator(coordinators):
    expected = api.SubmitResponse("triage", "0" * 32, [])
    client = coordinators.start(create_reply(200, msgspec.json.encode(expected)))

    assert client.submit_tasks(zip([create_spec()], [[np.ones(2)]], strict=True)) == [expected]

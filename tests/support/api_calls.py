"""Calls of API operations on a Scenario."""

import msgspec

from lomara.coordinator.api.calls import Call, Envelope
from lomara.leadership.controller import Controller
from lomara.security.identity import Identity


def create_call(scenario, task, body=None):
    identity = Identity(role="operator", name="operator", scope="", serial="1")
    envelope = Envelope("operation", identity, {"task": task}, msgspec.json.encode(body))
    return Call(Controller(scenario.state), None, envelope)

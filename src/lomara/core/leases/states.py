"""The two states of a lease, and their transitions.

Its capacity and its result end independently: only its box releases the capacity, and only the
state machine decides the result. The lease is removed after both.
"""

from typing import Literal

CapacityState = Literal[
    "queued",  # Its box starts it when it has uploaded its predecessor. See queued.py.
    "running",  # It takes its slice of an online box.
    "suspended",  # Its box is online, and keeps it without slots, compute or uplink.
    "stopped",  # It was revoked or its box is offline. The box may still use its slice.
    "stopped_suspended",  # Likewise, but it was suspended, so it has no slice.
    "stopped_queued",  # Likewise, but it was queued. The box may still start it.
    "released",  # Its box has confirmed its end.
]
ResultState = Literal[
    "open",
    "claimed",  # Only a Hello has listed its upload, which a restarted agent may not have ended.
    "reserved",  # A gateway has its update, and has reserved it for the sum in Lease.sum_id.
    "acknowledged",
    "rejected",
]
CapacityEvent = Literal["start", "suspend", "resume", "stop", "reconnect", "release"]
ResultEvent = Literal["claim", "reserve", "acknowledge", "reject"]

# The next state, by state and event. Any other event in a state is a programming error.
CAPACITY_TRANSITIONS: dict[CapacityState, dict[CapacityEvent, CapacityState]] = {
    "queued": {"start": "running", "stop": "stopped_queued"},
    "running": {"suspend": "suspended", "resume": "running", "stop": "stopped"},
    "suspended": {"resume": "running", "stop": "stopped_suspended"},
    "stopped": {"reconnect": "running", "release": "released"},
    "stopped_suspended": {"reconnect": "suspended", "release": "released"},
    "stopped_queued": {"start": "stopped", "release": "released"},
    "released": {},
}
RESULT_TRANSITIONS: dict[ResultState, dict[ResultEvent, ResultState]] = {
    "open": {
        "claim": "claimed",
        "reserve": "reserved",
        "acknowledge": "acknowledged",
        "reject": "rejected",
    },
    "claimed": {"reserve": "reserved", "acknowledge": "acknowledged", "reject": "rejected"},
    "reserved": {"reserve": "reserved", "acknowledge": "acknowledged", "reject": "rejected"},
    "acknowledged": {},
    "rejected": {},
}

RUNNING_STATES = frozenset[CapacityState]({"running", "suspended"})  # They count toward the task.
SUSPENDED_STATES = frozenset[CapacityState]({"suspended", "stopped_suspended"})
QUEUED_STATES = frozenset[CapacityState]({"queued", "stopped_queued"})
STOPPED_STATES = frozenset[CapacityState]({"stopped", "stopped_suspended", "stopped_queued"})
SLICE_STATES = frozenset[CapacityState]({"running", "stopped"})  # They take the box's capacity.
DECIDED_STATES = frozenset[ResultState]({"acknowledged", "rejected"})


class InvalidTransitionError(AssertionError):
    def __init__(self, lease_id: str, state: str, event: str) -> None:
        super().__init__(f"lease {lease_id} has no transition from {state=} on {event=}")

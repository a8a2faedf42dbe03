"""Raises one cell's cluster version, and converts its state to the new version's rules.

The root's version rises first. Another cell's rises when it applies the root's message, so the
root can still receive messages that a cell sent under the earlier rules.
"""

from collections.abc import Callable

from lomara.core.cluster.users import start_user_record
from lomara.core.context import Context
from lomara.core.evaluations.version_4.conversion import convert_evaluations

# By the version that each converts to. They run in order, after cluster_version has that value.
_CONVERSIONS: dict[int, list[Callable[[Context], None]]] = {
    5: [
        convert_evaluations,
        start_user_record,
    ],
}


def raise_cluster_version(context: Context, version: int) -> None:
    state = context.state
    while state.cluster_version < version:
        state.cluster_version += 1
        for convert_state in _CONVERSIONS.get(state.cluster_version, ()):
            convert_state(context)

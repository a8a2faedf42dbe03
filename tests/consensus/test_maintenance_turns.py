"""A member blocks while it defragments, so the others must then be a quorum."""

from unittest import mock

import pytest

from lomara.consensus.maintenance import (
    DEFRAGMENTATION_BYTES,
    TURN_SECONDS,
    is_defragmentation_turn,
    reclaim_space,
)

NAMES = ["node0", "node1", "node2"]


def test_each_member_has_turns_that_are_apart_from_the_others():
    turns = [(t, x) for t in range(200) for x in NAMES if is_defragmentation_turn(x, NAMES, t)]

    assert {name for _, name in turns} == set(NAMES)
    assert all(abs(t - u) >= TURN_SECONDS for t, x in turns for u, y in turns if x != y)


@pytest.mark.parametrize(
    ("is_turn", "voters", "alarms", "expects_defragmentation"),
    [
        (True, NAMES, [], True),
        (False, NAMES, [], False),
        (True, NAMES[:2], [], False),
        (False, [], [{"alarm": "NOSPACE"}], True),
    ],
)
async def test_only_an_alarm_overrides_the_turn_and_an_absent_member(
    is_turn, voters, alarms, expects_defragmentation
):
    reply = mock.Mock(db_size=DEFRAGMENTATION_BYTES, db_size_in_use=1, alarms=alarms)
    client = mock.Mock(call=mock.AsyncMock(return_value=reply), list_endpoints=lambda: NAMES)
    client.check_quorum = mock.AsyncMock(side_effect=lambda name, _: name in voters)

    await reclaim_space(client, NAMES[0], is_turn=is_turn)

    methods = [call.args[1] for call in client.call.call_args_list]
    assert ("maintenance/defragment" in methods) == expects_defragmentation

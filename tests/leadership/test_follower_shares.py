"""A follower knows each task's share, so that a takeover neither forgets nor invents a deficit."""

import pytest
from support.replicas import Replicas

from lomara.core.commands import SetWeight


def test_follower_has_the_leaders_windows_across_a_change_of_weight():
    replicas = Replicas()
    replicas.submit_task("a")
    replicas.submit_task("b")
    replicas.run_for(100)
    replicas.leader.apply(SetWeight("tenant", "a", 100.0))
    replicas.run_for(100)

    for name in ("a", "b"):
        expected, actual = (
            item.explain_share(name) for item in (replicas.leader, replicas.follower)
        )
        assert expected.window_entitled_seconds > 100
        assert actual.window_entitled_seconds == pytest.approx(
            expected.window_entitled_seconds, 0.01
        )
        assert actual.window_device_seconds == pytest.approx(expected.window_device_seconds, 0.01)

import pytest

from lomara.agent.site.storage import StateDirectory


@pytest.mark.parametrize(
    ("later_leases", "expected_to_remain"),
    [
        ([(["a"], 5), (["a"], 6)], True),  # A split leaves tenant a's task on its own.
        ([(["a", "b"], 0)], False),
        ([(["c"], 9)], False),
        ([(["a"], 5), (["b"], 9)], False),
    ],
)
def test_task_state_is_not_inherited_through_a_name(tmp_path, later_leases, expected_to_remain):
    state = StateDirectory(tmp_path)
    path = state.prepare_task_directory("task", ["a", "b"], 5) / "checkpoint"
    path.touch()

    for tenants, base_version in later_leases:
        state.prepare_task_directory("task", tenants, base_version)

    assert path.exists() == expected_to_remain

"""The files with which a restore or a forced recovery begins a history."""

import contextlib
import time
from pathlib import Path
from unittest import mock

import pytest

from lomara.config import NodeSpec, load_node_config
from lomara.consensus.binary import find_etcd
from lomara.consensus.history import History, write_history
from lomara.consensus.member import LocalMember
from lomara.deployment.initialize import ClusterDirectory, create_cluster


@pytest.fixture
def directory(tmp_path: Path) -> ClusterDirectory:
    return create_cluster(tmp_path / "cluster", [NodeSpec(name="node0")])


@pytest.fixture
def member(directory: ClusterDirectory) -> LocalMember:
    member = LocalMember(load_node_config(directory.get_node_directory("node0")), find_etcd())
    member.write_history(History(1))
    return member


def crash_after_renames(monkeypatch: pytest.MonkeyPatch, rename_count: int) -> None:
    rename, targets = Path.rename, []

    def rename_or_crash(path: Path, target: Path) -> Path:
        targets.append(target)
        if len(targets) == rename_count + 1:
            raise InterruptedError
        return rename(path, target)

    monkeypatch.setattr(Path, "rename", rename_or_crash)


@pytest.mark.parametrize("rename_count", range(4))
def test_crash_at_any_rename_leaves_the_old_disk_or_the_whole_copy(
    member: LocalMember, rename_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = member.directory.with_suffix(".incomplete")
    write_history(directory, History(2))
    crash_after_renames(monkeypatch, rename_count)
    with contextlib.suppress(InterruptedError):
        member.install_copy(directory)
    member.read_disk()
    assert member.history == History(2 if rename_count else 1)


@pytest.mark.parametrize("rename_count", range(5))
def test_recovery_is_undone_after_a_crash_at_any_rename(
    member: LocalMember, rename_count: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    crash_after_renames(monkeypatch, rename_count)
    with contextlib.suppress(InterruptedError):
        member.replace_data(History(2))
        member.read_disk()
    member.read_disk()
    assert member.history == History(1)


def test_log_is_read_again_only_after_it_changes(member: LocalMember) -> None:
    path = member.directory / "member/wal/0.wal"
    path.parent.mkdir(parents=True)
    with mock.patch("lomara.consensus.member.read_log_summary", side_effect=["first", "second"]):
        path.write_bytes(b"1")
        assert [member.read_disk(), member.read_disk()] == ["first", "first"]
        path.write_bytes(b"12")
        assert member.read_disk() == "second"


def test_recovery_is_final_once_the_member_has_voted(member: LocalMember) -> None:
    member.replace_data(History(2))
    member.finish_recovery()
    member.read_disk()
    assert member.history == History(2)
    member.begin_rejoin()
    member.read_disk()
    assert member.history == History(0)


def test_recovery_of_a_majority_is_stored_only_once_the_member_has_voted(
    member: LocalMember,
) -> None:
    member.history = recovered = History(1, recovery_number=2)
    member.read_disk()
    assert member.history == History(1)
    member.history = recovered
    member.finish_recovery()
    member.read_disk()
    assert member.history == recovered


def test_history_numbers_increase_with_a_wrong_clock_or_an_outdated_directory(
    directory: ClusterDirectory, monkeypatch: pytest.MonkeyPatch
) -> None:
    first = directory.allocate_history_number()
    monkeypatch.setattr(time, "time", lambda: 0.0)
    assert directory.allocate_history_number() == first + 1
    assert directory.allocate_history_number(highest_known=first + 5) == first + 6
    (directory.authority_directory / "history-number").unlink()
    monkeypatch.setattr(time, "time", lambda: first + 60.0)
    assert directory.allocate_history_number() == first + 60

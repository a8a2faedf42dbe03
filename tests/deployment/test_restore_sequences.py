"""Restores in which the operator and each machine have directories of their own."""

import random
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace
from support.restores import Deployment

from lomara.config import (
    BOOTSTRAP_FILE_NAME,
    CLUSTER_FILE_NAME,
    NODE_FILE_NAME,
    load_cluster_config,
    load_node_config,
)
from lomara.consensus.log import get_first_epoch
from lomara.coordinator import access_recorder
from lomara.coordinator.api.name_validation import check_user_exists
from lomara.core.commands import (
    AddEnrolmentToken,
    EnrolBox,
    RecordAudit,
    RestoreBackup,
    SetRevoked,
    SetWallTime,
)
from lomara.core.site_state import Bundle
from lomara.core.state import AuditEntry, EnrolmentToken
from lomara.deployment import staged_data
from lomara.deployment.reissue import reissue_certificates
from lomara.protocol.errors import LomaraError
from lomara.protocol.site_api import Approval
from lomara.runtime.toml import save_toml
from lomara.security.credentials import Credentials

DIGEST = "a" * 64
APPROVALS = {DIGEST: Approval("sam", 1.0)}
STEP_COUNT = 60


@pytest.fixture
def deployment(tmp_path):
    return Deployment(tmp_path / "first")


async def approve_bundle(deployment, site="north"):
    deployment.state.bundles[DIGEST] = Bundle("1-1", 1, "trainer", ["radiology"], 1.0)
    await deployment.change_site(site, approvals=APPROVALS)


async def set_token(deployment, digest, expiry_wall_time):
    await deployment.execute(
        AddEnrolmentToken(digest, EnrolmentToken("north", expiry_wall_time), 1)
    )


def describe_access(state):
    tokens = {key for key, token in state.enrolment_tokens.items() if token.expiry_wall_time}
    return state.site_rules, state.enrolled_boxes, state.enrolled_gateways, tokens


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
async def test_restore_keeps_every_confirmed_change_or_is_refused(deployment, seed):
    generator = random.Random(seed)
    backups = [(await deployment.create_backup(), set())]
    for step_index in range(STEP_COUNT):
        name, flag = generator.choice(["north", "south"]), generator.random() < 0.5
        match generator.randrange(12):
            case 0 | 1:
                await deployment.execute(SetRevoked("user", name + generator.choice("abc"), flag))
            case 2:
                withdrawals = tuple(generator.sample(["a/b", "a/c"], generator.randrange(2)))
                await deployment.change_site(name, is_paused=flag, withdrawals=withdrawals)
            case 3 if flag:
                await approve_bundle(deployment, name)
            case 3:
                await deployment.change_site(name, approvals={})
            case 4:
                await set_token(deployment, name, 1e12 * flag)
            case 5:
                await deployment.execute(EnrolBox(f"box{step_index}", name, is_gateway=flag))
            case 6:
                step_seconds = generator.uniform(-1e5, 1e5)
                deployment.controller.apply(SetWallTime(deployment.state.wall_time + step_seconds))
            case 7:
                deployment.stopped_name = generator.choice(deployment.names)
                deployment.state.epoch += flag
                await deployment.synchronize_nodes()
            case 8:
                await deployment.exchange_node(generator.choice(deployment.names))
            case 9:
                users = set(deployment.state.revoked["user"])
                backups.append((await deployment.create_backup(), users))
            case _:
                (backup, users), expected = generator.choice(backups), deployment.state
                names = generator.sample(deployment.names, 2)
                with pytest.raises(LomaraError, match="a majority is needed"):
                    await deployment.restore_backup(backup, names[:flag])
                await deployment.restore_backup(backup, names)
                assert describe_access(deployment.state) == describe_access(expected)
                assert set(deployment.state.revoked["user"]) == {*users, *expected.revoked["user"]}


@pytest.mark.parametrize("are_records_lost", [False, True])
async def test_newer_backup_keeps_its_site_rules_after_an_older_one(deployment, are_records_lost):
    await deployment.change_site("north", withdrawals=("a/b",))
    older = await deployment.create_backup()
    await approve_bundle(deployment)
    await deployment.change_site("north", is_paused=True)
    newer, expected = await deployment.create_backup(), deployment.state.site_rules

    names = [] if are_records_lost else None
    await deployment.restore_backup(older, names, accept_lost_revocations=are_records_lost)
    await deployment.restore_backup(newer)

    assert deployment.state.site_rules == expected


@pytest.mark.parametrize("is_new_cluster", [False, True])
async def test_second_restore_needs_current_records(deployment, tmp_path, is_new_cluster):
    backup = await deployment.create_backup()
    if is_new_cluster:
        deployment = Deployment(tmp_path / "second")
    await deployment.restore_backup(backup)
    await deployment.execute(SetRevoked("user", "maya", True))

    with pytest.raises(LomaraError, match="missing or outdated for node0, node1, node2"):
        await deployment.restore_backup(backup, [])
    await deployment.restore_backup(backup)

    assert deployment.state.revoked["user"] == ["maya"]


async def test_records_that_were_copied_before_the_backup_do_not_count(deployment):
    await deployment.synchronize_nodes()
    deployment.copy_records(deployment.names)

    with pytest.raises(LomaraError, match="missing or outdated"):
        await deployment.restore_backup(await deployment.create_backup(), [])


async def test_clock_step_does_not_order_the_records(deployment):
    backup = await deployment.create_backup()
    await deployment.execute(SetWallTime(deployment.state.wall_time - 3600))
    await deployment.change_site("north", is_paused=True)

    await deployment.restore_backup(backup)

    assert deployment.state.site_rules["north"].is_paused


@pytest.mark.slow
async def test_restrictions_of_two_clusters_are_combined(deployment, tmp_path):
    second = Deployment(tmp_path / "second")
    await approve_bundle(deployment)
    await second.restore_backup(await deployment.create_backup())
    await second.change_site("north", is_paused=True)
    await deployment.change_site("north", withdrawals=("a/b",), approvals={})

    await second.restore_backup(await deployment.create_backup())

    rules = second.state.site_rules["north"]
    assert (rules.is_paused, rules.withdrawals, rules.approvals) == (True, ("a/b",), {})


async def recover_from_minority(deployment):
    number = deployment.directory.allocate_history_number()
    deployment.controller.start_epoch(deployment.state.epoch, "node0")
    deployment.controller.apply(RestoreBackup(number))
    deployment.controller.start_epoch(get_first_epoch(number, deployment.state.epoch), "node0")
    await deployment.synchronize_nodes()


@pytest.mark.parametrize("recovery_count", [1, 2])
async def test_restore_after_a_recovery_keeps_later_site_rules(deployment, recovery_count):
    deployment.state.bundles[DIGEST] = Bundle("1-1", 1, "trainer", ["radiology"], 1.0)
    await deployment.change_site("north", is_paused=True)
    backups = [await deployment.create_backup() for _ in range(2)]
    await deployment.change_site("north", is_paused=False, approvals=APPROVALS)
    for _ in range(recovery_count):
        await recover_from_minority(deployment)
    expected = deployment.state.site_rules

    for backup in backups:
        await deployment.restore_backup(backup)
        assert deployment.state.site_rules == expected


async def test_backup_keeps_a_pause_that_a_recovery_lost(deployment):
    await deployment.change_site("north", withdrawals=("a/b",))
    survivor = deployment.controller.load(deployment.controller.save())
    await deployment.change_site("north", is_paused=True)
    backup = await deployment.create_backup()
    deployment.controller = survivor
    await recover_from_minority(deployment)

    await deployment.restore_backup(backup)

    assert deployment.state.site_rules["north"].is_paused


async def test_restore_after_an_earlier_releases_recovery_keeps_the_backups_pause(deployment):
    """Without the recovery's position, a lifted pause looks like one that the recovery lost."""
    await deployment.change_site("north", is_paused=True)
    backup = await deployment.create_backup()
    await deployment.change_site("north", is_paused=False)
    await recover_from_minority(deployment)
    deployment.state.recovered_positions = []  # Format 2 records none.
    await deployment.synchronize_nodes()

    await deployment.restore_backup(backup)

    assert deployment.state.site_rules["north"].is_paused


@pytest.mark.parametrize("options", [{}, {"accept_lost_revocations": True}])
async def test_restore_refuses_a_directory_that_lacks_an_added_node(deployment, options):
    backup, path = await deployment.create_backup(), deployment.directory.path / CLUSTER_FILE_NAME
    initial_cluster = deployment.directory.load_config()
    await deployment.add_node()
    cluster = deployment.directory.load_config()
    save_toml(path, initial_cluster)

    with pytest.raises(LomaraError, match="lacks the added nodes node"):
        await deployment.restore_backup(backup, **options)

    save_toml(path, cluster)
    await deployment.restore_backup(backup)


async def test_user_who_was_created_after_the_backup_is_known(deployment):
    backup = await deployment.create_backup()
    await deployment.execute(RecordAudit(AuditEntry("", "operator", "create_user", "maya")))

    for _ in range(2):
        await deployment.restore_backup(backup)

        check_user_exists(deployment.state, "maya")
        with pytest.raises(LomaraError, match="the closest is 'maya'"):
            check_user_exists(deployment.state, "maia")


async def test_gateway_that_renewed_its_certificate_is_not_a_known_user(deployment):
    """Revoking it as a user would succeed without an effect (7.321)."""
    for role, name in (("gateway", "north-gateway"), ("member", "maya")):
        entry = AuditEntry("", f"{role}:{name}", "renew_certificate", name)
        await deployment.execute(RecordAudit(entry))

    check_user_exists(deployment.state, "maya")
    with pytest.raises(LomaraError, match="nothing was revoked"):
        check_user_exists(deployment.state, "north-gateway")


async def test_unknown_user_is_attributed_to_a_recovery(deployment):
    with pytest.raises(LomaraError, match="nothing was revoked") as error:
        check_user_exists(deployment.state, "maya")
    assert "recovery" not in error.value.message

    await recover_from_minority(deployment)

    with pytest.raises(LomaraError, match=r"recovery.*--force"):
        check_user_exists(deployment.state, "maya")


async def test_later_enrolments_keep_their_site(deployment):
    backup = await deployment.create_backup()
    await deployment.execute(EnrolBox("box", "north"))
    await deployment.execute(EnrolBox("gateway", "south", is_gateway=True))

    await deployment.restore_backup(backup)

    assert deployment.state.enrolled_boxes == {"box": "north"}
    assert deployment.state.enrolled_gateways == {"gateway": "south"}


async def test_site_may_reinstate_a_box_that_the_backup_revokes_again(deployment):
    await deployment.change_site("north", revoked_boxes=("box",))
    await deployment.execute(SetRevoked("box", "box", True))
    backup = await deployment.create_backup()
    await deployment.change_site("north", revoked_boxes=())
    await deployment.execute(SetRevoked("box", "box", False))

    await deployment.restore_backup(backup)

    assert deployment.state.revoked["box"] == ["box"]
    assert deployment.state.site_rules["north"].revoked_boxes == ("box",)


async def test_restore_gives_every_directory_the_current_node_list(deployment):
    backup, path = await deployment.create_backup(), deployment.directory.path / CLUSTER_FILE_NAME
    initial_cluster, deployment.stopped_name = deployment.directory.load_config(), "node0"
    await deployment.exchange_node("node2")
    cluster = deployment.directory.load_config()
    save_toml(path, initial_cluster)
    with pytest.raises(LomaraError, match="lacks the removal"):
        await deployment.restore_backup(backup)
    save_toml(path, cluster)

    deployment.stage_backup(backup)
    deployment.restart_node("node0")

    assert load_cluster_config(deployment.directory.get_node_directory("node0")) == cluster
    assert load_cluster_config(deployment.get_machine("node0")) == cluster


@pytest.mark.parametrize("case", ["new cluster", "reinstated", "revoked"])
async def test_restore_does_not_change_the_operators_access(deployment, tmp_path, case):
    await deployment.execute(SetRevoked("user", "operator", True))
    backup = await deployment.create_backup()
    if case == "new cluster":
        deployment = Deployment(tmp_path / "second")
    elif case == "reinstated":
        await deployment.execute(SetRevoked("user", "operator", False))

    await deployment.restore_backup(backup)

    identity = Credentials(deployment.directory.operator_directory).load_identity()
    assert identity.role == "operator"
    assert identity.is_revoked(deployment.state.revoked) == (case == "revoked")
    assert deployment.state.revoked["user"] == ["operator"]


def set_data_directory(deployment, monkeypatch):
    monkeypatch.setenv("HOME", str(deployment.root / "home"))
    for path in (deployment.directory.get_node_directory("node0"), deployment.get_machine("node0")):
        settings = replace(load_node_config(path).settings, data_directory="~/disk")
        save_toml(path / NODE_FILE_NAME, settings)
    return load_node_config(path)


def test_first_start_moves_the_permission_to_bootstrap_once(deployment, monkeypatch):
    config = set_data_directory(deployment, monkeypatch)
    deployment.restart_node("node0")
    assert (config.data_directory / BOOTSTRAP_FILE_NAME).exists()

    shutil.rmtree(config.data_directory)
    deployment.restart_node("node0")

    assert not (config.data_directory / BOOTSTRAP_FILE_NAME).exists()


def read_files(directory):
    return {x.relative_to(directory): x.read_bytes() for x in directory.rglob("*") if x.is_file()}


@pytest.mark.parametrize("failing_name", ["generation", "seed", BOOTSTRAP_FILE_NAME])
async def test_node_moves_a_restore_to_its_data_directory(deployment, monkeypatch, failing_name):
    config = set_data_directory(deployment, monkeypatch)
    deployment.stage_backup(await deployment.create_backup())
    assert not config.data_directory.exists()
    files = read_files(config.directory / "data")
    (config.data_directory / "blobs").mkdir(parents=True)
    (old_path := config.data_directory / "blobs" / "1-1").touch()
    with pytest.raises(LomaraError, match="holds a restored backup"):
        deployment.restart_node("node0")
    old_path.unlink()
    write_file = staged_data.write_file_atomically

    def write_or_fail(path, *arguments, **options):
        if path.name == failing_name:
            raise OSError("No space left on device")
        write_file(path, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(staged_data, "write_file_atomically", write_or_fail)
        with pytest.raises(OSError, match="No space"):
            deployment.restart_node("node0")
    deployment.restart_node("node0")

    expected = {path: data for path, data in files.items() if path.name != CLUSTER_FILE_NAME}
    assert read_files(config.data_directory) == expected
    assert not read_files(config.directory / "data")


def test_node_keeps_its_key_until_its_certificate_is_revoked(deployment):
    directory, machine = deployment.directory, Credentials(deployment.get_machine("node1"))
    copy = Credentials(directory.create_node_directory("node1"))
    reissue_certificates(directory, [])
    shutil.copy(copy.certificate_path, machine.certificate_path)
    machine.create_client_context()
    assert copy.key_path.read_bytes() == machine.key_path.read_bytes()

    serials = tuple(directory.list_node_serials("node1"))
    cluster = replace(directory.load_config(), revoked_node_serials=serials)
    save_toml(directory.path / CLUSTER_FILE_NAME, cluster)
    directory.create_node_directory("node1")

    assert copy.key_path.read_bytes() != machine.key_path.read_bytes()
    with pytest.raises(LomaraError, match="was removed"):
        reissue_certificates(directory, [machine.directory])


async def test_restore_after_shrinking_keeps_a_revocation_that_three_of_five_saved(
    deployment, monkeypatch
):
    for _ in range(2):
        await deployment.add_node()
    backup_directory = await deployment.create_backup()
    write_record, failing_names = access_recorder.AccessRecorder._write_record, ["node1", "node2"]

    async def write_unless_full(recorder, record):
        if recorder._node.name in failing_names:
            raise LomaraError("unavailable", "the disk is full")
        await write_record(recorder, record)

    await deployment.synchronize_nodes()
    monkeypatch.setattr(access_recorder.AccessRecorder, "_write_record", write_unless_full)
    await deployment.execute(SetRevoked("user", "maya", True))
    for name in ("node4", "node3"):
        with pytest.raises(LomaraError, match="the disk is full"):  # After node0 has saved.
            await deployment.remove_node(name)

    with pytest.raises(LomaraError, match=r"missing or outdated for node0\."):
        await deployment.restore_backup(backup_directory, failing_names)
    failing_names.clear()
    await deployment.restore_backup(backup_directory)
    assert "maya" in deployment.state.revoked["user"]


async def test_restore_keeps_the_rules_of_a_later_history_with_lower_epochs(deployment):
    """7.268: an earlier release gave each restore of one backup the same epochs."""
    deployment.state.epoch = 1_000_005
    backup = await deployment.create_backup()
    deployment.state.epoch = 1_000_002
    deployment.controller.apply(SetWallTime(deployment.state.wall_time + 100))
    await deployment.synchronize_nodes()
    await deployment.execute(SetRevoked("user", "maya", True))
    await deployment.change_site("north", is_paused=True)

    for _ in range(2):
        await deployment.restore_backup(backup)
        assert deployment.state.revoked["user"] == ["maya"]
        assert deployment.state.site_rules["north"].is_paused


async def create_earlier_release_backup(deployment):
    """Its audit entry has neither the cluster's ID nor the cluster time."""
    change = SimpleNamespace(target="", detail="")
    with mock.patch("support.restores.create_snapshot", return_value=change):
        return await deployment.create_backup()


@pytest.mark.parametrize("step_seconds", [-3600, 3600])
@pytest.mark.parametrize("create_backup", [Deployment.create_backup, create_earlier_release_backup])
async def test_clock_step_does_not_hide_a_history_with_lower_epochs(
    deployment, create_backup, step_seconds
):
    deployment.state.epoch = 1_000_005
    await set_token(deployment, "deleted", 1e12)
    backup = await create_backup(deployment)
    deployment.state.epoch = 1_000_002
    deployment.controller.apply(SetWallTime(deployment.state.wall_time + step_seconds))
    await deployment.synchronize_nodes()
    await deployment.execute(SetRevoked("user", "maya", True))
    await deployment.change_site("north", is_paused=True)
    await set_token(deployment, "deleted", 0)

    for _ in range(2):
        await deployment.restore_backup(backup)
        assert deployment.state.revoked["user"] == ["maya"]
        assert deployment.state.site_rules["north"].is_paused
        assert not deployment.state.enrolment_tokens


@pytest.mark.parametrize("epoch", [1, 1_000_002])
async def test_record_from_before_a_backup_and_a_clock_step_restores_no_token(deployment, epoch):
    """During a rolling upgrade, the backup can be an earlier release's and the records not."""
    deployment.state.epoch = epoch
    wall_time = deployment.state.wall_time
    await deployment.execute(SetWallTime(wall_time + 3600))
    await set_token(deployment, "deleted", 1e12)
    deployment.copy_records(deployment.names)
    await deployment.execute(SetWallTime(wall_time))
    await set_token(deployment, "deleted", 0)

    await deployment.restore_backup(await create_earlier_release_backup(deployment), [])

    assert not deployment.state.enrolment_tokens


async def test_restore_after_a_downgrade_is_refused_or_keeps_revocations(deployment):
    backup = await create_earlier_release_backup(deployment)
    await deployment.restore_backup(backup)
    deployment.state.epoch = 1_000_002  # An earlier release has restored the backup again.
    await deployment.synchronize_nodes()
    await deployment.execute(SetRevoked("user", "maya", True))

    with pytest.raises(LomaraError, match="missing or outdated"):
        await deployment.restore_backup(backup)
    await deployment.restore_backup(backup, accept_lost_revocations=True)

    assert deployment.state.revoked["user"] == ["maya"]


async def test_diverged_records_with_an_earlier_cluster_time_are_refused(deployment):
    deployment.state.epoch, deployment.state.time = 1_000_005, 1000.0
    backup = await deployment.create_backup()
    deployment.state.epoch, deployment.state.time = 1_000_002, 10.0
    await deployment.synchronize_nodes()
    await deployment.execute(SetRevoked("user", "maya", True))

    with pytest.raises(LomaraError, match="missing or outdated"):
        await deployment.restore_backup(backup)


@pytest.mark.parametrize(
    "is_file_deleted",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="7.325"))],
)
async def test_restore_accepts_current_records_after_a_downgrade(deployment, is_file_deleted):
    await deployment.restore_backup(await deployment.create_backup())
    # The restore of an earlier release continues from the backup's epoch, which is lower.
    deployment.controller.start_epoch(get_first_epoch(1, 1), "node0")
    await deployment.synchronize_nodes()
    backup = await deployment.create_backup()
    await deployment.execute(SetRevoked("user", "maya", True))
    if is_file_deleted:
        (deployment.directory.authority_directory / "last-restore.json").unlink()

    await deployment.restore_backup(backup)

    assert deployment.state.revoked["user"] == ["maya"]


async def test_records_of_an_unmerged_history_before_the_last_restore_are_refused(deployment):
    """The previous test's histories in reverse order, with the nodes' clock 1 h ahead (7.325)."""
    await deployment.execute(SetWallTime(deployment.state.wall_time + 3600))
    first_backup = await deployment.create_backup()
    deployment.copy_records(deployment.names)
    deployment.controller.start_epoch(get_first_epoch(1, 1), "node0")
    await deployment.synchronize_nodes()
    backup = await deployment.create_backup()
    paths = {name: deployment.get_machine(name) / "access.json" for name in deployment.names}
    outdated_records = {name: path.read_bytes() for name, path in paths.items()}
    await deployment.restore_backup(first_backup, [])
    await deployment.execute(SetRevoked("user", "maya", True))
    for name, content in outdated_records.items():
        (deployment.directory.get_node_directory(name) / "access.json").write_bytes(content)

    with pytest.raises(LomaraError, match="missing or outdated"):
        await deployment.restore_backup(backup, [])
    await deployment.restore_backup(backup)

    assert deployment.state.revoked["user"] == ["maya"]

"""What `lomara trainer-log` prints when two tenants' leases run one installed trainer."""

import pytest
from support.scripted_trainers import install_trainer, set_model
from support.scripted_worker import wait_until
from support.sites import run_site

from lomara.agent.site.failures import load_failures
from lomara.cli.failures import print_trainer_log
from lomara.protocol.tasks import Member

__all__ = ["set_model"]

SOURCE = """
def train(model, context):
    print("output of", context.task, flush=True)
    Path(context.task).touch()
    while context.task == "verbose" or not Path("verbose").exists():
        time.sleep(0.01)
    os._exit(9)
"""


@pytest.mark.slow
async def test_log_of_a_failed_lease_omits_a_concurrent_lease(worker, tmp_path, capsys):
    path = install_trainer(tmp_path, SOURCE)
    async with run_site(worker, path):
        await worker.send_grant("box:1", members=[Member("crashing")], tenants=["radiology"])
        await wait_until((tmp_path / "code/crashing").exists)
        await worker.send_grant("box:2", members=[Member("verbose")], tenants=["cardiology"])
        await wait_until(lambda: load_failures(tmp_path / "lomara-agent/trainer-logs"))

    print_trainer_log(path, task="crashing")

    lines = capsys.readouterr().out.splitlines()
    assert [line for line in lines if line.startswith("output of")] == ["output of crashing"]

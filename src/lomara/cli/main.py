"""The `lomara` command.

Command modules import their heavy dependencies inside each function, so that start-up is quick
and a box needs none of the server's packages.
"""

import io
import os
import sys
from typing import Annotated

import typer

from lomara.cli import (
    access,
    agent,
    backup,
    bench_faults,
    bench_grouping,
    bench_ingest,
    bench_workload,
    bundle,
    cells,
    certificate,
    cluster,
    dashboard,
    failures,
    family,
    fleet,
    gateway,
    init,
    model,
    nodes,
    quota,
    simulate,
    site,
    statistics,
    status,
    task,
    trial,
    usage,
    verify,
    weight,
)
from lomara.cli.options import expand_path_arguments
from lomara.cli.output import escape_controls
from lomara.protocol.errors import LomaraError
from lomara.runtime.version import get_version

_SERVER_MODULES = frozenset(
    {"google_crc32c", "highspy", "opendp", "prometheus_client", "psutil", "rattler", "scipy"}
)

app = typer.Typer(no_args_is_help=True, pretty_exceptions_enable=False)
bench_app = typer.Typer(no_args_is_help=True, help="Run a benchmark on this machine.")

app.command("demo")(bench_workload.run_demo)
app.command("try", cls=trial.TrialCommand)(trial.try_task)
app.command("init")(init.initialize_cluster)
app.command("node")(nodes.run_node)
app.command("up")(nodes.start_cluster)
app.command("down")(nodes.stop_cluster)
app.command("backup")(backup.create_backup)
app.command("restore")(backup.restore_backup)
app.command("agent")(agent.start_agent)
app.command("failures")(failures.list_failures)
app.command("trainer-log")(failures.print_trainer_log)
app.command("gateway")(gateway.start_gateway)
app.command("fleet")(fleet.run_fleet)
app.command("simulate")(simulate.simulate_workload)
app.command("verify")(verify.verify_history)
app.command("status")(status.show_status)
app.command("sites")(status.list_sites)
app.command("datasets")(statistics.list_datasets)
app.command("tenants")(usage.list_tenants)
app.command("usage")(usage.show_usage)
app.command("gateways")(gateway.list_gateways)
app.command("dashboard")(dashboard.run_dashboard)
app.command("audit")(access.show_audit_log)
app.add_typer(backup.app, name="backups")
app.add_typer(quota.app, name="quota")
app.add_typer(task.app, name="task")
app.add_typer(model.app, name="model")
app.add_typer(bundle.app, name="bundle")
app.add_typer(site.app, name="site")
app.add_typer(family.app, name="family")
app.add_typer(weight.app, name="weight")
app.add_typer(access.token_app, name="token")
app.add_typer(access.user_app, name="user")
app.add_typer(access.revocation_app, name="revocation")
app.add_typer(certificate.app, name="certificate")
app.add_typer(cluster.app, name="cluster")
app.add_typer(cells.app, name="cell")
bench_app.command("ingest")(bench_ingest.run_ingest_benchmark)
bench_app.command("grouping")(bench_grouping.run_grouping)
bench_app.command("workload")(bench_workload.run_bench_workload)
bench_app.command("drive")(bench_workload.drive_workload)
bench_app.command("faults")(bench_faults.run_fault_campaign)
app.add_typer(bench_app, name="bench")
expand_path_arguments(app)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"lomara {get_version()}")
        raise typer.Exit


@app.callback()
def handle_global_options(
    version: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the version."
        ),
    ] = False,
) -> None:
    """Train many federated models at once on one shared fleet."""


def main() -> None:
    # Parallelism comes from processes. OpenBLAS would spin a thread per core in each of them.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="lomara")
    except (LomaraError, OSError) as error:
        sys.exit("error: " + "\n".join(map(escape_controls, str(error).splitlines())))
    except ModuleNotFoundError as error:
        if error.name == "boto3":
            sys.exit("error: an S3 store needs boto3; run `pip install '.[server,s3]'` in a clone")
        if error.name not in _SERVER_MODULES:
            raise
        sys.exit(
            f"error: this command needs {error.name}; run `pip install '.[server]'` in a clone"
        )

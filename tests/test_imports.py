"""The direction of imports, and what each kind of installation needs."""

import ast
import os
import re
import subprocess
import sys
import tomllib
from importlib import metadata, util
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src" / "lomara"

# A layer imports only the layers before it.
LAYERS = (
    "protocol",
    "runtime",
    "security",
    "config",
    "metrics",
    "transport",
    "core",
    "aggregation",
    "grouping",
    "scheduling",
    "migration",
    "leadership",
    "storage",
    "consensus",
    "client",
    "trainer",
    "agent",
    "nvflare",
    "aggregator",
    "gateway",
    "coordinator",
    "trial",
    "deployment",
    "verification",
    "simulation",
    "cli",
    "__main__",
    "testing",
)
DETERMINISTIC_LAYERS = (
    "protocol",
    "core",
    "aggregation",
    "grouping",
    "scheduling",
    "migration",
    "leadership",
)
IO_MODULES = {"aiohttp", "asyncio", "datetime", "os", "socket", "subprocess", "tempfile", "time"}

IMPORT_BOX_MODULES = """
import importlib, pkgutil, sys
for name in sys.argv[1:]:
    sys.modules[name] = None
import lomara.agent, lomara.cli.main, lomara.client.models, lomara.trainer
for module in pkgutil.walk_packages(lomara.agent.__path__, "lomara.agent."):
    if not module.name.endswith((".flower", ".flower_mods")):
        importlib.import_module(module.name)
"""


def get_layer(module: str) -> str:
    return module.split(".")[1] if module.startswith("lomara.") else module


def list_imports(directory: Path = PACKAGE) -> set[tuple[str, str]]:
    """Return (importing module, imported name) for every import, also inside functions."""
    imports = set()
    for path in set(directory.rglob("*.py")) - {PACKAGE / "__init__.py"}:
        module = ".".join(path.relative_to(directory.parent).with_suffix("").parts)
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imports |= {(module, alias.name) for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                imports |= {(module, f"{node.module}.{alias.name}") for alias in node.names}
    return imports


def find_modules(*groups: str) -> set[str]:
    """Return the top-level modules of the dependency groups: "base", or an extra."""
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    requirements = project["optional-dependencies"] | {"base": project["dependencies"]}
    names = {re.match(r"[\w-]+", text)[0] for group in groups for text in requirements[group]}
    return names | {
        module
        for module, distributions in metadata.packages_distributions().items()
        if names & {name.lower().replace("_", "-") for name in distributions}
    }


def test_imports_point_toward_lower_layers() -> None:
    violations = [
        (module, name)
        for module, name in list_imports()
        if name.startswith("lomara.")
        and LAYERS.index(get_layer(name)) > LAYERS.index(get_layer(module))
    ]

    assert violations == []


def test_deterministic_layers_import_no_clock_and_no_io() -> None:
    violations = [
        (module, name)
        for module, name in list_imports()
        if get_layer(module) in DETERMINISTIC_LAYERS and name.partition(".")[0] in IO_MODULES
    ]

    assert violations == []


def test_verification_shares_no_code_with_the_scheduler() -> None:
    layers = {
        get_layer(name) for module, name in list_imports() if get_layer(module) == "verification"
    }

    assert not layers & {"scheduling", "leadership"}


def test_frozen_replay_imports_no_live_code() -> None:
    prefix = "lomara.migration.frozen."
    names = {name for module, name in list_imports() if module.startswith(prefix)}

    assert [x for x in names if x.startswith("lomara.") and not x.startswith(prefix)] == []


def test_client_commands_start_without_asyncio_or_numpy() -> None:
    script = "import sys, lomara.cli.main, lomara.client; print(*sys.modules)"

    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()

    assert not {"asyncio", "numpy"} & set(modules)


def test_servers_start_without_importing_the_migration() -> None:
    script = "import sys, lomara.coordinator.server, lomara.deployment.backup; print(*sys.modules)"

    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()

    assert "lomara.migration" not in modules


def test_every_imported_package_is_declared() -> None:
    declared = find_modules(
        "base", "server", "s3", "torch", "flower", "tensorboard", "mlflow", "nvflare"
    )
    declared |= {"lomara", "botocore"}  # boto3 pins botocore, and raises its exceptions.

    imported = {name.partition(".")[0] for _, name in list_imports()}

    assert imported - declared - sys.stdlib_module_names == set()


def test_box_and_cli_import_without_any_extra() -> None:
    blocked = find_modules("server", "torch", "flower", "dev")

    subprocess.run([sys.executable, "-c", IMPORT_BOX_MODULES, *blocked], check=True)


@pytest.mark.skipif(not util.find_spec("torch"), reason="some benchmarks need PyTorch")
def test_every_benchmark_imports_without_the_tests() -> None:
    names = sorted(path.stem for path in (ROOT / "benchmarks").glob("*.py"))

    subprocess.run(
        [sys.executable, "-c", f"import {', '.join(names)}"],
        env=os.environ | {"PYTHONPATH": str(ROOT / "benchmarks")},
        check=True,
    )


def test_no_benchmark_or_experiment_imports_from_the_tests() -> None:
    test_packages = {"tests"} | {path.name for path in (ROOT / "tests").iterdir() if path.is_dir()}
    violations = [
        (module, name)
        for directory in (ROOT / "benchmarks", ROOT / "experiments")
        for module, name in list_imports(directory)
        if (package := name.partition(".")[0]) in test_packages
        and not (ROOT / module.replace(".", "/")).with_name(f"{package}.py").exists()
    ]

    assert violations == [], "shared fixtures belong in lomara.testing"


def test_only_the_clock_computes_with_time_scale() -> None:
    paths = [
        path.relative_to(PACKAGE).as_posix()
        for path in PACKAGE.rglob("*.py")
        if re.search(r"[*/]=? [\w.]*time_scale|time_scale [*/]", path.read_text())
    ]

    # The simulators and their commands choose the scale, and size their runs by it.
    exempt_prefixes = ("simulation/", "cli/", "migration/frozen/")
    assert [x for x in paths if not x.startswith(exempt_prefixes)] == ["protocol/clock.py"]


def test_no_test_imports_another() -> None:
    """The scripts beside a release's stored data run in that release's checkout."""
    paths = [
        path.relative_to(ROOT).as_posix()
        for path in (ROOT / "tests").rglob("*.py")
        if not path.parent.name.startswith("release-")
        and re.search(r"^\s*from \w+\.test_\w+ import", path.read_text(), re.MULTILINE)
    ]

    assert paths == [], "shared helpers belong in tests/support"

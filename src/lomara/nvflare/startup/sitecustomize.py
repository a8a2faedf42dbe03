"""Python imports this in each interpreter that an NVFlare script starts, through PYTHONPATH."""

import contextlib
import importlib
import os
import sys


def _import_shadowed_module() -> None:
    """The installation may have a sitecustomize of its own."""
    sys.path.remove(os.path.dirname(__file__))
    module = sys.modules.pop(__name__)
    with contextlib.suppress(ModuleNotFoundError):
        importlib.import_module(__name__)
    sys.modules.setdefault(__name__, module)


if __name__ == "sitecustomize":
    _import_shadowed_module()
    # Any other interpreter may lack this package. The variables are those of offer_replicas.
    if sys.argv[0] == os.environ.get("LOMARA_NVFLARE_SCRIPT"):
        sys.path[:] = os.environ["LOMARA_NVFLARE_PATH"].split(os.pathsep)
        from lomara.nvflare.script_process import install_replica_api

        install_replica_api()

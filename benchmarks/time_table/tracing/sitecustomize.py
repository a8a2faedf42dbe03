"""Python imports this at start-up if its directory is on PYTHONPATH. See ../__main__.py."""

import os
import sys

if directory := os.environ.get("TRACE_DIRECTORY"):
    from trace_hooks import install_hooks

    install_hooks(sys.orig_argv, directory)

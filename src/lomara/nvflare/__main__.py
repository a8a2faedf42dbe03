"""A script's process: `python -m lomara.nvflare DESCRIPTOR`."""

import sys

from lomara.nvflare.script_process import serve_request

if __name__ == "__main__":
    serve_request(int(sys.argv[1]))

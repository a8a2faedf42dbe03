"""`python -m lomara`."""

from lomara.cli.main import main

main()

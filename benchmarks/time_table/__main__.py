"""Show where the time of a workload goes. journal/where-the-time-goes*.md have the results.

Run the workload as in docs/workloads.md, "On several machines". Give each machine its own output
directory RUN/MACHINE, and on each, with `python benchmarks/time_table COMMAND`:

1. While it is idle, run `hardware RUN/MACHINE`. For a central machine add `--host` for some
   others, which run `serve`.
2. Start `sample RUN/MACHINE`. For a coordinator's machine add `--host` for the other ones.
3. Start Lomara's programs with PYTHONPATH=benchmarks/time_table/tracing and
   TRACE_DIRECTORY=RUN/MACHINE. For a large fleet, set TRACE_SAMPLE_INTERVAL=N to trace one in N of
   the boxes and of the servers' requests and orders.
4. After the run, with the same variable, run `extract RUN/MACHINE HISTORY...`.

Then collect the directories, and run `table RUN --start-time START --period FROM TO`. All times
are real seconds.
"""

import argparse
import json
from pathlib import Path

from hardware import measure_hardware, serve_link_tests
from histories import extract_events
from sampling import record_samples
from tables import print_tables


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    serve, hardware, sample, extract, table = map(
        commands.add_parser, ("serve", "hardware", "sample", "extract", "table")
    )
    for command in (serve, hardware, sample):
        command.add_argument("--port", type=int, default=7390)
    for command in (hardware, sample, extract, table):
        command.add_argument("directory", type=Path)
    for command in (hardware, sample):
        command.add_argument("--host", action="append", default=[])
        command.add_argument("--disk-directory", type=Path, default=Path())
    sample.add_argument("--interface", required=True, help="the one that reaches other machines")
    extract.add_argument("history_paths", type=Path, nargs="+", metavar="HISTORY")
    extract.add_argument("--time-scale", type=float, default=1.0, help="as for `lomara fleet`")
    table.add_argument("--start-time", type=float, required=True, help="as for `lomara fleet`")
    table.add_argument("--site-round-trip-ms", type=float, default=0.0, help="to the centre")
    table.add_argument(
        "--period",
        nargs=2,
        type=float,
        action="append",
        required=True,
        metavar=("FROM", "TO"),
        help="seconds after --start-time; each period gets its own tables",
    )
    arguments = parser.parse_args()
    match arguments.command:
        case "serve":
            serve_link_tests(arguments.port)
        case "hardware":
            result = measure_hardware(arguments.disk_directory, arguments.host, arguments.port)
            (arguments.directory / "hardware.json").write_text(json.dumps(result))
        case "sample":
            record_samples(
                arguments.directory / "machine.samples",
                arguments.interface,
                arguments.disk_directory,
                arguments.host,
                arguments.port,
            )
        case "extract":
            output_path = arguments.directory / "machine.events"
            extract_events(arguments.history_paths, output_path, arguments.time_scale)
        case "table":
            print_tables(
                arguments.directory,
                arguments.start_time,
                arguments.period,
                arguments.site_round_trip_ms / 1000,
            )


if __name__ == "__main__":
    main()

"""Every command can be built and described, with whichever release of Typer is installed."""

import typer.main
from typer.testing import CliRunner

from lomara.cli.main import app


def iterate_commands(command, words=()):
    yield words
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from iterate_commands(subcommand, (*words, name))


def test_every_command_has_help():
    commands = list(iterate_commands(typer.main.get_command(app)))

    failures = [x for x in commands if CliRunner().invoke(app, [*x, "--help"]).exit_code]

    assert ("certificate", "rotate", "start") in commands
    assert failures == []

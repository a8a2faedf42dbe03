"""Every command can be built and described, with whichever release of Typer is installed."""

import typer.main

from lomara.cli.main import app


def iterate_commands(command, words=()):
    yield words
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from iterate_commands(subcommand, (*words, name))


def test_every_command_has_help(capsys):
    root = typer.main.get_command(app)
    commands = list(iterate_commands(root))

    failures = [x for x in commands if root.main([*x, "--help"], standalone_mode=False)]

    assert capsys.readouterr().out.count("Usage:") == len(commands) > 50
    assert failures == []

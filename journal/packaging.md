# Packaging and configuration files

## Flower's version ranges

Flower 1.42 requires `cryptography<51`, `typer<0.21` and `rich<15`; the newest releases were 51.0,
0.37 and 15.0. A site that runs a Flower client needs both projects in one environment. The options
were a second environment for the Flower tests, or lower bounds that Flower admits. The lower bounds
won: `constraints.txt` is resolved with Flower included, so CI tests the combination that such a site
gets. An installation without constraints gets the newest releases, and CI first did not test those.
[One fault](first-use.md#the-manual-on-separate-hosts) was visible only there. Then a second made every command of
such an installation fail at its import, while CI passed: the check of local paths subclassed `typer.models.TyperPath`,
which Typer 0.37 lacks. It now wraps the commands' functions, and `make test-newest-packages` runs the command line's
tests from a wheel without constraints. The price is that an error shows `s3://x` as pathlib's `s3:/x`.

Typer 0.20 without a markup mode prints `\[required]` in help texts, so help uses its default mode.

## Errors in configuration files

The first version passed on msgspec's messages. "Invalid enum value 'zip'" and "Object contains
unknown field" name no expected value, and a path through a table prints `[...]` instead of the key,
which hides the trainer or dataset in a policy file. `protocol/validation.py` therefore walks the
annotations after a failure, finds the innermost value that fails, and describes its type. Valid
files never reach it.

86 generated variants of a task, a policy and a workload file (byte-order mark, line endings, quoted
numbers, pasted Markdown fences, other alphabets) gave no misread. Each rejection named a key or a
line. Printing a non-ASCII workload name failed in an ASCII locale, so the CLI now escapes what its
output cannot encode.

A `TaskSpec` built in Python is validated too: its constructor checks nothing, and JSON encodes NaN
as null, which would silently have selected the default of an optional key.

## The SDK is synchronous

Researchers call it from scripts and notebooks, where an event loop is absent or already running. It
uses urllib3 for pooling and proxies. `watch_task` polls every 0.25 s instead of streaming, so it
needs no resumption logic after a failover.

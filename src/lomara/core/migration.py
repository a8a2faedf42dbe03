"""The passage of a state from the rules of one log format to those of a later one."""

from lomara.core.context import Context


def upgrade_state(context: Context, format_version: int) -> None:
    """Apply the following commands by the rules of format_version.

    Every replica calls this before the same command. The version falls only in an empty state,
    before the first batch of a log that an earlier release began.
    """
    context.state.format_version = format_version

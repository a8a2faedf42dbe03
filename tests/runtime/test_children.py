import subprocess

from lomara.runtime.children import start_child


def test_child_runs_with_the_requested_timer_slack() -> None:
    arguments = ["cat", "/proc/self/timerslack_ns"]

    with start_child(arguments, timer_slack_seconds=0.002, stdout=subprocess.PIPE) as child:
        assert child.communicate()[0] == b"2000000\n"

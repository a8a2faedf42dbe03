"""Measures work in executed lines of Python, which no machine's speed changes."""

import sys


def count_lines(function):
    line_count, previous_tracer = 0, sys.gettrace()

    def trace_event(frame, event, argument):
        nonlocal line_count
        line_count += event == "line"
        return trace_event

    sys.settrace(trace_event)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
    return line_count

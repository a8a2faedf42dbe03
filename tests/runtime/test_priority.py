"""A process raises its priority where it may, and otherwise runs as it is."""

import os

import pytest

from lomara.runtime.process import raise_priority


@pytest.mark.parametrize(("current", "expected"), [(0, -10), (-15, -15)])
def test_priority_never_falls(monkeypatch, current, expected):
    values = []
    monkeypatch.setattr(os, "getpriority", lambda *_: current)
    monkeypatch.setattr(os, "setpriority", lambda *arguments: values.append(arguments[-1]))

    raise_priority(-10)

    assert values == [expected]


def test_refusal_leaves_the_priority_unchanged(monkeypatch):
    def refuse_priority(*_):
        raise PermissionError

    niceness = os.nice(0)
    monkeypatch.setattr(os, "setpriority", refuse_priority)

    raise_priority(-10)

    assert os.nice(0) == niceness

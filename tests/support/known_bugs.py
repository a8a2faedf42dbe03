"""Marks for the cases that show an open bug."""

import pytest


def expect_failure(value, reason):
    return pytest.param(
        value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    )

"""KEY=VALUE arguments as people type them."""

import pytest

from lomara.cli.assignments import parse_assignments
from lomara.protocol.errors import LomaraError


def test_values_have_their_toml_types():
    assignments = ["config.rate = 1e-3", "config.a.b=[1, 2]", "optimizer.name=fedadam"]
    assignments += ["config.on=true", 'config.note="x = 1"', "bundle=12e3"]

    assert parse_assignments(assignments, ["config.old", "max_leases"]) == {
        "config": {"rate": 0.001, "a.b": [1, 2], "on": True, "note": "x = 1", "old": None},
        "optimizer": {"name": "fedadam"},
        "bundle": "12e3",
        "max_leases": None,
    }


@pytest.mark.parametrize("text", ["0,01", ".5", "True", "None", "", "1\nother = 2", "2026-01-01"])
def test_ambiguous_value_is_refused(text):
    with pytest.raises(LomaraError, match=r"key `config\.x`"):
        parse_assignments([f"config.x={text}"], [])


def test_quotes_are_no_part_of_a_key():
    patch = parse_assignments(['config."a.b"=2'], ["config.'c d'"])

    assert patch == {"config": {"a.b": 2, "c d": None}}


@pytest.mark.parametrize("key", ['config."a"."b"', "config.'a'.b", 'config.a."b"', 'config."a'])
def test_key_with_quotes_must_be_one_key(key):
    with pytest.raises(LomaraError, match="expected one key"):
        parse_assignments([f"{key}=2"], [])


def test_repeated_key_is_refused():
    with pytest.raises(LomaraError, match="given twice"):
        parse_assignments(["config.x=1"], ["config"])

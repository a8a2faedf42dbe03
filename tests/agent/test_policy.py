import pytest
from support.policies import write_policy

from lomara.agent.site.policy import load_policy
from lomara.protocol.errors import LomaraError


def test_policy_with_bom_and_crlf_declares_its_capacity(tmp_path):
    path = write_policy(tmp_path, tenants=["radiology"])
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))

    policy = load_policy(path)

    capacity = policy.get_capacity()
    assert (capacity.tenants, capacity.datasets) == (("radiology",), ("data",))
    assert policy.datasets["data"].path == str(tmp_path / "samples.txt")


@pytest.mark.parametrize(
    ("keys", "expected_text"),
    [
        ({"tenants": "radiology"}, "`tenants`: expected 'all' or an array"),
        ({"tenant": []}, "unknown key `tenant`"),
        ({"capacity": {"slot_count": 0}}, "`capacity.slot_count`: expected an integer"),
        ({"datasets": {"xray": {"path": "~no-such-user/xray"}}}, "datasets.xray.path"),
        ({"state_directory": "$UNSET_VARIABLE/state"}, "$UNSET_VARIABLE, which names no"),
        ({"tenants": ["all"]}, 'write tenants = "all"'),
        ({"tenants": ["radiology", "All"]}, 'write tenants = "all"'),
        ({"scalars": ["all"]}, "no wildcard"),
        ({"datasets": {"xray": {"options": {"scalars": []}}}}, "above the first table"),
        ({"datasets": {"xray": {"options": {"require_gateway": True}}}}, "above the first table"),
        ({"bundles": {"proxy": "http://proxy:3128"}}, "`proxy` is a top-level key"),
        ({"trainers": {}}, "trainers"),
        ({"trainers": {"cnn": {"entry": "a b"}}}, "`trainers.cnn.entry`: expected `module` or"),
        ({"proxy": "socks5://proxy:3128"}, "`proxy`: expected http://"),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, keys, expected_text):
    path = write_policy(tmp_path, **keys)

    with pytest.raises(LomaraError) as error:
        load_policy(path)

    assert str(path) in error.value.message
    assert expected_text in error.value.message


@pytest.mark.parametrize("prefix", ["~", "$HOME", "${HOME}"])
def test_paths_start_at_the_home_directory(tmp_path, monkeypatch, prefix):
    monkeypatch.setenv("HOME", "/home/lomara")
    path = write_policy(
        tmp_path,
        state_directory=f"{prefix}/state",
        datasets={"data": {"path": f"{prefix}/data"}},
        trainers={"cnn": {"entry": "cnn", "directory": prefix, "python": f"{prefix}/python"}},
    )

    policy = load_policy(path)

    assert policy.state_directory == "/home/lomara/state"
    assert policy.datasets["data"].path == "/home/lomara/data"
    trainer = policy.trainers["cnn"]
    assert (trainer.directory, trainer.python) == ("/home/lomara", "/home/lomara/python")


def test_state_that_is_stored_under_a_literal_tilde_is_found(tmp_path):
    (tmp_path / "~/state").mkdir(parents=True)

    policy = load_policy(write_policy(tmp_path, state_directory="~/state"))

    assert policy.state_directory == str(tmp_path / "~/state")


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        ("# a\ntenants = \u201call\u201d".encode(), "line 2 has U+201C LEFT DOUBLE QUOTATION MARK"),
        ('tenants = "all\u201d\n'.encode(), "replace curly quotes"),
        ('tenants\u00a0= "all"'.encode(), "U+00A0 NO-BREAK SPACE"),
        ('\u200btenants = "all"'.encode(), "U+200B ZERO WIDTH SPACE"),
        ('tenants = "all"'.encode("utf-16"), "not as UTF-16"),
        ('tenants = "all"'.encode("utf-16-le"), "not as UTF-16"),
        ("\n# Z\u00fcrich".encode("cp1252"), "line 2 is not UTF-8"),
        (b'state_directory = "C:\\data"', "single quotes"),
        (b"tenants = all", '"quoted text"'),
    ],
)
def test_syntax_error_names_its_cause(tmp_path, content, expected_text):
    path = tmp_path / "policy.toml"
    path.write_bytes(content)

    with pytest.raises(LomaraError) as error:
        load_policy(path)

    assert expected_text in error.value.message

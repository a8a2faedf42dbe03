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
        ({"datasets": {"xray": {"path": "missing"}}}, "datasets.xray.path"),
        ({"trainers": {}}, "trainers"),
        ({"trainers": {"cnn": {"entry": "a b"}}}, "`trainers.cnn.entry`: expected `module` or"),
        ({"proxy": "proxy:3128"}, "`proxy`: expected http://host:port"),
    ],
)
def test_error_names_the_file_and_the_key(tmp_path, keys, expected_text):
    path = write_policy(tmp_path, **keys)

    with pytest.raises(LomaraError) as error:
        load_policy(path)

    assert str(path) in error.value.message
    assert expected_text in error.value.message

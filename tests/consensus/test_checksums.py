"""The checksum of a value in etcd."""

import pytest

from lomara.consensus.checksums import LogCorrupt, add_checksum, extract_payload, has_valid_checksum
from lomara.consensus.keys import CLUSTER_KEY
from lomara.consensus.messages import KeyValue


@pytest.mark.parametrize("payload", [b"", b"7", bytes(range(40))])
def test_every_flip_of_a_key_or_a_value_is_detected(payload):
    record = CLUSTER_KEY + add_checksum(CLUSTER_KEY, payload)
    key_length = len(CLUSTER_KEY)
    assert extract_payload(KeyValue(CLUSTER_KEY, record[key_length:])) == payload

    for bit_index in range(8 * len(record)):
        changed = (int.from_bytes(record) ^ (1 << bit_index)).to_bytes(len(record))
        stored = KeyValue(changed[:key_length], changed[key_length:])
        assert not has_valid_checksum(stored)
        with pytest.raises(LogCorrupt):
            extract_payload(stored)


@pytest.mark.parametrize("value", [b"", b"7", b'{"node":"node1","retired_ids":[]}'])
def test_value_of_an_earlier_release_is_read_as_it_is(value):
    stored = KeyValue(CLUSTER_KEY, value)

    assert (extract_payload(stored), has_valid_checksum(stored)) == (value, False)

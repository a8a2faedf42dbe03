"""A worker signs a gateway's sum and the leader verifies it. They may be of different releases."""

from msgspec.structs import replace

from lomara.aggregator.tickets import TicketSigner
from lomara.protocol import link
from lomara.protocol.values import Blob

SIGNER = TicketSigner(b"secret")
RELEASE_0_5_0_SIGNATURE = "e3ae67068b5d16c3c4087d3dc7b55410f8332a3adbd1f13af1b394d9966c23d3"


def create_report(member):
    updates = [
        link.Update("a:1", 5, 5.0, 1.5, {"x": {"loss": 1.0}}, [[0.5]], {"x": member}, 2.0),
        link.Update("b:1", 7, 7.0, 0.5, {}),
    ]
    blob = Blob("0-sum", "digest", 100, ["node0", "node1"])
    return link.SumStored(blob, updates, link.SumOrigin("0-model", ("1", "2")))


def test_signature_of_a_merged_sum_equals_that_of_release_0_5_0():
    signature = SIGNER.sign_sum(create_report(link.MemberWeight(3, 3.0)))

    assert signature.hex() == RELEASE_0_5_0_SIGNATURE


def test_signature_covers_every_field_of_a_member():
    member = link.MemberWeight(3, 3.0)
    members = [member, *(replace(member, **{name: 2}) for name in member.__struct_fields__)]

    assert len({SIGNER.sign_sum(create_report(item)) for item in members}) == len(members)

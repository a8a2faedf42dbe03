"""Every lease that a gateway's report names must be of its own site."""

import typing

import msgspec
import pytest

from lomara.core.state import ClusterState
from lomara.leadership.gateways import filter_frame
from lomara.protocol import link
from lomara.protocol.box import Evaluation, Extend, Release, Resolve
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import NormExcess
from lomara.protocol.values import Blob

OWN_LEASE = "own:1"
EXCESS = NormExcess(None, 1, 1.0, "max_norm_ratio")


def list_reports(lease):
    evaluation = Evaluation(lease, 1, {})
    messages = Release(lease, "failed"), evaluation, Resolve(lease), Extend(lease, 1.0)
    return [
        *map(link.BoxSent, messages),
        link.UpdateRejected(lease, "invalid", ""),
        link.UpdateRejected(OWN_LEASE, "invalid", "", EXCESS, (OWN_LEASE, lease)),
        link.ReserveMembers("0" * 32, [OWN_LEASE, lease], True),
        link.EvaluationHeld(lease),
        link.SumIncomplete([OWN_LEASE, lease], ()),
        link.EvaluationsPooled("task", 1, [evaluation]),
        link.SumStored(Blob("0-0", "", 1, []), [link.Update(lease, 1, 1.0, 1.0, {})]),
    ]


def filter_report(report, cluster_version=5):
    state = ClusterState(copy_count=2, enrolled_boxes={"own": "south", "other": "north"})
    state.cluster_version = cluster_version
    return filter_frame(state, "south", link.ReportFrame(1, [report], None), lambda _: True)


@pytest.mark.parametrize("index", range(len(list_reports(OWN_LEASE))))
def test_report_on_a_lease_of_another_site_is_forbidden(index):
    assert len(filter_report(list_reports(OWN_LEASE)[index]).reports) == 1
    with pytest.raises(LomaraError, match="is not of site south"):
        filter_report(list_reports("other:1")[index])


def test_every_field_that_names_leases_is_tested():
    fields = {
        (report_type, field.name)
        for report_type in typing.get_args(link.Report)
        for field in msgspec.structs.fields(report_type)
        if "lease" in field.name
    }

    assert fields <= {
        (type(report), name)
        for report in list_reports("other:1")
        for name, value in msgspec.structs.asdict(report).items()
        if "other:1" in str(value)
    }


def test_fractional_evaluation_is_forbidden_until_every_replica_decodes_it():
    evaluation = Evaluation(OWN_LEASE, 0.4, {})
    for report in (link.BoxSent(evaluation), link.EvaluationsPooled("task", 1, [evaluation])):
        assert filter_report(report).reports == [report]
        with pytest.raises(LomaraError, match="a sample count is a float"):
            filter_report(report, cluster_version=4)

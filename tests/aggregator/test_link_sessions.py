"""Which uncommitted reports a worker repeats in a new session."""

import ssl
from unittest import mock

import msgspec

from lomara.aggregator.clock import ResponsiveClock
from lomara.aggregator.link import LeaderLink, LinkSettings
from lomara.protocol.box import Evaluation, Release
from lomara.protocol.clock import REAL_TIME_CLOCK
from lomara.protocol.link import BoxSent, OrderFrame, ReportFrame


async def test_uncommitted_evaluations_are_repeated_in_one_new_session():
    settings = LinkSettings("node", REAL_TIME_CLOCK, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), list)
    link = LeaderLink(settings, ResponsiveClock(), mock.Mock(get_credits=lambda: None))

    def open_link(session):
        """Return the reports of the next new frame."""
        link._adopt_link("leader", OrderFrame(session, 0.0, 0, []))
        return msgspec.msgpack.decode(link._create_frame(), type=ReportFrame).reports

    committed, sent, queued = (BoxSent(Evaluation(f"box:{x}", 1, {})) for x in (1, 2, 3))
    open_link("first")
    for report in (committed, sent, BoxSent(Release("box:2", "evaluated"))):
        link.send_report(report)
        assert open_link("first") == [report]
    link._process_frame(OrderFrame("first", 0.0, 1, []))
    link.send_report(queued)

    assert open_link("second") == [sent, queued]
    assert link.has_uncommitted_reports
    assert open_link("third") == []
    assert not link.has_uncommitted_reports

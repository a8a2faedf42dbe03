from types import SimpleNamespace
from unittest import mock

import pytest

from lomara.aggregator import recent_answers
from lomara.aggregator.ingest import IngestWorker
from lomara.aggregator.recent_answers import RETENTION_SECONDS, RecentAnswers
from lomara.aggregator.uploads import UploadReceiver
from lomara.protocol.box import Receipt, Rejection


def test_answer_is_kept_for_the_retention_after_its_last_record(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    answers = RecentAnswers()

    def record_rejection(lease_id: str, now: float) -> Rejection:
        monkeypatch.setattr(recent_answers, "time", SimpleNamespace(monotonic=lambda: now))
        answers.record_answer(rejection := Rejection(lease_id, "stale", ""))
        return rejection

    record_rejection("box:1", 0.0)
    record_rejection("box:2", 1.0)
    repeated = record_rejection("box:1", 2.0)
    latest = record_rejection("box:3", RETENTION_SECONDS + 1.5)

    found = [answers.find_answer(f"box:{sequence}") for sequence in (1, 2, 3)]
    assert found == [repeated, None, latest]


@pytest.mark.parametrize("is_new_session", [False, True])
def test_receipt_is_repeated_only_within_its_session(is_new_session: bool) -> None:
    """A new session may be in a history that has lost the update."""
    spool = mock.Mock(restore_uploads=dict)
    uploads = UploadReceiver(mock.Mock(), spool, mock.Mock(), mock.Mock())
    uploads._recent_answers.record_answer(Receipt("box:1"))

    IngestWorker.on_link_opened(mock.Mock(_uploads=uploads), is_new_session)

    assert (uploads._recent_answers.find_answer("box:1") is None) == is_new_session

from types import SimpleNamespace

import pytest

from lomara.aggregator import recent_answers
from lomara.aggregator.recent_answers import RETENTION_SECONDS, RecentAnswers
from lomara.protocol.box import Rejection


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

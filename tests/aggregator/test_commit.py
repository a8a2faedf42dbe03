from lomara.aggregator.commit import RETRY_SECONDS, Batch, SumCommitter
from lomara.protocol.box import Receipt, Rejection
from lomara.protocol.link import SumOrigin, SumStored, SumVerdict, Update
from lomara.protocol.values import Blob


def add_updates(committer: SumCommitter[str], leases: str, key: str = "model") -> None:
    for lease in leases:
        committer.add_update(key, Update(lease, 1, 1.0, 1.0, {}), flush_time=10.0)


def take_batches(committer: SumCommitter[str], now: float, is_expected: bool) -> list[Batch[str]]:
    keys = committer.list_keys()
    return [batch for key in keys for batch in committer.take_batches(key, now, not is_expected)]


def list_leases(batches: list[Batch[str]]) -> list[str]:
    return ["".join(update.lease for update in batch.updates) for batch in batches]


def create_blob(blob_id: str) -> Blob:
    return Blob(blob_id, "", 1, ["node0", "node1"])


def test_batch_waits_only_for_an_expected_update_and_only_until_its_flush_time() -> None:
    committer: SumCommitter[str] = SumCommitter()
    add_updates(committer, "ab", "first")
    assert list_leases(take_batches(committer, 0.0, is_expected=False)) == ["ab"]

    add_updates(committer, "cd", "second")
    assert take_batches(committer, 9.9, is_expected=True) == []
    assert list_leases(take_batches(committer, 10.0, is_expected=True)) == ["cd"]


def test_updates_of_different_keys_never_share_a_sum() -> None:
    committer: SumCommitter[str] = SumCommitter()
    add_updates(committer, "a", "first")
    add_updates(committer, "b", "second")
    add_updates(committer, "c", "first")

    assert list_leases(take_batches(committer, 0.0, is_expected=False)) == ["ac", "b"]


def test_raw_replication_stores_each_update_at_once() -> None:
    committer: SumCommitter[str] = SumCommitter(max_batch_size=1)
    add_updates(committer, "abc")

    assert list_leases(take_batches(committer, 0.0, is_expected=True)) == ["a", "b", "c"]


def test_refused_sum_is_rebuilt_from_its_undecided_members() -> None:
    committer: SumCommitter[str] = SumCommitter()
    add_updates(committer, "abcd")
    (batch,) = take_batches(committer, 0.0, is_expected=False)
    report = SumStored(create_blob("1-x"), batch.updates, SumOrigin("0-model", ()))
    committer.record_stored(batch, report)
    assert committer.list_unanswered_reports() == [report]
    assert not committer.withdraw_update("model", "c")

    rejection = Rejection("b", "stale", "")
    verdict = SumVerdict("1-x", ["a"], [rejection])

    assert committer.apply_verdict(verdict, 1.0) == [Receipt("a"), rejection]
    assert committer.apply_verdict(verdict, 1.0) == []
    assert committer.list_unanswered_reports() == []
    assert list_leases(take_batches(committer, 1.0, is_expected=True)) == ["cd"]


def test_failed_batch_is_retried_with_later_updates_and_without_withdrawn_ones() -> None:
    committer: SumCommitter[str] = SumCommitter()
    add_updates(committer, "ab")
    (batch,) = take_batches(committer, 0.0, is_expected=False)
    add_updates(committer, "c")
    assert take_batches(committer, 0.0, is_expected=False) == []

    committer.record_failure(batch, 1.0)
    assert committer.withdraw_update("model", "b")

    assert take_batches(committer, 1.0, is_expected=False) == []
    assert list_leases(take_batches(committer, 1.0 + RETRY_SECONDS, is_expected=True)) == ["ac"]
    assert committer.list_keys() == []


def test_batch_is_due_at_the_earliest_flush_time_of_its_updates() -> None:
    committer: SumCommitter[str] = SumCommitter()
    for lease, key, flush_time in [("a", "first", 4.0), ("b", "first", 3.0), ("c", "second", 9.0)]:
        committer.add_update(key, Update(lease, 1, 1.0, 1.0, {}), flush_time)

    assert committer.get_flush_time("first") == 3.0
    assert take_batches(committer, 2.9, is_expected=True) == []
    assert list_leases(take_batches(committer, 3.0, is_expected=True)) == ["ab"]


def test_batch_that_waits_for_memory_takes_the_later_updates_up_to_its_maximum_size():
    committer = SumCommitter(max_batch_size=4)
    updates = [Update(name, 1, 1.0, 1.0, {}) for name in "abcde"]
    committer.add_update("key", updates[0], 0.0)
    (batch,) = committer.take_batches("key", 0.0)
    for update in updates[1:]:
        committer.add_update("key", update, 100.0)

    committer.extend_batch(batch)

    assert [update.lease for update in batch.updates] == ["a", "b", "c", "d"]
    assert committer.count_waiting_updates("key") == 1

"""Every parser returns a value or raises LomaraError. Tensor files are fuzzed in tests/protocol."""

import contextlib
import tomllib

import pytest
import tomli_w
from hypothesis import given, settings
from hypothesis import strategies as st
from support.policies import write_policy

from lomara.agent.site.policy import load_policy
from lomara.aggregator.tickets import TicketSigner
from lomara.consensus.wal import LogRank, read_log_summary
from lomara.protocol.addresses import format_address, parse_address
from lomara.protocol.enrolment import SiteToken, decode_site_token, encode_site_token
from lomara.protocol.errors import LomaraError
from lomara.protocol.tasks import TaskSpec
from lomara.protocol.tensors import compute_digest
from lomara.protocol.validation import convert_table
from lomara.protocol.values import Blob
from lomara.runtime.toml import read_toml
from lomara.simulation.workload import find_workload, load_workload
from lomara.storage.blob_store import BlobStore
from lomara.verification.history import read_history

fuzz = settings(max_examples=150, deadline=None, derandomize=True, database=None)
toml_values = st.recursive(
    st.booleans() | st.integers(-(2**63), 2**63) | st.floats() | st.text(max_size=8) | st.dates(),
    lambda items: st.lists(items, max_size=3) | st.dictionaries(st.text(max_size=4), items),
    max_leaves=4,
)


@st.composite
def mutate_bytes(draw, content):
    start = draw(st.integers(0, len(content)))
    end = draw(st.integers(start, min(len(content), start + 8)) | st.just(len(content)))
    return content[:start] + draw(st.binary(max_size=8)) + content[end:]


@st.composite
def mutate_table(draw, value):
    """Replace, add or remove one entry at any depth."""
    if isinstance(value, list) and value and draw(st.integers(0, 3)):
        index = draw(st.integers(0, len(value) - 1))
        return [*value[:index], draw(mutate_table(value[index])), *value[index + 1 :]]
    if isinstance(value, dict) and value:
        key = draw(st.sampled_from(sorted(value)) | st.text(max_size=4))
        others = {name: item for name, item in value.items() if name != key}
        return draw(st.just(others) | mutate_table(value.get(key)).map(lambda x: others | {key: x}))
    return draw(toml_values)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("parsers")


@fuzz
@given(st.text() | st.text("[]:.%@/ 019afé", max_size=12))
def test_address_is_refused_or_round_trips(text):
    with contextlib.suppress(LomaraError):
        host, port = parse_address(text)
        assert host and 0 < port < 65536
        assert parse_address(format_address(host, port)) == (host, port)


@fuzz
@given(mutate_bytes(encode_site_token(SiteToken("site", ["host:1"], "PEM", "secret")).encode()))
def test_mutated_site_token_is_refused_or_well_formed(content):
    with contextlib.suppress(LomaraError):
        assert isinstance(decode_site_token(content.decode("latin-1")), SiteToken)


@fuzz
@given(st.text() | st.text("AZaz09-_=", min_size=40))
def test_unsigned_ticket_is_refused(text):
    with pytest.raises(LomaraError, match="not issued"):
        TicketSigner(b"secret").decode_ticket(text)


@fuzz
@given(st.data())
def test_mutated_blob_file_is_refused_or_unchanged(directory, data):
    store, content = BlobStore(directory / "blobs", durable=False), b"payload"
    store.write(Blob("1-a", compute_digest(content), len(content), []), memoryview(content))
    path = store.get_path("1-a")
    path.write_bytes(data.draw(mutate_bytes(path.read_bytes())))
    with contextlib.suppress(LomaraError):
        assert store.read("1-a") == content


@fuzz
@given(st.lists(st.binary(min_size=1, max_size=24), max_size=4))
def test_wal_of_arbitrary_records_has_the_lowest_rank(directory, records):
    path = directory / "member" / "wal" / "0.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(len(record).to_bytes(8, "little") + record for record in records))
    assert read_log_summary(directory).rank == LogRank()


@fuzz
@given(mutate_bytes(b'{"type": "ack", "time": 1.5, "lease": "a:1"}\n{"type": "end", "time": 2}\n'))
def test_mutated_history_is_refused_or_well_formed(directory, content):
    (directory / "history.jsonl").write_bytes(content)
    with contextlib.suppress(LomaraError):
        assert all(event.time is not None for event in read_history(directory / "history.jsonl"))


@fuzz
@given(st.data())
def test_mutated_task_file_is_refused_with_its_name(data):
    table = {name: name for name in ("name", "tenant", "dataset", "trainer")} | {
        "train_seconds": 1,
        "round_seconds": 2.0,
        "min_updates": 3,
        "optimizer": {"name": "fedadam", "buffer_tensors": ["a"]},
        "config": {"rate": 0.1},
        "scalars": ["auc"],
    }
    try:
        convert_table(data.draw(mutate_table(table)), TaskSpec, "task.toml")
    except LomaraError as error:
        assert error.message.startswith("task.toml: ")


@fuzz
@given(st.data())
def test_mutated_policy_is_refused_with_its_name(directory, data):
    path = write_policy(directory / "site", proxy="http://127.0.0.1:3128")
    path.write_text(tomli_w.dumps(data.draw(mutate_table(tomllib.loads(path.read_text())))))
    try:
        load_policy(path)
    except LomaraError as error:
        assert path.name in error.message


@fuzz
@given(mutate_table(read_toml(find_workload("faults"))))
def test_mutated_workload_is_refused_with_its_name(directory, table):
    path = directory / "workload.toml"
    path.write_text(tomli_w.dumps(table))
    try:
        load_workload(path)
    except LomaraError as error:
        assert path.name in error.message

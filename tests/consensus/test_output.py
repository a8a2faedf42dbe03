"""Which of etcd's records reach a node's log."""

import io

import msgspec

from lomara.consensus.output import EtcdOutput

ELECTION = ("info", "raft.node: 8e9e05c52164694d lost leader 91bc3c398fb3c146 at term 3")
SLOW_DISK = ("warn", "slow fdatasync")
FAILURE = ("fatal", "cannot open the database")


def test_log_has_elections_errors_and_one_of_many_slow_syncs(capfd):
    noise = [("info", "serving client traffic"), ("warn", "apply request took too long")]
    records = [ELECTION, *[SLOW_DISK] * 100, *noise, ELECTION, FAILURE, *noise]
    lines = [msgspec.json.encode({"level": level, "msg": text}) for level, text in records]

    output = EtcdOutput(io.BytesIO(b"\n".join([*lines, b""])))
    output._thread.join()

    forwarded = [
        tuple(msgspec.json.decode(x).values()) for x in capfd.readouterr().err.splitlines()
    ]
    assert forwarded == [ELECTION, SLOW_DISK, ELECTION, FAILURE]
    assert output.get_exit_cause() == FAILURE[1]

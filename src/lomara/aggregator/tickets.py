"""Signed descriptions of leases, with which any worker can serve any lease."""

import base64
import hmac

import msgspec

from lomara.protocol.errors import LomaraError
from lomara.protocol.link import LeaseOrder, LeaseTerms
from lomara.protocol.tasks import STANDARD_SCALARS, Encoding
from lomara.protocol.values import Blob, Record

_FORMAT_VERSION = b"\x01"
_SIGNATURE_BYTES = 32

# Updates with equal keys can share a sum: (model ID, tasks).
SumKey = tuple[str, tuple[str, ...]]


class Ticket(Record):
    lease: str
    site: str
    deadline: float  # Cluster time.
    uplink_mbps: float
    train_seconds: float
    train: bool
    measure_affinity: bool
    job: str
    tasks: tuple[str, ...]
    scalars: tuple[str, ...]
    encoding: Encoding
    model: Blob
    max_update_norm: float
    max_sample_count: int
    task_ids: tuple[str, ...] = ()
    due_time: float = 0.0

    @property
    def sum_key(self) -> SumKey:
        return self.model.id, self.tasks


def create_ticket(terms: LeaseTerms, lease: LeaseOrder, site: str) -> Ticket:
    return Ticket(
        lease=lease.lease,
        site=site,
        deadline=lease.deadline,
        uplink_mbps=lease.uplink_mbps,
        train_seconds=terms.train_seconds * lease.work_fraction,
        train=lease.train,
        measure_affinity=lease.measure_affinity,
        job=terms.job,
        tasks=tuple(member.task for member in terms.members),
        scalars=tuple(dict.fromkeys(STANDARD_SCALARS + terms.scalars)),
        encoding=terms.encoding,
        model=terms.model,
        max_update_norm=terms.max_update_norm,
        max_sample_count=terms.max_sample_count,
        task_ids=terms.task_ids,
        due_time=terms.due_time,
    )


class TicketSigner:
    """HMAC-SHA-256 under the secret that all nodes share."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._decoder = msgspec.msgpack.Decoder(Ticket)

    def encode_ticket(self, ticket: Ticket) -> str:
        payload = msgspec.msgpack.encode(ticket)
        return base64.urlsafe_b64encode(self._sign(payload) + payload).decode()

    def decode_ticket(self, text: str) -> Ticket:
        try:
            signed = base64.urlsafe_b64decode(text)
        except ValueError:
            signed = b""
        signature, payload = signed[:_SIGNATURE_BYTES], signed[_SIGNATURE_BYTES:]
        if not hmac.compare_digest(signature, self._sign(payload)):
            raise LomaraError("forbidden", "the ticket was not issued by this cluster")
        return self._decoder.decode(payload)

    def _sign(self, payload: bytes) -> bytes:
        return hmac.digest(self._secret, _FORMAT_VERSION + payload, "sha256")

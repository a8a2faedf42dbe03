"""Signed descriptions of leases, with which any worker can serve any lease."""

import base64
import hmac
import math
from functools import lru_cache

import msgspec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.hmac import HMAC
from msgspec.structs import asdict, astuple

from lomara.core.updates.limits import INITIAL_CHANGE_PER_PARAMETER
from lomara.protocol.errors import LomaraError
from lomara.protocol.limits import MAX_UPDATE_NORM, UpdateLimits
from lomara.protocol.link import LeaseOrder, LeaseTerms, SumStored, Update
from lomara.protocol.patches import VersionPatch
from lomara.protocol.quantization import Quantization
from lomara.protocol.tasks import STANDARD_SCALARS, Encoding
from lomara.protocol.values import BYTES_PER_MEGABIT, Blob, Record

# The first byte of what is signed. That of a ticket is also its format version.
_TICKET_DOMAIN = b"\x01"
_SITE_DOMAIN = b"S"
_SUM_DOMAIN = b"U"
_SEPARATOR = "."
_SIGNATURE_BYTES = 32
_CACHE_SIZE = 4096  # Of keys, and of lists of scalars.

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
    limits: UpdateLimits
    max_sample_count: int
    task_ids: tuple[str, ...] = ()
    due_time: float = 0.0
    base_version: int = 0
    text: str = ""  # The signed form that it was decoded from.
    max_sample_counts: tuple[int, ...] = ()  # One per task, if they differ.
    max_extension_seconds: float = 0.0  # By which the box may still extend `deadline`.
    patches: tuple[VersionPatch, ...] | None = None
    quantization: Quantization | None = None
    frozen: Blob | None = None
    pools_head_work: bool = False  # As in LeaseTerms.
    accepts_fractional_counts: bool = False  # As in Grant.
    is_dithered: bool = False  # As in Grant.

    @property
    def expiry_time(self) -> float:
        return self.deadline + self.max_extension_seconds

    @property
    def upload_bytes(self) -> int:
        """An estimate of the update's size."""
        return self.quantization.expected_bytes if self.quantization else self.model.size

    @property
    def lease_seconds(self) -> float:
        """An estimate of its training and its upload, in cluster seconds."""
        return self.train_seconds + self.upload_bytes / (self.uplink_mbps * BYTES_PER_MEGABIT)

    @property
    def sum_key(self) -> SumKey:
        return self.model.id, self.tasks

    def get_blob(self, digest: str) -> Blob:
        """Return one of the blobs that the lease may download besides its model."""
        if self.frozen is not None and self.frozen.digest == digest:
            return self.frozen
        for patch in self.patches or ():
            if patch.blob.digest == digest:
                return patch.blob
        raise LomaraError("not_found", f"lease {self.lease} has no blob with digest {digest}")


_decoder = msgspec.msgpack.Decoder(Ticket)


@lru_cache(_CACHE_SIZE)
def _add_standard_scalars(scalars: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(STANDARD_SCALARS + scalars))


def create_ticket(terms: LeaseTerms, lease: LeaseOrder, site: str) -> Ticket:
    # With more keyword arguments, CPython would pass them all through a temporary dictionary.
    ticket = Ticket(
        lease.lease,
        site,
        lease.deadline,
        lease.uplink_mbps,
        train_seconds=terms.train_seconds * lease.work_fraction,
        train=lease.train,
        measure_affinity=lease.measure_affinity,
        job=terms.job,
        tasks=tuple([member.task for member in terms.members]),
        scalars=_add_standard_scalars(terms.scalars),
        encoding=terms.encoding,
        model=terms.model,
        limits=terms.limits,
        max_sample_count=terms.max_sample_count,
        task_ids=terms.task_ids,
        due_time=terms.due_time,
        base_version=terms.base_versions[0],
    )
    ticket.max_sample_counts = terms.max_sample_counts
    ticket.max_extension_seconds = lease.max_extension_seconds
    ticket.patches = terms.patches
    ticket.pools_head_work = terms.pools_head_work
    ticket.accepts_fractional_counts = terms.accepts_fractional_counts
    ticket.is_dithered = terms.is_dithered
    ticket.quantization = terms.quantization
    ticket.frozen = terms.frozen.blob if terms.frozen else None
    return ticket


@lru_cache(_CACHE_SIZE)
def _create_keyed_hasher(key: bytes, domain: bytes) -> HMAC:
    hasher = HMAC(key, SHA256())
    hasher.update(domain)
    return hasher


def _compute_signature(key: bytes, domain: bytes, payload: bytes) -> bytes:
    """The leader signs every lease of a gateway twice, and a copy costs a third of a new HMAC."""
    hasher = _create_keyed_hasher(key, domain).copy()
    hasher.update(payload)
    return hasher.finalize()


@lru_cache(_CACHE_SIZE)
def _derive_site_key(secret: bytes, site: str) -> bytes:
    return _compute_signature(secret, _SITE_DOMAIN, site.encode())


def _decode_base64(text: str) -> bytes:
    try:
        return base64.urlsafe_b64decode(text)
    except ValueError:
        return b""


def _sign_for_site(site_key: bytes, text: str) -> str:
    return base64.urlsafe_b64encode(
        _compute_signature(site_key, _TICKET_DOMAIN, text.encode())
    ).decode()


def _convert_stored_payload(payload: bytes) -> Ticket:
    """Read a ticket of log format 3 or earlier, which a gateway or an agent may have on disk.

    It has max_update_norm in place of `limits`. Without that key, it gets the initial limit.
    """
    fields = dict(zip(Ticket.__struct_fields__, msgspec.msgpack.decode(payload), strict=False))
    limits = UpdateLimits(fields["limits"])
    if limits.max_update_norm == MAX_UPDATE_NORM:
        float32_count = msgspec.convert(fields["model"], Blob).size / 4
        limits.relative_limit = INITIAL_CHANGE_PER_PARAMETER * math.sqrt(float32_count)
    fields["limits"] = astuple(limits)
    return msgspec.convert(list(fields.values()), Ticket)


def _decode_payload(signed: bytes, text: str) -> Ticket:
    try:
        ticket = _decoder.decode(signed[_SIGNATURE_BYTES:])
    except msgspec.ValidationError:
        ticket = _convert_stored_payload(signed[_SIGNATURE_BYTES:])
    ticket.text = text
    return ticket


def _list_signed_fields(update: Update) -> list[object]:
    """A member without a work_fraction is signed without that field, as in release 0.5.0."""
    members = {
        task: (item.sample_count, item.weight) if item.work_fraction is None else item
        for task, item in (update.members or {}).items()
    }
    return list((asdict(update) | {"members": members}).values())


class TicketSigner:
    """HMAC-SHA-256 under the secret that all nodes share.

    A ticket that a gateway can serve ends with a second signature, under a key of that site.
    """

    def __init__(self, secret: bytes, alternate_secret: bytes = b"") -> None:
        """During a rotation, other nodes may sign with alternate_secret."""
        self._secret = secret
        self._alternate = TicketSigner(alternate_secret) if alternate_secret else None

    def derive_site_key(self, site: str) -> bytes:
        return _derive_site_key(self._secret, site)

    def encode_ticket(self, ticket: Ticket, *, for_gateway: bool = False) -> str:
        payload = msgspec.msgpack.encode(ticket)
        signature = _compute_signature(self._secret, _TICKET_DOMAIN, payload)
        text = base64.urlsafe_b64encode(signature + payload).decode()
        if for_gateway:
            text += _SEPARATOR + _sign_for_site(self.derive_site_key(ticket.site), text)
        return text

    def decode_ticket(self, text: str) -> Ticket:
        signed = _decode_base64(text.partition(_SEPARATOR)[0])
        expected = _compute_signature(self._secret, _TICKET_DOMAIN, signed[_SIGNATURE_BYTES:])
        if not hmac.compare_digest(signed[:_SIGNATURE_BYTES], expected):
            if self._alternate:
                return self._alternate.decode_ticket(text)
            raise LomaraError("forbidden", "the ticket was not issued by this cluster")
        return _decode_payload(signed, text)

    def sign_sum(self, report: SumStored) -> bytes:
        """Attest to a report that a gateway will pass on to the leader."""
        updates = [_list_signed_fields(x) if x.members else x for x in report.updates]
        payload = msgspec.msgpack.encode(("SumStored", report.blob, updates, report.origin, b""))
        return _compute_signature(self._secret, _SUM_DOMAIN, payload)

    def is_sum_signed(self, report: SumStored) -> bool:
        if hmac.compare_digest(report.signature, self.sign_sum(report)):
            return True
        return self._alternate is not None and self._alternate.is_sum_signed(report)


def decode_site_ticket(site_key: bytes, text: str, alternate_key: bytes = b"") -> Ticket:
    """Decode a ticket on a gateway. The site's signature also covers that of the cluster."""
    signed_text, _, signature = text.partition(_SEPARATOR)
    if not signature:
        raise LomaraError("unavailable", "the ticket was issued before the site had a gateway")
    if not hmac.compare_digest(signature.encode(), _sign_for_site(site_key, signed_text).encode()):
        if alternate_key:
            return decode_site_ticket(alternate_key, text)
        raise LomaraError("forbidden", "the ticket was not issued for this gateway's site")
    return _decode_payload(_decode_base64(signed_text), text)

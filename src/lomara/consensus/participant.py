"""A node's side of a cold start: it reports its disk, copies a log and starts etcd on request."""

import asyncio
import logging
import time

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from lomara.config import NodeConfig
from lomara.consensus.client import EtcdClient
from lomara.consensus.log_copy import copy_log, list_log_files
from lomara.consensus.member import QUORUM_CHECK_SECONDS, LocalMember
from lomara.consensus.peers import CopyLog, DiskReport, Prepare, Release, Start
from lomara.consensus.recovery import rebuild_as_sole_voter
from lomara.protocol.errors import LomaraError
from lomara.runtime.http import create_json_response

logger = logging.getLogger(__name__)

ELECTION_GRACE_SECONDS = 5.0  # Running members get this long to elect a leader by themselves.


class ColdStartParticipant:
    def __init__(
        self, config: NodeConfig, member: LocalMember, etcd: EtcdClient, handle_status: Handler
    ) -> None:
        """handle_status answers a request with the node's SupervisorStatus."""
        self._config = config
        self._member = member
        self._etcd = etcd
        self._handle_status = handle_status
        self._attempt_id: str | None = None  # While it is set, the disk is as reported or copied.
        self._attempt_deadline = 0.0
        self.prepare_time = 0.0
        self.disk_error = ""
        self.election_seconds = ELECTION_GRACE_SECONDS

    def add_routes(self, router: web.UrlDispatcher) -> None:
        router.add_post("/v1/prepare", self._handle_prepare)
        router.add_post("/v1/copy", self._handle_copy)
        router.add_get("/v1/logs/{attempt_id}", self._handle_file_list)
        router.add_get("/v1/logs/{attempt_id}/{path:.+}", self._handle_file)
        router.add_post("/v1/start", self._handle_start)
        router.add_post("/v1/release", self._handle_release)

    @property
    def is_prepared(self) -> bool:
        return time.monotonic() < self._attempt_deadline

    def end_attempt(self) -> None:
        self._attempt_deadline = 0.0

    def reset(self) -> None:
        """Call when the member votes."""
        self.end_attempt()
        self.disk_error = ""
        self.election_seconds = ELECTION_GRACE_SECONDS

    def _check_attempt(self, attempt_id: str) -> None:
        if attempt_id != self._attempt_id or not self.is_prepared:
            raise web.HTTPConflict(text=f"attempt {attempt_id} is over")

    async def _handle_prepare(self, request: web.Request) -> web.Response:
        message = msgspec.json.decode(await request.read(), type=Prepare)
        member = self._member
        async with member.lock:
            if await member.check_quorum(self._etcd):
                raise web.HTTPConflict(text="the member has a quorum")
            member.is_voter = False
            self._attempt_id = message.attempt_id
            self.prepare_time = time.monotonic()
            self._attempt_deadline = time.monotonic() + message.duration_seconds
            # Members that needed this long to start may need as long for their next election.
            self.election_seconds = max(ELECTION_GRACE_SECONDS, message.duration_seconds / 2)
            self.disk_error = ""
            await member.stop()
            try:
                log = await asyncio.to_thread(member.read_disk)
            except (OSError, ValueError) as error:
                self.disk_error = str(error)
                raise web.HTTPInternalServerError(text=self.disk_error) from error
            report = DiskReport(
                member.history.generation,
                log.rank,
                member.may_bootstrap,
                member.history.id,
                log.member_id,
                log.configurations,
                member.history.recovery_number,
                log.write_time,
                member.is_rejoining,
            )
            return create_json_response(report)

    async def _handle_copy(self, request: web.Request) -> web.StreamResponse:
        message = msgspec.json.decode(await request.read(), type=CopyLog)
        async with self._member.lock:
            self._check_attempt(message.attempt_id)
            logger.warning("replacing the log with a copy of that of %s", message.source.name)
            timeout = self._attempt_deadline - time.monotonic()
            try:
                await copy_log(self._config, self._member, message, timeout)
            except (aiohttp.ClientError, OSError, ValueError) as error:
                failure = f"cannot copy the log of {message.source.name}: {error!r}"
                logger.warning(failure)
                # A transfer that was interrupted or too slow is repeated with a longer timeout.
                if not isinstance(error, aiohttp.ClientError | TimeoutError):
                    self._member.record_failure(failure)
                raise web.HTTPInternalServerError(text=failure) from error
        return await self._handle_status(request)

    async def _handle_file_list(self, request: web.Request) -> web.Response:
        self._check_attempt(request.match_info["attempt_id"])
        return web.json_response(list_log_files(self._member.directory))

    async def _handle_file(self, request: web.Request) -> web.StreamResponse:
        self._check_attempt(request.match_info["attempt_id"])
        if request.match_info["path"] not in list_log_files(self._member.directory):
            raise web.HTTPNotFound
        return web.FileResponse(self._member.directory / request.match_info["path"])

    async def _handle_start(self, request: web.Request) -> web.StreamResponse:
        message = msgspec.json.decode(await request.read(), type=Start)
        async with self._member.lock:
            self._check_attempt(message.attempt_id)
            self._attempt_id = None
            try:
                await self._start_member(message)
            except (OSError, LomaraError) as error:
                logger.warning("cannot start etcd: %s", error)
                self._member.record_failure(str(error))
        return await self._handle_status(request)

    async def _start_member(self, message: Start) -> None:
        member = self._member
        if message.as_sole_voter:
            logger.warning("forced recovery: this member becomes the only voter")
            await rebuild_as_sole_voter(self._config, member, message)
        else:
            member.history = message.history
        member.start_from_disk()
        if member.may_bootstrap:
            await member.wait_until_serving(QUORUM_CHECK_SECONDS)

    async def _handle_release(self, request: web.Request) -> web.StreamResponse:
        message = msgspec.json.decode(await request.read(), type=Release)
        if message.attempt_id == self._attempt_id:
            self.end_attempt()
        return await self._handle_status(request)

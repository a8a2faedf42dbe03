"""A worker's control port: the upgrade of boxes' connections, and the statistics."""

import contextlib
import socket
import ssl
from collections.abc import Callable

import msgspec

from lomara.aggregator.access import AccessPolicy
from lomara.aggregator.control import HELLO_TIMEOUT_SECONDS, ControlService
from lomara.aggregator.statistics import STATISTICS_PATH, WorkerStatistics
from lomara.protocol.api import HTTP_STATUS_BY_CODE, Empty, ErrorResponse
from lomara.protocol.box import CONTROL_PATH
from lomara.protocol.errors import RETRYABLE_CODES, LomaraError
from lomara.runtime.probes import READINESS_PATH
from lomara.transport.tls import accept_stream
from lomara.transport.upgrade import receive_request, send_json_response


class ControlPort:
    def __init__(
        self,
        ssl_context: ssl.SSLContext | None,
        access: AccessPolicy,
        control: ControlService,
        get_statistics: Callable[[], WorkerStatistics],
    ) -> None:
        self._ssl_context = ssl_context
        self._access = access
        self._control = control
        self._get_statistics = get_statistics

    async def open_connection(self, accepted: socket.socket) -> None:
        """Serve the connection's only request. The caller bounds the time."""
        stream = await accept_stream(accepted, HELLO_TIMEOUT_SECONDS, self._ssl_context)
        with contextlib.ExitStack() as stack:
            stack.callback(stream.abort)
            request = await receive_request(stream)
            route = (request.method, request.path)
            body: msgspec.Struct
            try:
                peer = self._access.identify_peer(stream)
                if route == ("GET", CONTROL_PATH):
                    self._control.accept_box(stream, request, peer)
                    stack.pop_all()
                    return
                if route == ("GET", READINESS_PATH):
                    self._control.check_serving()
                    status, body = 200, Empty()
                elif route == ("GET", STATISTICS_PATH):
                    self._access.check_role(peer, "node", "operator")
                    status, body = 200, self._get_statistics()
                else:
                    raise LomaraError(
                        "not_found", f"expected GET {CONTROL_PATH} or GET {STATISTICS_PATH}"
                    )
            except LomaraError as error:
                status = 503 if error.code in RETRYABLE_CODES else HTTP_STATUS_BY_CODE[error.code]
                body = ErrorResponse(error.code, error.message)
            await send_json_response(stream, request, status, msgspec.json.encode(body))

"""The calls of one grpcio channel. No other module uses grpcio."""

import math
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any

import grpc

from parakv._call_limits import MAX_MESSAGE_BYTES, CallLimits
from parakv._errors import RequestError, convert_status
from parakv._tls import TlsIdentity, TlsTunnel
from parakv._worker import Worker

_CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Otherwise a replacement would share the socket that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]

Result = bytes | RequestError | None
"""A response, the failure of a call, or the end of a stream."""


@dataclass(eq=False)
class Call:
    """A unary call if request is bytes, or else a stream."""

    path: str
    request: bytes | Iterator[bytes]
    limits: CallLimits
    handle_result: Callable[[Result], None]
    # Makes a disconnected channel delay the call instead of failing it.
    wait_for_ready: bool = False
    # A stream reads one response for each True, and stops at False.
    read_permits: SimpleQueue[bool] = field(default_factory=SimpleQueue)


class Channel:
    """Belongs to worker's thread. It connects at its first call."""

    def __init__(self, endpoint: str, identity: TlsIdentity | None, worker: Worker) -> None:
        self._endpoint = endpoint
        self._identity = identity
        self._worker = worker
        self._tunnel: TlsTunnel | None = None
        self._channel: Any = None
        self._handle_by_call: dict[Call, Any] = {}
        self._is_closed = False

    def list_calls(self) -> list[Call]:
        return list(self._handle_by_call)

    def start_call(self, call: Call, metadata: list[tuple[str, str]]) -> None:
        """Start call. Every failure goes to call.handle_result."""
        self._handle_by_call[call] = None
        if self._is_closed:
            self.cancel_call(call, "the connection is closed")
            return
        is_unary = isinstance(call.request, bytes)
        try:
            self._channel = self._channel or self._open_channel()
            method = self._channel.unary_unary(call.path).future if is_unary else self._channel.stream_stream(call.path)
            timeout = None if math.isinf(call.limits.deadline) else call.limits.get_remaining_seconds()
            handle = method(call.request, timeout=timeout, metadata=metadata, wait_for_ready=call.wait_for_ready)
            self._handle_by_call[call] = handle
            if is_unary:
                handle.add_done_callback(lambda _: self._worker.submit_task(lambda: self._finish_call(call)))
            else:
                threading.Thread(
                    target=self._read_stream, args=(call, handle), name="parakv-stream", daemon=True
                ).start()
        except Exception as error:
            # The process may lack a thread or a file descriptor, which must not end the worker.
            self.cancel_call(call, repr(error))

    def cancel_call(self, call: Call, cause: str) -> None:
        if call not in self._handle_by_call:
            return
        handle = self._handle_by_call.pop(call)
        if handle is not None:
            handle.cancel()
        call.read_permits.put(False)
        call.handle_result(convert_status("CANCELLED", cause))

    def close(self) -> None:
        self._is_closed = True
        for call in self.list_calls():
            self.cancel_call(call, "the connection is closed")
        if self._channel is not None:
            self._channel.close()
            self._channel = None
        if self._tunnel is not None:
            self._tunnel.close()

    def _open_channel(self) -> Any:
        if self._identity is None:
            return grpc.insecure_channel(self._endpoint, _CHANNEL_OPTIONS)
        self._tunnel = self._tunnel or TlsTunnel(self._endpoint, self._identity)
        return grpc.insecure_channel(
            self._tunnel.target, [*_CHANNEL_OPTIONS, ("grpc.default_authority", self._endpoint)]
        )

    def _read_stream(self, call: Call, handle: Any) -> None:
        """Runs on a thread of its own, because grpcio has only a blocking read."""
        with suppress(grpc.RpcError, StopIteration):
            while call.read_permits.get():
                call.handle_result(next(handle))
        # handle raises itself. That cycle would leave its finalizer, which takes a lock, to any thread's collection.
        handle.__traceback__ = None
        self._worker.submit_task(lambda: self._finish_call(call))

    def _finish_call(self, call: Call) -> None:
        handle = self._handle_by_call.pop(call, None)
        if handle is None:
            return
        if handle.code() == grpc.StatusCode.OK:
            call.handle_result(handle.result() if isinstance(call.request, bytes) else None)
            return
        message = handle.details()
        if self._tunnel is not None and handle.code() == grpc.StatusCode.UNAVAILABLE:
            message = self._tunnel.failure or message
        status_details = dict(handle.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
        call.handle_result(convert_status(handle.code().name, message, status_details))

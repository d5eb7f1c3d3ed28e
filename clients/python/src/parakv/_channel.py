"""The calls of one grpcio channel. No other module uses grpcio."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from queue import SimpleQueue
from typing import Any

import grpc

from parakv._call_limits import MAX_MESSAGE_BYTES, SILENCE_TIMEOUT_SECONDS, CallLimits
from parakv._errors import RequestError, convert_status
from parakv._tls import CONNECT_TIMEOUT_SECONDS, Server, TlsIdentity, Verification, split_endpoint
from parakv._worker import Worker

_REPEATED_VERIFICATION_DELAY_SECONDS = 0.1
_CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", MAX_MESSAGE_BYTES),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # This is grpcio's timeout of a connection attempt. The pool would replace the channel before the default ends.
    ("grpc.min_reconnect_backoff_ms", int(1000 * CONNECT_TIMEOUT_SECONDS)),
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
    # Set by Channel.start_call.
    channel: "Channel | None" = None


class Channel:
    """Belongs to worker's thread. It connects at its first call."""

    def __init__(self, endpoint: str, identity: TlsIdentity | None, worker: Worker) -> None:
        self._endpoint = endpoint
        self._identity = identity
        self._worker = worker
        self._channel: Any = None
        # Those whose certificates self._channel trusts.
        self._servers: frozenset[Server] = frozenset()
        # With TLS, the address that has responded. grpcio would try those of a host name in turn.
        self._address = endpoint
        self._address_selection_time = time.monotonic()
        self._has_response = False
        # The handle is None while a call waits for the verification.
        self._handle_by_call: dict[Call, Any] = {}
        self._waiting_calls: list[tuple[Call, list[tuple[str, str]]]] = []
        self._verification_delay_seconds = 0.0
        self.is_closed = False

    def count_calls(self) -> int:
        return len(self._handle_by_call)

    def list_calls(self) -> list[Call]:
        return list(self._handle_by_call)

    def start_call(self, call: Call, metadata: list[tuple[str, str]]) -> None:
        """Start call. Every failure goes to call.handle_result."""
        call.channel = self
        self._handle_by_call[call] = None
        if self.is_closed:
            self.cancel_call(call, "the connection is closed")
            return
        try:
            if self._identity is not None and not self._servers:
                if not self._waiting_calls:
                    threading.Thread(
                        target=self._fetch_servers, args=(self._identity,), name="parakv-tls", daemon=True
                    ).start()
                self._waiting_calls.append((call, metadata))
            else:
                self._send_call(call, metadata)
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

    def check_servers(self) -> None:
        """Disconnect once a certificate that the channel trusts has expired or is revoked."""
        for server in self._servers:
            if self._identity is not None and (refusal := self._identity.find_refusal(server)):
                self._disconnect(refusal)
                return

    def demote_address(self) -> None:
        """Make new channels try the other addresses of a host name first, after a failed probe."""
        # A probe also fails at close(), and after waiting for the handshakes of other addresses.
        is_attributable = time.monotonic() - self._address_selection_time >= SILENCE_TIMEOUT_SECONDS
        if self._identity is not None and is_attributable and not self.is_closed:
            self._identity.demote_address(self._address)

    def close(self) -> None:
        self.is_closed = True
        self._disconnect("the connection is closed")

    def _disconnect(self, cause: str) -> None:
        channel, self._channel, self._servers, self._has_response = self._channel, None, frozenset(), False
        for call in self.list_calls():
            self.cancel_call(call, cause)
        if channel is not None:
            channel.close()

    def _fetch_servers(self, identity: TlsIdentity) -> None:
        """Runs on a thread of its own."""
        time.sleep(self._verification_delay_seconds)
        result: Verification | Exception
        try:
            result = identity.fetch_servers(self._endpoint)
        except Exception as error:
            result = error
        self._worker.submit_task(lambda: self._finish_verification(identity, result))

    def _finish_verification(self, identity: TlsIdentity, result: Verification | Exception) -> None:
        waiting_calls, self._waiting_calls = self._waiting_calls, []
        self._verification_delay_seconds = _REPEATED_VERIFICATION_DELAY_SECONDS
        try:
            if isinstance(result, Exception):
                raise result
            if result.address != self._address:
                self._address, self._address_selection_time = result.address, time.monotonic()
            self._servers = identity.add_servers(self._endpoint, result.servers)
        except Exception as error:
            self._disconnect(f"endpoint={self._endpoint}: {error}")
        for call, metadata in waiting_calls:
            if call in self._handle_by_call:
                self.start_call(call, metadata)

    def _open_channel(self) -> Any:
        if self._identity is None:
            return grpc.insecure_channel(self._endpoint, _CHANNEL_OPTIONS)
        trusted_pem = "".join(server.certificate_pem for server in self._servers).encode()
        credentials = grpc.ssl_channel_credentials(trusted_pem, self._identity.key_pem, self._identity.certificate_pem)
        # The override is also the server name of the handshake, which has no port.
        host, port = split_endpoint(self._endpoint)
        authority = f"[{host}]:{port}" if ":" in host else self._endpoint
        name_options = [("grpc.ssl_target_name_override", host), ("grpc.default_authority", authority)]
        return grpc.secure_channel(self._address, credentials, [*_CHANNEL_OPTIONS, *name_options])

    def _send_call(self, call: Call, metadata: list[tuple[str, str]]) -> None:
        self._channel = self._channel or self._open_channel()
        is_unary = isinstance(call.request, bytes)
        method = self._channel.unary_unary(call.path).future if is_unary else self._channel.stream_stream(call.path)
        timeout = None if math.isinf(call.limits.deadline) else call.limits.get_remaining_seconds()
        handle = method(call.request, timeout=timeout, metadata=metadata, wait_for_ready=call.wait_for_ready)
        self._handle_by_call[call] = handle
        if is_unary:
            handle.add_done_callback(lambda _: self._worker.submit_task(lambda: self._finish_call(call)))
        else:
            threading.Thread(target=self._read_stream, args=(call, handle), name="parakv-stream", daemon=True).start()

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
            self._has_response = True
            call.handle_result(handle.result() if isinstance(call.request, bytes) else None)
            return
        status_details = dict(handle.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
        call.handle_result(convert_status(handle.code().name, handle.details(), status_details))
        if self._servers and not self._has_response and handle.code() == grpc.StatusCode.UNAVAILABLE:
            # A load balancer may have chosen a node whose certificate is not verified yet.
            self._disconnect(handle.details())

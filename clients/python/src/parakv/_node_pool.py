"""The gRPC channels, and the selection of a node for each call."""

import functools
import itertools
import threading
import time
from collections.abc import Generator, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from parakv._errors import ClientClosedError, LimitExceededError, RequestError, convert_status
from parakv._transaction_id import TransactionIdSource
from parakv.v1 import key_value_pb2 as api
from parakv.v1.standard_messages_pb2 import SERVING_STATUS_SERVING, HealthRequest, HealthResponse

_PROBE_INTERVAL_SECONDS = 0.1
_PROBE_TIMEOUT_SECONDS = 0.75
_MAX_MESSAGE_BYTES = 32 << 20
_CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.max_receive_message_length", _MAX_MESSAGE_BYTES),
    ("grpc.max_reconnect_backoff_ms", 1000),
]

Response = TypeVar("Response", bound=Message)


def encode_message(message: Message) -> bytes:
    """Serialize message. Raise LimitExceededError if a node would refuse it unread, with an indefinite status."""
    data = message.SerializeToString()
    if len(data) <= _MAX_MESSAGE_BYTES:
        return data
    limit = api.ExceededLimit(name="max_message_bytes", limit=_MAX_MESSAGE_BYTES, actual=len(data))
    text = f"{limit.name}={limit.limit} exceeded: actual={limit.actual}"
    raise LimitExceededError(api.Error(reason=api.ERROR_REASON_LIMIT_EXCEEDED, limit=limit, message=text))


class NodeConnection:
    """The channel to one endpoint, and its calls in progress. Deadlines are values of time.monotonic()."""

    def __init__(self, channel: Any) -> None:
        self._channel = channel
        self._calls: set[Any] = set()
        self._lock = threading.Lock()
        self._is_closed = False
        # False while the node is unresponsive, draining, or isolated from the other zones.
        self.is_serving = False
        self.transaction_ids = TransactionIdSource(self._get_cluster)

    def call_unary(
        self, path: str, request: Message, response_class: type[Response], deadline: float, wait_for_ready: bool = False
    ) -> Response:
        """With wait_for_ready, a disconnected channel delays the call instead of failing it."""
        # A blocking call could not be canceled, so this uses a future.
        method = functools.partial(self._channel.unary_unary(path).future, wait_for_ready=wait_for_ready)
        with self._open_call(method, encode_message(request), deadline) as call:
            return response_class.FromString(call.result())

    def call_stream(
        self, path: str, requests: Iterator[bytes], response_class: type[Response], deadline: float | None
    ) -> Generator[Response, None, None]:
        """Yield the responses. The call starts at the first next(), and close() cancels it."""
        with self._open_call(self._channel.stream_stream(path), requests, deadline) as call:
            for data in call:
                yield response_class.FromString(data)

    def cancel_calls(self) -> None:
        with self._lock:
            calls = list(self._calls)
        for call in calls:
            call.cancel()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        self.cancel_calls()
        self._channel.close()

    def _get_cluster(self, deadline: float) -> api.GetClusterResponse:
        return self.call_unary(
            "/parakv.v1.KeyValue/GetCluster", api.GetClusterRequest(), api.GetClusterResponse, deadline
        )

    @contextmanager
    def _open_call(self, method: Any, request: bytes | Iterator[bytes], deadline: float | None) -> Iterator[Any]:
        """Start a call, register it for cancel_calls, and convert its failure to a RequestError."""
        with self._lock:
            if self._is_closed:
                raise ClientClosedError("the client is closed")
            call = method(request, timeout=None if deadline is None else deadline - time.monotonic())
            self._calls.add(call)
        try:
            yield call
        except grpc.FutureCancelledError:
            raise convert_status("CANCELLED", "the node is unresponsive, or the client is closed") from None
        except grpc.RpcError as error:
            status_details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
            raise convert_status(error.code().name, error.details(), status_details) from None
        finally:
            call.cancel()
            with self._lock:
                self._calls.remove(call)


class NodePool:
    """Distributes calls over the endpoints that serve, and cancels the calls of one that stops responding."""

    def __init__(self, endpoints: Sequence[str], tls_directory: str | Path | None) -> None:
        if tls_directory is None:
            channels = [grpc.insecure_channel(endpoint, _CHANNEL_OPTIONS) for endpoint in endpoints]
        else:
            pem_files = [Path(tls_directory, name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
            credentials = grpc.ssl_channel_credentials(*pem_files)
            channels = [grpc.secure_channel(endpoint, credentials, _CHANNEL_OPTIONS) for endpoint in endpoints]
        self._nodes = [NodeConnection(channel) for channel in channels]
        self._selection_counter = itertools.count()
        self._closed = threading.Event()
        self._probe_threads = [
            threading.Thread(target=self._probe_until_closed, args=(node,), name="parakv-probe", daemon=True)
            for node in self._nodes
        ]
        for thread in self._probe_threads:
            thread.start()

    def select_node(self) -> NodeConnection:
        candidates = [node for node in self._nodes if node.is_serving] or self._nodes
        return candidates[next(self._selection_counter) % len(candidates)]

    def close(self) -> None:
        self._closed.set()
        for node in self._nodes:
            node.close()
        for thread in self._probe_threads:
            thread.join()

    def _probe_until_closed(self, node: NodeConnection) -> None:
        request = HealthRequest(service="parakv.v1.KeyValue")
        while True:
            try:
                deadline = time.monotonic() + _PROBE_TIMEOUT_SECONDS
                # While all calls fail at once, grpcio can take minutes to complete a connection, so one must wait.
                # The probe of a serving node does fail at once, so that a closed connection is noticed.
                health = node.call_unary(
                    "/grpc.health.v1.Health/Check",
                    request,
                    HealthResponse,
                    deadline,
                    wait_for_ready=not node.is_serving,
                )
                node.is_serving = health.status == SERVING_STATUS_SERVING
            except ClientClosedError:
                return
            except RequestError:
                node.is_serving = False
                # Without a serving alternative, cancellation would only abort calls that may still succeed.
                if any(other.is_serving for other in self._nodes):
                    node.cancel_calls()
            self._closed.wait(_PROBE_INTERVAL_SECONDS)

"""One connection to an endpoint: the calls on it, and its health."""

import math
from collections.abc import Callable, Generator, Iterator
from queue import Empty, SimpleQueue

from google.protobuf.message import DecodeError, Message

from parakv._call_limits import SILENCE_TIMEOUT_SECONDS, CallLimits
from parakv._channel import Call, Channel, Result
from parakv._errors import RequestError, TransportError, convert_status
from parakv._responses import Response, check_response, decode_response
from parakv._transaction_id import TransactionIdSource
from parakv._worker import TICK_SECONDS, Worker
from parakv.v1 import key_value_pb2 as api
from parakv.v1.standard_messages_pb2 import SERVING_STATUS_SERVING, HealthRequest, HealthResponse

SERVICE_PATH = "/parakv.v1.KeyValue/"
_CLUSTER_ID_KEY = "parakv-cluster-id"
# HAProxy permits 100 streams per connection, and nginx 128. grpcio would queue further calls, and the probe.
_MAX_CALL_COUNT = 90
# Together, they carry as many calls as a node permits on one connection.
_MAX_OVERFLOW_CONNECTION_COUNT = 45
_OVERFLOW_IDLE_TIMEOUT_SECONDS = 5

Metadata = dict[str, str]


class NodeConnection:
    """metadata is shared by a client's connections, and binds them to the first cluster that responds."""

    def __init__(
        self, channel: Channel, worker: Worker, metadata: Metadata, open_connection: Callable[[], "NodeConnection"]
    ) -> None:
        self._channel = channel
        self._worker = worker
        self._metadata = metadata
        self._open_connection = open_connection
        # They take the calls above _MAX_CALL_COUNT. Each has its own health, because it may reach another node.
        self._overflow_connections: list[NodeConnection] = []
        self._is_overflow = False
        self._idle_seconds = 0.0
        self._probe: Call | None = None
        self._probe_count = 0
        # The time for which neither the probe in progress nor a call ahead of it has had a response.
        self._silence_seconds = 0.0
        # False while the node is unresponsive, draining, or isolated from the other zones.
        self.is_serving = False
        # Unlike `not is_serving`, this is False before the first probe has ended or timed out.
        self._has_failed = False
        # The node that answered the latest GetCluster.
        self.node_id: int | None = None
        self.transaction_ids = TransactionIdSource(self._get_cluster)

    # Any thread may call these methods.

    def call_unary(self, path: str, request: Message, response_class: type[Response], limits: CallLimits) -> Response:
        results: SimpleQueue[Result] = SimpleQueue()
        call = Call(path, limits.encode_request(request), limits, results.put)
        try:
            self._submit_call(call)
            response = decode_response(response_class, self._wait_for_response(results, limits) or b"", limits)
            check_response(request, response, limits)
            return response
        except BaseException:
            self._submit_cancellation(call)
            raise

    def call_stream(
        self,
        path: str,
        requests: Iterator[bytes],
        response_class: type[Response],
        limits: CallLimits,
        response_timeout_seconds: float = math.inf,
    ) -> Generator[Response, None, None]:
        """Yield the unchecked responses. The call starts at the first next(), and close() cancels it."""
        results: SimpleQueue[Result] = SimpleQueue()
        call = Call(path, requests, limits, results.put)
        try:
            self._submit_call(call)
            while True:
                call.read_permits.put(True)
                data = self._wait_for_response(results, limits, response_timeout_seconds)
                if data is None:
                    return
                yield decode_response(response_class, data, limits)
        finally:
            self._submit_cancellation(call)

    def bind_cluster(self, limits: CallLimits) -> None:
        """Must precede a client's other calls, so that each has the ID of its cluster."""
        if _CLUSTER_ID_KEY not in self._metadata:
            self._get_cluster(limits)

    def _get_cluster(self, limits: CallLimits) -> api.GetClusterResponse:
        cluster = self.call_unary(SERVICE_PATH + "GetCluster", api.GetClusterRequest(), api.GetClusterResponse, limits)
        self._observe_cluster(cluster, limits)
        return cluster

    def _observe_cluster(self, cluster: api.GetClusterResponse, limits: CallLimits) -> None:
        cluster_id = f"{cluster.cluster_id:016x}"
        expected_id = self._metadata.setdefault(_CLUSTER_ID_KEY, cluster_id)
        if cluster_id != expected_id:
            message = f"the node is in {cluster_id=!s}, expected cluster_id={expected_id}"
            raise limits.set_origin(convert_status("UNAVAILABLE", message))
        self.node_id = cluster.node_id

    def _submit_call(self, call: Call) -> None:
        if not self._worker.submit_task(lambda: self._select_connection()._start_request(call)):
            self._worker.block_daemon_thread_at_exit()
            raise call.limits.set_origin(convert_status("CANCELLED", "the client is closed"))

    def _wait_for_response(
        self, results: SimpleQueue[Result], limits: CallLimits, max_timeout_seconds: float = math.inf
    ) -> bytes | None:
        timeout_seconds = min(limits.get_remaining_seconds(), max_timeout_seconds)
        try:
            result = results.get(timeout=max(timeout_seconds, 0))
        except Empty:
            result = convert_status("DEADLINE_EXCEEDED", f"no response within timeout_seconds={timeout_seconds:.3f}")
        self._worker.block_daemon_thread_at_exit()
        if isinstance(result, RequestError):
            raise limits.set_origin(result)
        return result

    def _submit_cancellation(self, call: Call) -> None:
        self._worker.submit_task(lambda: (call.channel or self._channel).cancel_call(call, "the caller has left"))

    # Only the worker may call these methods.

    def update_health(self) -> None:
        """Runs once per tick. Silence is counted in ticks, so that a stall of this process is not the node's."""
        self._channel.check_servers()
        self._idle_seconds += TICK_SECONDS
        if self._probe is not None:
            self._silence_seconds += TICK_SECONDS
            if self._silence_seconds >= SILENCE_TIMEOUT_SECONDS:
                self._set_serving(False)
        elif self.node_id is None:
            self._start_probe(SERVICE_PATH + "GetCluster", api.GetClusterRequest(), self._handle_cluster)
        else:
            self._start_health_check()

    def cancel_silent_calls(self, timeout_factor: int) -> None:
        """Cancel each call whose limit, multiplied by timeout_factor, the silence has reached."""
        for call in self.list_calls():
            if self._silence_seconds >= timeout_factor * (call.limits.silence_seconds + call.limits.upload_seconds):
                call.limits.silence_seconds *= 2
                self._channel.cancel_call(call, "the node is unresponsive")

    def cancel_calls(self) -> None:
        for call in self.list_calls():
            self._channel.cancel_call(call, "the client is closed")

    def list_calls(self) -> list[Call]:
        """Return the calls in progress, without the probe."""
        return [call for call in self._channel.list_calls() if call is not self._probe]

    def is_in_use(self) -> bool:
        """Report whether a call is in progress, or one has recently started on an overflow connection."""
        is_reserved = self._is_overflow and not self._has_failed and self._idle_seconds < _OVERFLOW_IDLE_TIMEOUT_SECONDS
        return is_reserved or bool(self.list_calls())

    def close(self) -> None:
        self._channel.close()

    def _set_serving(self, is_serving: bool) -> None:
        self.is_serving, self._has_failed = is_serving, not is_serving
        if not is_serving:
            self._channel.demote_address()

    def _select_connection(self) -> "NodeConnection":
        """Return this connection, or an overflow connection if this one has no stream for another call."""
        if self._channel.count_calls() < _MAX_CALL_COUNT:
            return self
        self._overflow_connections = [other for other in self._overflow_connections if not other._channel.is_closed]
        for connection in self._overflow_connections:
            if not connection._has_failed and connection._channel.count_calls() < _MAX_CALL_COUNT:
                return connection
        if len(self._overflow_connections) >= _MAX_OVERFLOW_CONNECTION_COUNT:
            return self
        connection = self._open_connection()
        connection._is_overflow = True
        self._overflow_connections.append(connection)
        return connection

    def _start_request(self, call: Call) -> None:
        """Start a call other than the probe."""
        probe_count, deliver_result = self._probe_count, call.handle_result

        def handle_result(result: Result) -> None:
            # Only a gRPC proxy answers later calls while the probe waits, and then one of its nodes is silent.
            if probe_count < self._probe_count and not isinstance(result, TransportError):
                self._silence_seconds = 0
            deliver_result(result)

        if isinstance(call.request, bytes):
            call.handle_result = handle_result
        self._idle_seconds = 0
        self._start_call(call)

    def _start_call(self, call: Call) -> None:
        self._channel.start_call(call, list(self._metadata.items()))

    def _start_probe(self, path: str, request: Message, handle_response: Callable[[bytes], None]) -> None:
        def handle_result(result: Result) -> None:
            self._probe, self._silence_seconds = None, 0
            try:
                if isinstance(result, RequestError):
                    raise result
                handle_response(result or b"")
            except (RequestError, DecodeError):
                self._set_serving(False)

        self._probe_count += 1
        # While all calls fail at once, grpcio can take minutes to complete a connection, so one must wait.
        # The probe of a serving node does fail at once, so that a closed connection is noticed.
        self._probe = Call(path, request.SerializeToString(), CallLimits(math.inf), handle_result, not self.is_serving)
        self._start_call(self._probe)

    def _start_health_check(self) -> None:
        request = HealthRequest(service="parakv.v1.KeyValue")
        self._start_probe("/grpc.health.v1.Health/Check", request, self._handle_health)

    def _handle_cluster(self, data: bytes) -> None:
        limits = CallLimits(math.inf)
        cluster = decode_response(api.GetClusterResponse, data, limits)
        check_response(api.GetClusterRequest(), cluster, limits)
        self._observe_cluster(cluster, limits)
        self._start_health_check()

    def _handle_health(self, data: bytes) -> None:
        self._set_serving(HealthResponse.FromString(data).status == SERVING_STATUS_SERVING)

"""The selection of a node for each call, and the replacement of failed connections."""

import atexit
import itertools
import os
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from parakv._call_limits import SILENCE_TIMEOUT_SECONDS
from parakv._channel import Channel
from parakv._errors import ClientClosedError
from parakv._node_connection import Metadata, NodeConnection
from parakv._tls import TlsIdentity
from parakv._worker import TICK_SECONDS, Worker, wait_for_error_reports

_MAX_REPLACEMENT_DELAY_SECONDS = 8 * SILENCE_TIMEOUT_SECONDS
# Extends the limits of calls on a silent connection whose node responds on another, because its link is probably slow.
_LIVE_NODE_TIMEOUT_FACTOR = 4
_CLOSE_TIMEOUT_SECONDS = 2


@dataclass
class _Endpoint:
    address: str
    connection: NodeConnection
    # The time for which connection has not served.
    failure_seconds: float = 0
    # The failure_seconds after which connection is replaced. It grows, so that a slow handshake completes.
    replacement_delay_seconds: float = SILENCE_TIMEOUT_SECONDS


@dataclass(frozen=True)
class _Commit:
    thread_id: int
    # An exception from a signal handler can skip the removal of a commit, so it also expires.
    expiry_time: float


class NodePool:
    """Distributes calls over the endpoints that serve. Its public methods take no lock, so any context may call them.

    It replaces a connection that does not serve, because a load balancer chooses a node only for a new one.
    A replaced connection stays open for its calls in progress.
    """

    def __init__(self, addresses: Sequence[str], identity: TlsIdentity | None) -> None:
        self._identity = identity
        self._worker = Worker(self._run_tick)
        # With this ID, a node knows that all connections of this client pause together.
        self._metadata: Metadata = {"parakv-client-id": os.urandom(16).hex()}
        # The connections of the endpoints and of streams, and others for as long as they are in use.
        self._connections: list[NodeConnection] = []
        self._stream_connections: set[NodeConnection] = set()
        self._endpoints = [_Endpoint(address, self._open_connection(address)) for address in addresses]
        self._selection_counter = itertools.count()
        self._commits: set[_Commit] = set()
        try:
            # Either _PoolCloser waits for this pool, or this thread observes the exit and starts no worker.
            _starting_pools.add(self)
            if not self._worker.is_daemon_thread_at_exit():
                self._worker.thread.start()
                _open_pools.add(self)
        finally:
            _starting_pools.discard(self)
        self._worker.block_daemon_thread_at_exit()

    def check_open(self) -> None:
        if self._worker.is_client_closed:
            self._worker.block_daemon_thread_at_exit()
            raise ClientClosedError("the client is closed")

    def select_node(self) -> NodeConnection:
        return self._select_endpoint().connection

    @contextmanager
    def open_stream_connection(self) -> Iterator[NodeConnection]:
        """Yield a connection for one stream. Behind an HTTP/2 proxy, its unread responses would block other calls."""
        self.check_open()
        connection = self._create_connection(self._select_endpoint().address)
        try:
            self._worker.submit_task(lambda: self._add_stream_connection(connection))
            yield connection
        finally:
            self._worker.submit_task(lambda: self._stream_connections.discard(connection))

    def list_serving_nodes(self) -> list[NodeConnection]:
        return [endpoint.connection for endpoint in self._endpoints if endpoint.connection.is_serving]

    @contextmanager
    def track_commit(self, expiry_time: float) -> Iterator[None]:
        """Keep the connections open during a commit, so that close() does not hide its outcome."""
        commit = _Commit(threading.get_ident(), expiry_time)
        try:
            self._commits.add(commit)
            self.check_open()
            yield
        finally:
            self._commits.discard(commit)

    def close(self) -> None:
        self._worker.is_client_closed = True
        self._worker.submit_task(self._cancel_calls)
        # A signal handler cannot wait for the commit that it has interrupted.
        if all(commit.thread_id != threading.get_ident() for commit in self._list_awaited_commits()):
            self._worker.thread.join(_CLOSE_TIMEOUT_SECONDS)

    def close_at_exit(self) -> None:
        """Close the connections although daemon threads may be committing. Their calls never return."""
        self._worker.exiting_thread_id = threading.get_ident()
        self.close()

    def _list_awaited_commits(self) -> set[_Commit]:
        return self._commits.copy() if self._worker.exiting_thread_id is None else set()

    def _select_endpoint(self) -> _Endpoint:
        candidates = [endpoint for endpoint in self._endpoints if endpoint.connection.is_serving] or self._endpoints
        return candidates[next(self._selection_counter) % len(candidates)]

    def _create_connection(self, address: str) -> NodeConnection:
        channel = Channel(address, self._identity, self._worker)
        return NodeConnection(channel, self._worker, self._metadata, lambda: self._open_connection(address))

    # Only the worker may call these methods.

    def _cancel_calls(self) -> None:
        for connection in self._connections:
            connection.cancel_calls()
        self._stop_if_idle()

    def _stop_if_idle(self) -> None:
        if not self._worker.is_client_closed:
            return
        if any(time.monotonic() < commit.expiry_time for commit in self._list_awaited_commits()):
            return
        while self._connections:
            self._connections.pop().close()
        self._worker.stop()
        _open_pools.discard(self)

    def _open_connection(self, address: str) -> NodeConnection:
        connection = self._create_connection(address)
        self._connections.append(connection)
        return connection

    def _add_stream_connection(self, connection: NodeConnection) -> None:
        if self._worker.is_client_closed:
            connection.close()
            return
        self._connections.append(connection)
        self._stream_connections.add(connection)

    def _run_tick(self) -> None:
        for connection in self._connections:
            connection.update_health()
        for endpoint in self._endpoints:
            self._replace_failed_connection(endpoint)
        current = {endpoint.connection for endpoint in self._endpoints} | self._stream_connections
        serving_node_ids = [connection.node_id for connection in self.list_serving_nodes()]
        for connection in list(self._connections):
            # Without a serving alternative, cancellation would only abort calls that may still succeed.
            if serving_node_ids and not connection.is_serving:
                connection.cancel_silent_calls(
                    _LIVE_NODE_TIMEOUT_FACTOR if connection.node_id in serving_node_ids else 1
                )
            if connection not in current and not connection.is_in_use():
                connection.close()
                self._connections.remove(connection)
        self._stop_if_idle()

    def _replace_failed_connection(self, endpoint: _Endpoint) -> None:
        if endpoint.connection.is_serving:
            endpoint.replacement_delay_seconds = 0
            return
        endpoint.failure_seconds += TICK_SECONDS
        if endpoint.failure_seconds < endpoint.replacement_delay_seconds:
            return
        endpoint.connection = self._open_connection(endpoint.address)
        endpoint.failure_seconds = 0
        delay_seconds = 2 * endpoint.replacement_delay_seconds or SILENCE_TIMEOUT_SECONDS
        endpoint.replacement_delay_seconds = min(delay_seconds, _MAX_REPLACEMENT_DELAY_SECONDS)


_starting_pools: set[NodePool] = set()
_open_pools: set[NodePool] = set()


class _PoolCloser:
    """The interpreter later stops daemon threads wherever they are, and can crash if one starts meanwhile."""

    def __del__(self) -> None:
        # The main thread is alive if atexit was only cleared, as multiprocessing does after a fork.
        if not threading.main_thread().is_alive():
            Worker.exiting_thread_id = threading.get_ident()
            deadline = time.monotonic() + _CLOSE_TIMEOUT_SECONDS
            while _starting_pools and time.monotonic() < deadline:
                time.sleep(0.001)
            wait_for_error_reports()
        for pool in _open_pools.copy():
            pool.close_at_exit()


# atexit releases the arguments after its last handler, so handlers that were registered earlier can use a client too.
atexit.register(id, _PoolCloser())

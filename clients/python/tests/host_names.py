"""A host name with several addresses. The driver runs these checks for the conformance suite."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, closing, suppress
from typing import Any
from unittest import mock

import parakv
from parakv._tls import CONNECT_TIMEOUT_SECONDS


def count_connections(listeners: list[socket.socket]) -> int:
    """Accept and close the pending connections."""
    connection_count = 0
    for listener in listeners:
        listener.setblocking(False)
        with suppress(BlockingIOError):
            while True:
                listener.accept()[0].close()
                connection_count += 1
    return connection_count


def prepend_addresses(first_ips: list[str]) -> AbstractContextManager[object]:
    """Make localhost resolve to first_ips, and then to 127.0.0.1."""
    resolve_name = socket.getaddrinfo

    def resolve_with_first_ips(host: str, *arguments: Any, **options: Any) -> list[Any]:
        ips = [*first_ips, "127.0.0.1"] if host == "localhost" else [host]
        return [result for ip in ips for result in resolve_name(ip, *arguments, **options)]

    return mock.patch("socket.getaddrinfo", resolve_with_first_ips)


def relay_client_hello(downstream: socket.socket, port: int) -> None:
    """Forward the first TLS record to port, and all responses. That completes only the client's side of TLS 1.3."""
    with suppress(OSError), downstream, socket.create_connection(("127.0.0.1", port)) as upstream:
        header = downstream.recv(5, socket.MSG_WAITALL)
        upstream.sendall(header + downstream.recv(int.from_bytes(header[3:]), socket.MSG_WAITALL))
        while data := upstream.recv(1 << 16):
            downstream.sendall(data)


def check_failed_address_is_left(create_client: Callable[[], parakv.Client], port: int) -> None:
    """The client's endpoint is localhost:port, whose first address completes handshakes and serves no call."""
    has_connection = threading.Event()

    def accept_connections() -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=relay_client_hello, args=(listener.accept()[0], port), daemon=True).start()
                has_connection.set()

    with socket.create_server(("127.0.0.2", port)) as listener, prepend_addresses(["127.0.0.2"]):
        threading.Thread(target=accept_connections, daemon=True).start()
        with create_client() as client:
            client.open_snapshot()
    if not has_connection.is_set():
        raise AssertionError("the client has not tried the failed address")


def check_silent_addresses_are_tried_once(create_client: Callable[[], parakv.Client], port: int) -> None:
    """The client's endpoint is localhost:port, whose first two addresses accept connections and send nothing."""
    silent_ips = ["127.0.0.2", "127.0.0.3"]
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((ip, port))) for ip in silent_ips]
        stack.enter_context(prepend_addresses(silent_ips))
        # A stall of the machine rightly makes a client try the other addresses again, so a new client repeats the run.
        if all(count_repeated_connections(create_client, listeners) for _ in range(5)):
            raise AssertionError("each client connected to the silent addresses after another had responded")


def count_repeated_connections(create_client: Callable[[], parakv.Client], listeners: list[socket.socket]) -> int:
    """Return the number of connections to listeners that a new client opens after its first call."""
    count_connections(listeners)
    with create_client() as client:
        client.open_snapshot()
        time.sleep(CONNECT_TIMEOUT_SECONDS)
        if count_connections(listeners) == 0:
            raise AssertionError("the client has not tried the silent addresses")
        # Each feed opens a connection.
        for _ in range(5):
            with closing(client.read_changes(client.open_snapshot())) as feed:
                next(feed)
        return count_connections(listeners)

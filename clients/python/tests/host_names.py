"""A host name with several addresses. The driver runs this check for the conformance suite."""

import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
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


def check_silent_addresses_are_tried_once(create_client: Callable[[], parakv.Client], port: int) -> None:
    """The client's endpoint is localhost:port, whose first two addresses accept connections and send nothing."""
    resolve_name = socket.getaddrinfo
    silent_ips = ["127.0.0.2", "127.0.0.3"]

    def resolve_with_silent_addresses(host: str, *arguments: Any, **options: Any) -> list[Any]:
        ips = [*silent_ips, "127.0.0.1"] if host == "localhost" else [host]
        return [result for ip in ips for result in resolve_name(ip, *arguments, **options)]

    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((ip, port))) for ip in silent_ips]
        stack.enter_context(mock.patch("socket.getaddrinfo", resolve_with_silent_addresses))
        client = stack.enter_context(create_client())
        client.open_snapshot()
        time.sleep(CONNECT_TIMEOUT_SECONDS)
        if count_connections(listeners) == 0:
            raise AssertionError("the client has not tried the silent addresses")
        # Each feed opens a connection.
        for _ in range(5):
            with closing(client.read_changes(client.open_snapshot())) as feed:
                next(feed)
        if connection_count := count_connections(listeners):
            raise AssertionError(f"the silent addresses got {connection_count=} after another had responded")

"""Transaction IDs that the client builds, which saves a call per batch. docs/reference/api.md has their layout."""

import os
import struct
import time
import zlib
from collections.abc import Callable

from parakv._call_limits import CallLimits
from parakv.v1.key_value_pb2 import GetClusterResponse

_IDENTITY_LIFETIME_SECONDS = 1
_MAX_RECORD_KEY_BYTES = 4096
# Cluster time can run slow, and this clock fast. The deadline in an ID must have passed at that of its call.
_MIN_CLUSTER_CLOCK_RATE = 0.9


class TransactionIdSource:
    """Builds IDs from a recent result of get_cluster(limits)."""

    def __init__(self, get_cluster: Callable[[CallLimits], GetClusterResponse]) -> None:
        self._get_cluster = get_cluster
        # The response and the time of its receipt. Threads replace the tuple whole, so it needs no lock.
        self._identity: tuple[GetClusterResponse, float] | None = None

    def create_id(self, key: bytes, limits: CallLimits) -> bytes:
        identity = self._identity
        now = time.monotonic()
        # The identity's age also shortens the deadline, which matters for a short timeout.
        if identity is None or now - identity[1] > min(_IDENTITY_LIFETIME_SECONDS, limits.deadline - now):
            identity = (self._get_cluster(limits), time.monotonic())
            self._identity = identity
        cluster, receive_time = identity
        offset_seconds = (limits.deadline - receive_time) * _MIN_CLUSTER_CLOCK_RATE
        deadline_microseconds = (cluster.cluster_time >> 12) + int(offset_seconds * 1e6)
        deadline_timestamp = deadline_microseconds << 12 | cluster.node_id
        header = struct.pack(">BQQ8sI", 1, cluster.cluster_id, deadline_timestamp, os.urandom(8), cluster.incarnation)
        # The node reports a longer key as the operation's error.
        body = header + key[:_MAX_RECORD_KEY_BYTES]
        return body + struct.pack(">I", zlib.crc32(body))

    def discard_identity(self) -> None:
        """Make the next ID use a new GetCluster response, because the node may have restarted."""
        self._identity = None

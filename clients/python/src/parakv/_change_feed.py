"""The consumer of the change feed."""

import math
import time
from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass

from parakv._call_limits import CallLimits
from parakv._errors import RETRYABLE_ERRORS
from parakv._node_connection import NodeConnection
from parakv._node_pool import NodePool
from parakv._responses import check_response
from parakv.v1 import change_feed_pb2 as api

_RESUME_DELAY_SECONDS = 0.1
# Three times the interval at which a node promises a response.
_RESPONSE_TIMEOUT_SECONDS = 3
_MAX_TIMEOUT_FACTOR = 10


@dataclass(frozen=True)
class ChangeEvent:
    """A whole transaction, or progress without changes. Pass timestamp to read_changes to resume."""

    timestamp: int
    changes: list[api.Change]
    deletion_cause: "api.DeletionCause.ValueType" = api.DELETION_CAUSE_UNSPECIFIED
    stall_cause: str = ""


def read_changes(pool: NodePool, request: api.ReadChangesRequest) -> Generator[ChangeEvent, None, None]:
    """Yield each transaction once, in commit order, and resume on another node after a failure."""
    limits = CallLimits(math.inf)
    # The failures since the position last advanced.
    failure_count = 0
    while True:
        # The timeout grows, so that a large response eventually arrives over a slow link.
        timeout_seconds = _RESPONSE_TIMEOUT_SECONDS * min(failure_count + 1, _MAX_TIMEOUT_FACTOR)
        binding_limits = CallLimits(timeout_seconds)
        try:
            with (
                pool.open_stream_connection() as node,
                closing(_read_stream(node, request, limits, timeout_seconds)) as events,
            ):
                node.bind_cluster(binding_limits)
                for event in events:
                    if event.timestamp > request.after_timestamp:
                        request.after_timestamp, failure_count = event.timestamp, 0
                    yield event
        except RETRYABLE_ERRORS as error:
            if error.origin not in (limits, binding_limits):
                raise
            if failure_count > 0:
                yield ChangeEvent(request.after_timestamp, [], stall_cause=str(error))
            failure_count += 1
        if 0 < request.until_timestamp <= request.after_timestamp:
            return
        time.sleep(_RESUME_DELAY_SECONDS)


def _read_stream(
    node: NodeConnection, request: api.ReadChangesRequest, limits: CallLimits, timeout_seconds: float
) -> Generator[ChangeEvent, None, None]:
    """Yield the events of one stream. It has its own timeout, because a gRPC proxy may send the probes elsewhere."""
    requests = iter([limits.encode_request(request)])
    path = "/parakv.v1.ChangeFeed/ReadChanges"
    changes: list[api.Change] = []
    with closing(node.call_stream(path, requests, api.ReadChangesResponse, limits, timeout_seconds)) as responses:
        for response in responses:
            check_response(request, response, limits)
            for transaction in response.transactions:
                changes.extend(transaction.changes)
                if not transaction.is_partial:
                    yield ChangeEvent(transaction.commit_timestamp, changes, transaction.deletion_cause)
                    changes = []
            position = max(request.after_timestamp, response.resolved_timestamp)
            yield ChangeEvent(position, [], stall_cause=response.stall_cause)

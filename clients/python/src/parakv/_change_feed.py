"""The consumer of the change feed."""

import time
from collections.abc import Generator
from contextlib import closing, suppress
from dataclasses import dataclass

from parakv._errors import RETRYABLE_ERRORS
from parakv._node_pool import NodePool, encode_message
from parakv.v1 import change_feed_pb2 as api

_RESUME_DELAY_SECONDS = 0.1


@dataclass(frozen=True)
class ChangeEvent:
    """A whole transaction, or progress without changes. Pass timestamp to read_changes to resume."""

    timestamp: int
    changes: list[api.Change]
    deletion_cause: "api.DeletionCause.ValueType" = api.DELETION_CAUSE_UNSPECIFIED
    stall_cause: str = ""


def read_changes(pool: NodePool, request: api.ReadChangesRequest) -> Generator[ChangeEvent, None, None]:
    """Yield each transaction once, in commit order, and resume on another node after a failure."""
    while True:
        requests = iter([encode_message(request)])
        stream = pool.select_node().call_stream(
            "/parakv.v1.ChangeFeed/ReadChanges", requests, api.ReadChangesResponse, None
        )
        changes: list[api.Change] = []
        with suppress(*RETRYABLE_ERRORS), closing(stream):
            for response in stream:
                for transaction in response.transactions:
                    changes.extend(transaction.changes)
                    if transaction.is_partial:
                        continue
                    request.after_timestamp = transaction.commit_timestamp
                    yield ChangeEvent(transaction.commit_timestamp, changes, transaction.deletion_cause)
                    changes = []
                request.after_timestamp = max(request.after_timestamp, response.resolved_timestamp)
                yield ChangeEvent(request.after_timestamp, [], stall_cause=response.stall_cause)
        if 0 < request.until_timestamp <= request.after_timestamp:
            return
        time.sleep(_RESUME_DELAY_SECONDS)

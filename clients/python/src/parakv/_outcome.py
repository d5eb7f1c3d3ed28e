"""The resolution of a commit that had no definite response."""

import random
import time

from parakv._call_limits import CallLimits
from parakv._errors import RETRYABLE_ERRORS, AmbiguousCommitError, RequestError, TransportError
from parakv._node_connection import SERVICE_PATH, NodeConnection
from parakv._node_pool import NodePool
from parakv.v1 import key_value_pb2 as api

# Exceeds a failover. Contact is lost once no node has served, or the nodes report an unavailable range, for this long.
_CONTACT_TIMEOUT_SECONDS = 2
MAX_OVERRUN_SECONDS = 60
_MAX_QUERY_DELAY_SECONDS = 0.2


def query_outcome(node: NodeConnection, transaction_id: bytes, limits: CallLimits) -> int | None:
    """Return the commit timestamp, or None for an aborted transaction."""
    request = api.GetOutcomeRequest(transaction_id=transaction_id)
    response = node.call_unary(SERVICE_PATH + "GetOutcome", request, api.GetOutcomeResponse, limits)
    if response.outcome == api.OUTCOME_ABORTED:
        return None
    if response.outcome != api.OUTCOME_COMMITTED:
        message = f"GetOutcome returned outcome={api.Outcome.Name(response.outcome)}"
        raise limits.set_origin(RequestError(api.Error(message=message)))
    return response.commit_timestamp


def wait_for_outcome(pool: NodePool, transaction_id: bytes, id_deadline: float, timeout_seconds: float) -> int | None:
    """Ask for the outcome of a commit for timeout_seconds, and beyond that while the client has contact.

    Raise AmbiguousCommitError only after id_deadline, when no write can land, so that any later read is final.
    """
    contact_time = time.monotonic()
    end_time = contact_time + timeout_seconds
    query_timeout_seconds = _CONTACT_TIMEOUT_SECONDS
    while True:
        limits = CallLimits(query_timeout_seconds)
        try:
            return query_outcome(pool.select_node(), transaction_id, limits)
        except RequestError as error:
            if error.origin is not limits:
                raise
            now = time.monotonic()
            is_delayed = isinstance(error, TransportError) and pool.list_serving_nodes()
            if is_delayed or error.reason == api.ERROR_REASON_OVERLOADED:
                contact_time = now
                if now >= limits.deadline:
                    query_timeout_seconds = min(2 * query_timeout_seconds, MAX_OVERRUN_SECONDS)
            give_up_time = min(max(end_time, contact_time + _CONTACT_TIMEOUT_SECONDS), end_time + MAX_OVERRUN_SECONDS)
            # Even a definite failure of the query says nothing about the commit.
            if not isinstance(error, RETRYABLE_ERRORS) or now >= give_up_time:
                time.sleep(max(id_deadline - now, 0))
                raise AmbiguousCommitError(transaction_id) from error
        time.sleep(random.uniform(0, _MAX_QUERY_DELAY_SECONDS))

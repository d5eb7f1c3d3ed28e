"""The retry loop, and the resolution of ambiguous commits."""

import random
import re
import threading
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Generic, Self, TypeVar

from google.protobuf.message import Message

from parakv._call_limits import CallLimits
from parakv._change_feed import ChangeEvent, read_changes
from parakv._errors import (
    CLIENT_ERRORS,
    RETRYABLE_ERRORS,
    AmbiguousCommitError,
    ClientClosedError,
    RequestError,
    TransportError,
    UnavailableError,
)
from parakv._node_connection import SERVICE_PATH, NodeConnection
from parakv._node_pool import NodePool
from parakv._outcome import MAX_OVERRUN_SECONDS, query_outcome, wait_for_outcome
from parakv._requests import Bytes, copy_operations, encode_keys, encode_span, scan_pages
from parakv._responses import Response
from parakv._tls import TlsIdentity
from parakv._transaction import Transaction, TransactionStream
from parakv.v1 import key_value_pb2 as api
from parakv.v1.change_feed_pb2 import ReadChangesRequest

_MAX_BACKOFF_SECONDS = 0.2

Value = TypeVar("Value")


@dataclass(frozen=True)
class CommitResult:
    """balances has one entry per add with with_result. It is None if it was unreadable, or is no longer an integer."""

    commit_timestamp: int
    balances: list[int | None]


@dataclass(frozen=True)
class TransactionResult(CommitResult, Generic[Value]):
    """value is the result of the callback in the attempt that committed."""

    value: Value


class _CallbackError(Exception):
    """Carries a caller's exception through the retry loop, which must not retry it."""

    def __init__(self, error: Exception) -> None:
        self.error = error


def _parse_balance(text: bytes) -> int | None:
    return int(text) if re.fullmatch(rb"-?\d{1,39}", text) else None


def _is_ambiguity_of(error: BaseException, transaction_id: bytes) -> bool:
    return isinstance(error, AmbiguousCommitError) and error.transaction_id == transaction_id


class Client:
    """A client of one cluster, for any number of threads. Create it after any fork.

    endpoints are the HOST:PORT of nodes or load balancers. tls_directory has ca.crt, tls.crt, tls.key and
    any ca.crl. timeout_seconds limits a call with its retries. The resolution of its commit may take longer.
    """

    def __init__(
        self, endpoints: Sequence[str], *, tls_directory: str | Path | None = None, timeout_seconds: float = 10
    ) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError("endpoints must be a non-empty list of HOST:PORT")
        if not 0 < timeout_seconds <= 300:
            raise ValueError(f"timeout_seconds={timeout_seconds} must be in (0, 300]")
        self._timeout_seconds = timeout_seconds
        self._pool = NodePool(endpoints, None if tls_directory is None else TlsIdentity(Path(tls_directory)))
        self._deadline_by_interrupted_id: dict[bytes, float] = {}
        # It is reentrant, because a signal handler may commit.
        self._timestamp_lock = threading.RLock()
        self._highest_commit_timestamp = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """End the calls in progress, and close the connections once the commits that were sent have their outcomes."""
        self._pool.close()

    def commit_batch(self, operations: Iterable[api.Operation]) -> CommitResult:
        """Apply operations in order, all or none, at most once."""
        batch = copy_operations(operations)
        if not batch:
            raise ValueError("operations must not be empty")

        def run_attempt(node: NodeConnection, limits: CallLimits, options: api.TransactionOptions) -> CommitResult:
            transaction_id = node.transaction_ids.create_id(batch[0].key, limits)
            request = api.CommitBatchRequest(transaction_id=transaction_id, operations=batch, options=options)
            return self._resolve_commit(
                limits,
                transaction_id,
                limits.deadline,
                batch,
                lambda: node.call_unary(SERVICE_PATH + "CommitBatch", request, api.CommitResponse, limits),
            )

        return self._retry_attempts(run_attempt)

    def run_transaction(self, callback: Callable[[Transaction], Value]) -> TransactionResult[Value]:
        """Run callback and commit, and repeat both after a retryable abort. An exception from callback rolls back."""

        def run_attempt(
            node: NodeConnection, limits: CallLimits, options: api.TransactionOptions
        ) -> TransactionResult[Value]:
            with closing(TransactionStream(node, options, limits)) as transaction:
                try:
                    value = callback(transaction)
                except Exception as error:
                    if error is transaction.failure:
                        raise
                    raise _CallbackError(error) from None
                if isinstance(value, Awaitable | Generator | AsyncGenerator):
                    raise TypeError(f"callback returned type={type(value).__name__}, which cannot run in a transaction")
                transaction_id = transaction.prepare_commit()
                if not transaction_id:
                    return TransactionResult(0, [], value)
                result = self._resolve_commit(
                    limits, transaction_id, transaction.id_deadline, transaction.operations, transaction.send_commit
                )
                return TransactionResult(result.commit_timestamp, result.balances, value)

        try:
            return self._retry_attempts(run_attempt)
        except _CallbackError as wrapper:
            callback_error = wrapper.error
        raise callback_error

    def get_rows(self, keys: Iterable[Bytes], *, read_timestamp: int = 0) -> list[api.Row]:
        """Return one row per key, from one snapshot: the newest, or that of read_timestamp."""
        request = api.GetRequest(keys=encode_keys(keys), read_timestamp=read_timestamp)
        return list(self._retry_unary("Get", request, api.GetResponse).rows)

    def scan_rows(
        self,
        start: Bytes = b"",
        end: Bytes = b"",
        *,
        reverse: bool = False,
        limit: int | None = None,
        read_timestamp: int = 0,
    ) -> Iterator[api.Row]:
        """Yield the rows from start, inclusive, to end, exclusive, from one snapshot. The timeout is per page."""
        request = api.ScanRequest(span=encode_span(start, end), reverse=reverse, read_timestamp=read_timestamp)
        return scan_pages(request, limit, lambda page: self._retry_unary("Scan", page, api.ScanResponse))

    def open_snapshot(self) -> int:
        """Return a timestamp that includes every transaction acknowledged before the call."""
        return self._retry_unary("OpenSnapshot", api.OpenSnapshotRequest(), api.OpenSnapshotResponse).read_timestamp

    def read_changes(
        self, after: int, *, until: int = 0, spans: Iterable[tuple[Bytes, Bytes]] = ()
    ) -> Generator[ChangeEvent, None, None]:
        """Yield the transactions above the timestamp after, in order, each once. It retries until close()."""
        encoded_spans = [encode_span(start, end) for start, end in spans]
        return read_changes(
            self._pool, ReadChangesRequest(spans=encoded_spans, after_timestamp=after, until_timestamp=until)
        )

    def get_outcome(self, transaction_id: bytes) -> int | None:
        """Return the commit timestamp of transaction_id, or None if it is aborted. It aborts an undecided one."""
        try:
            commit_timestamp = self._retry_attempts(lambda node, limits, _: query_outcome(node, transaction_id, limits))
        except (RequestError, ClientClosedError) as error:
            # Even a definite failure of the query says nothing about the commit.
            raise AmbiguousCommitError(transaction_id) from error
        self._observe_commit(commit_timestamp or 0)
        return commit_timestamp

    def _observe_commit(self, commit_timestamp: int) -> None:
        with self._timestamp_lock:
            self._highest_commit_timestamp = max(self._highest_commit_timestamp, commit_timestamp)

    def _resolve_commit(
        self,
        limits: CallLimits,
        transaction_id: bytes,
        id_deadline: float,
        operations: list[api.Operation],
        send_commit: Callable[[], api.CommitResponse],
    ) -> CommitResult:
        """Call send_commit. Raise a RequestError only with proof that transaction_id did not commit."""
        with self._pool.track_commit(id_deadline + self._timeout_seconds + MAX_OVERRUN_SECONDS):
            try:
                limits.commit_id = transaction_id
                try:
                    response = send_commit()
                except TransportError as error:
                    if error.origin is not limits:
                        raise
                    commit_timestamp = wait_for_outcome(self._pool, transaction_id, id_deadline, self._timeout_seconds)
                    if commit_timestamp is None:
                        raise
                    self._observe_commit(commit_timestamp)
                    return CommitResult(commit_timestamp, self._read_balances(operations, commit_timestamp))
            except BaseException as error:
                if isinstance(error, RequestError) and error.origin is limits:
                    limits.commit_id = b""
                elif not _is_ambiguity_of(error, transaction_id):
                    self._deadline_by_interrupted_id[transaction_id] = id_deadline
                raise
        self._observe_commit(response.commit_timestamp)
        return CommitResult(
            response.commit_timestamp, [_parse_balance(balance.value.encode()) for balance in response.balances]
        )

    def _settle_interrupted_commits(self, node: NodeConnection, limits: CallLimits) -> None:
        """Decide the commits that a signal handler's exception has left open, so that none lands after a later read."""
        for transaction_id, id_deadline in self._deadline_by_interrupted_id.copy().items():
            if time.monotonic() < id_deadline:
                self._observe_commit(query_outcome(node, transaction_id, limits) or 0)
            self._deadline_by_interrupted_id.pop(transaction_id, None)

    def _read_balances(self, operations: list[api.Operation], commit_timestamp: int) -> list[int | None]:
        keys = [operation.key for operation in operations if operation.with_result]
        try:
            rows = self.get_rows(keys, read_timestamp=commit_timestamp) if keys else []
        except (RequestError, ClientClosedError):
            # The transaction has committed, so a failed read must not fail the call.
            return [None] * len(keys)
        return [_parse_balance(row.value) for row in rows]

    def _retry_unary(self, method_name: str, request: Message, response_class: type[Response]) -> Response:
        return self._retry_attempts(
            lambda node, limits, _: node.call_unary(SERVICE_PATH + method_name, request, response_class, limits)
        )

    def _retry_attempts(
        self, run_attempt: Callable[[NodeConnection, CallLimits, api.TransactionOptions], Value]
    ) -> Value:
        """Repeat run_attempt on the next node after each retryable error, until the timeout."""
        limits = CallLimits(self._timeout_seconds)
        priority = 0
        max_backoff_seconds = 0.001
        while True:
            self._pool.check_open()
            node = self._pool.select_node()
            try:
                node.bind_cluster(limits)
                self._settle_interrupted_commits(node, limits)
                options = api.TransactionOptions(priority=priority, after_timestamp=self._highest_commit_timestamp)
                return run_attempt(node, limits, options)
            except CLIENT_ERRORS as error:
                if limits.commit_id and not _is_ambiguity_of(error, limits.commit_id):
                    # The caller would take a signal handler's error for the result of this commit.
                    raise AmbiguousCommitError(limits.commit_id) from error
                if not isinstance(error, RETRYABLE_ERRORS) or error.origin is not limits:
                    raise
                if isinstance(error, UnavailableError):
                    node.transaction_ids.discard_identity()
                else:
                    limits.retry_locks.record_conflict(error.key)
                max_backoff_seconds = min(2 * max_backoff_seconds, _MAX_BACKOFF_SECONDS)
                backoff_seconds = random.uniform(0, max_backoff_seconds)
                if backoff_seconds >= limits.get_remaining_seconds():
                    raise
                priority = error.detail.priority or priority
            time.sleep(backoff_seconds)

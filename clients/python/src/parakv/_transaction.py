"""Interactive transactions."""

import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from queue import SimpleQueue
from typing import Protocol

from parakv._call_limits import CallLimits
from parakv._errors import convert_status
from parakv._node_connection import SERVICE_PATH, NodeConnection
from parakv._requests import Bytes, copy_operations, encode_keys, encode_span, scan_pages
from parakv._responses import check_response
from parakv.v1 import key_value_pb2 as api


class Transaction(Protocol):
    """One attempt of a serializable transaction, for one thread at a time. Reads see its own writes."""

    def get_rows(self, keys: Iterable[Bytes], *, for_update: bool = False) -> list[api.Row]:
        """Return one row per key. for_update makes other writers of the keys wait."""

    def scan_rows(
        self, start: Bytes = b"", end: Bytes = b"", *, reverse: bool = False, limit: int | None = None
    ) -> Iterator[api.Row]:
        """Yield the rows from start, inclusive, to end, exclusive. An empty end is the end of the key space."""

    def add_operations(self, *operations: api.Operation) -> None:
        """Buffer operations until the next read or the commit, which reports their failure."""


class TransactionStream:
    """Runs a Transaction on one Transact stream."""

    def __init__(self, node: NodeConnection, options: api.TransactionOptions, limits: CallLimits) -> None:
        self.operations: list[api.Operation] = []
        # The first error of a step. Every later step raises it.
        self.failure: BaseException | None = None
        # The value of time.monotonic() by which the deadline in the transaction's ID has passed.
        self.id_deadline = 0.0
        self._options = options
        self._limits = limits
        self._requests: SimpleQueue[bytes] = SimpleQueue()
        # No step is empty, so b"" closes the sending side.
        requests = iter(self._requests.get, b"")
        self._responses = node.call_stream(SERVICE_PATH + "Transact", requests, api.TransactionStepResponse, limits)
        self._transaction_id = b""
        self._sent_operation_count = 0
        self._step_count = 0
        self._is_finished = False
        # Held during each step, and from prepare_commit on. Nothing waits for it.
        self._step_lock = threading.Lock()

    def get_rows(self, keys: Iterable[Bytes], *, for_update: bool = False) -> list[api.Row]:
        with self._record_failure():
            request = api.GetRequest(keys=encode_keys(keys), for_update=for_update)
        return list(self._run_read(api.TransactionStep(get=request)).get.rows)

    def scan_rows(
        self, start: Bytes = b"", end: Bytes = b"", *, reverse: bool = False, limit: int | None = None
    ) -> Iterator[api.Row]:
        with self._record_failure():
            request = api.ScanRequest(span=encode_span(start, end), reverse=reverse)
            return scan_pages(request, limit, lambda page: self._run_read(api.TransactionStep(scan=page)).scan)

    def add_operations(self, *operations: api.Operation) -> None:
        with self._record_failure():
            self._check_open()
            self.operations.extend(copy_operations(operations))

    def prepare_commit(self) -> bytes:
        """Return the ID that the commit needs, or b"" if the transaction has no read and no operation."""
        self._check_open()
        self._is_finished = True
        if not self._step_lock.acquire(blocking=False):
            raise RuntimeError("the transaction's callback returned before its reads had finished")
        if self._step_count == 0 and self.operations:
            self._send_step(api.TransactionStep())
        return self._transaction_id

    def send_commit(self) -> api.CommitResponse:
        step = api.TransactionStep(transaction_id=self._transaction_id, commit=api.CommitTransaction())
        return self._send_step(step).commit

    def close(self) -> None:
        """End the stream, which rolls the transaction back unless it has committed."""
        self._is_finished = True
        self._responses.close()
        self._requests.put(b"")

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        """Make an exception fail the transaction, so that catching it cannot commit a part of the work."""
        try:
            yield
        except BaseException as error:
            self.failure = self.failure or error
            raise

    def _check_open(self) -> None:
        if self._is_finished:
            raise RuntimeError("the transaction was used after its callback returned")
        if self.failure is not None:
            raise self.failure

    def _run_read(self, step: api.TransactionStep) -> api.TransactionStepResponse:
        with self._record_failure():
            self._check_open()
            if not self._step_lock.acquire(blocking=False):
                raise RuntimeError("the transaction was used by two threads at once")
            self._limits.retry_locks.mark_read(step)
            response = self._send_step(step)
            self._step_lock.release()
            return response

    def _send_step(self, step: api.TransactionStep) -> api.TransactionStepResponse:
        if self.failure is not None:
            raise self.failure
        self._step_count += 1
        step.step_number = self._step_count
        if self._step_count == 1:
            step.begin.options.CopyFrom(self._options)
        step.operations.extend(self.operations[self._sent_operation_count :])
        self._sent_operation_count += len(step.operations)
        self._requests.put(self._limits.encode_request(step))
        if step.HasField("commit"):
            self._requests.put(b"")
        remaining_seconds = self._limits.get_remaining_seconds()
        response = next(self._responses, None)
        if response is None:
            raise self._limits.set_origin(convert_status("UNAVAILABLE", "the Transact stream ended without a response"))
        check_response(step, response, self._limits)
        if not self._transaction_id:
            self._transaction_id = response.transaction_id
            # The node counts the timeout from the stream's arrival, which precedes its first response.
            self.id_deadline = time.monotonic() + remaining_seconds
        return response

"""The thread that owns a client's grpcio objects."""

import threading
import time
from collections.abc import Callable
from queue import Empty, SimpleQueue

TICK_SECONDS = 0.1
ERROR_REPORT_TIMEOUT_SECONDS = 1

# The latest time at which a call of a closed client has returned to each daemon thread.
_return_time_by_thread_id: dict[int | None, float] = {}


def wait_for_error_reports() -> None:
    """Wait while a daemon thread may be printing the error of a closed client. Only the exiting thread may call this.

    The wait for a thread ends with that thread, at its next call, or ERROR_REPORT_TIMEOUT_SECONDS after its error.
    """
    for thread in threading.enumerate():
        while thread.ident != threading.get_ident() and thread in threading.enumerate():
            return_time = _return_time_by_thread_id.get(thread.ident)
            if return_time is None or time.monotonic() >= return_time + ERROR_REPORT_TIMEOUT_SECONDS:
                break
            time.sleep(0.001)


class Worker:
    """Runs tasks in order on one thread.

    A signal handler can raise an exception, or call the client, at any point of the main thread. Within grpcio, that
    leaves a lock held for ever. Callers therefore use only SimpleQueue, whose methods are atomic and reentrant.
    The thread's frame also keeps those objects alive, so the interpreter's exit runs none of their finalizers.
    """

    # The thread that finalizes the interpreter, once the last atexit handler has returned.
    # The value on the class applies to the workers of closed and new clients.
    exiting_thread_id: int | None = None

    def __init__(self, run_tick: Callable[[], None]) -> None:
        self._run_tick = run_tick
        self._tasks: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._tick_time = 0.0
        self._is_stopped = False
        self.is_client_closed = False
        self.thread = threading.Thread(target=self._run_tasks, name="parakv-worker", daemon=True)

    def submit_task(self, task: Callable[[], None]) -> bool:
        """Queue task. Return False if the worker has stopped, in which case task may not run."""
        self._tasks.put(task)
        return not self._is_stopped

    def stop(self) -> None:
        """End the thread after the queued tasks. Only a task may call this."""
        self._is_stopped = True

    def block_daemon_thread_at_exit(self) -> None:
        """Never return to a daemon thread that the interpreter is about to stop.

        The thread would report the error of its call. If it is stopped with the lock of stderr, the process aborts.
        """
        # Either wait_for_error_reports finds this entry, or this thread observes the exit.
        if self.is_client_closed and threading.current_thread().daemon:
            _return_time_by_thread_id[threading.get_ident()] = time.monotonic()
        if self.is_daemon_thread_at_exit():
            _return_time_by_thread_id.pop(threading.get_ident(), None)
            threading.Event().wait()

    def is_daemon_thread_at_exit(self) -> bool:
        return self.exiting_thread_id not in (None, threading.get_ident()) and threading.current_thread().daemon

    def _run_tasks(self) -> None:
        while not self._is_stopped:
            remaining_seconds = self._tick_time - time.monotonic()
            if remaining_seconds <= 0:
                # A tick queues behind the responses that have arrived, so that a backlog is not taken for silence.
                self._tick_time = float("inf")
                self._tasks.put(self._finish_tick)
                continue
            try:
                task = self._tasks.get(timeout=min(remaining_seconds, TICK_SECONDS))
            except Empty:
                continue
            task()
        while not self._tasks.empty():
            self._tasks.get()()

    def _finish_tick(self) -> None:
        if not self._is_stopped:
            self._run_tick()
        self._tick_time = time.monotonic() + TICK_SECONDS

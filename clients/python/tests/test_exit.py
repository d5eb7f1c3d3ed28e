"""Tests of the interpreter's exit."""

import os
import subprocess
import sys
import unittest

# The handler is registered first, so it runs last.
PROGRAM = """
import atexit, socket

@atexit.register
def read_at_exit():
    try:
        client.get_rows(["key"])
    except Exception as error:
        print(isinstance(error, parakv.UnavailableError))

import parakv
silent_server = socket.create_server(("127.0.0.1", 0))
client = parakv.Client([f"127.0.0.1:{silent_server.getsockname()[1]}"], timeout_seconds=0.2)
"""

# atexit releases this argument after those that were registered earlier.
PROGRAM_WITH_THREAD_REPORT = (
    PROGRAM
    + """
import threading

class Reporter:
    def __del__(self):
        print(any(thread.name == "parakv-worker" for thread in threading.enumerate()))

atexit.register(id, Reporter())
"""
)

# The finalizer of Reporter runs after the client's, and extends the time in which a daemon thread could log an error.
PROGRAM_WITH_DAEMON_THREADS = """
import atexit, logging, socket, threading, time

@atexit.register
def join_thread_at_exit():
    can_call.set()
    joined_thread.join()

import parakv
silent_server = socket.create_server(("127.0.0.1", 0))
endpoints = [f"127.0.0.1:{silent_server.getsockname()[1]}"]
client = parakv.Client(endpoints, timeout_seconds=300)
short_timeout_client = parakv.Client(endpoints, timeout_seconds=0.2)
can_call, is_closed = threading.Event(), threading.Event()

def print_error(client):
    try:
        client.get_rows(["key"])
    except Exception as error:
        print(type(error).__name__)

def run_calls(call):
    while True:
        try:
            call()
        except Exception:
            logging.exception("the call failed")

class Reporter:
    def __del__(self):
        is_closed.set()
        time.sleep(0.5)
        print_error(client)
        client.close()

for call in [
    lambda: client.get_rows(["key"]),
    lambda: client.commit_batch([parakv.put("key", "value")]),
    lambda: client.run_transaction(lambda transaction: transaction.get_rows(["key"])),
    lambda: next(client.read_changes(1)),
    lambda: is_closed.wait() and client.get_rows(["key"]),
]:
    threading.Thread(target=run_calls, args=(call,), daemon=True).start()
joined_thread = threading.Thread(target=lambda: can_call.wait() and print_error(short_timeout_client), daemon=True)
joined_thread.start()
atexit.register(id, Reporter())
"""

PROGRAM_WITH_NEW_AND_CLOSED_CLIENTS = """
import atexit, socket, threading, time
import parakv
silent_server = socket.create_server(("127.0.0.1", 0))
endpoints = [f"127.0.0.1:{silent_server.getsockname()[1]}"]
closed_client = parakv.Client(endpoints)
closed_client.close()
is_exiting, is_starting, outcomes = threading.Event(), threading.Event(), []

def record_outcome(call):
    is_exiting.wait()
    try:
        outcomes.append(type(call()).__name__)
    except Exception as error:
        outcomes.append(type(error).__name__)

class Reporter:
    def __del__(self):
        is_exiting.set()
        time.sleep(0.5)
        print(outcomes)

for call in [lambda: parakv.Client(endpoints), lambda: closed_client.get_rows(["key"])]:
    threading.Thread(target=record_outcome, args=(call,), daemon=True).start()
atexit.register(id, Reporter())

# The exit begins while a constructor starts its worker.
def start_thread_late(thread, start_thread=threading.Thread.start):
    if thread.name == "parakv-worker":
        is_starting.set()
        time.sleep(0.2)
    start_thread(thread)

threading.Thread.start = start_thread_late
threading.Thread(target=parakv.Client, args=(endpoints,), daemon=True).start()
is_starting.wait()
"""

# The thread has the lock of stderr until 0.5 s after the last handler, as if it had been preempted in its write.
PROGRAM_WITH_CLOSE_BEFORE_THE_EXIT = """
import atexit, io, socket, sys, threading, time
is_exiting, is_writing = threading.Event(), threading.Event()

@atexit.register
def wait_for_write():
    is_exiting.set()
    is_writing.wait()

import parakv
parakv._worker.ERROR_REPORT_TIMEOUT_SECONDS = 300
silent_server = socket.create_server(("127.0.0.1", 0))
client = parakv.Client([f"127.0.0.1:{silent_server.getsockname()[1]}"], timeout_seconds=300)
atexit.register(client.close)

class SlowFile(io.FileIO):
    def write(self, data):
        is_writing.set()
        time.sleep(0.5)
        return super().write(data)

def print_errors():
    for _ in range(int(sys.argv[1])):
        try:
            client.get_rows(["key"])
        except Exception as error:
            is_exiting.wait()
            print(type(error).__name__, file=sys.stderr, flush=True)

sys.stderr = io.TextIOWrapper(io.BufferedWriter(SlowFile(2, "w", closefd=False)))
threading.Thread(target=print_errors, daemon=True).start()
"""

# From Python 3.13, multiprocessing clears the handlers in each forked process.
PROGRAM_WITH_CLEARED_HANDLERS = """
import atexit, socket, threading
import parakv
silent_server = socket.create_server(("127.0.0.1", 0))
endpoints = [f"127.0.0.1:{silent_server.getsockname()[1]}"]
atexit._clear()
thread = threading.Thread(target=lambda: parakv.Client(endpoints).close(), daemon=True)
thread.start()
thread.join()
"""


class ExitTest(unittest.TestCase):
    def test_open_client_serves_exit_handlers_and_does_not_delay_the_exit(self) -> None:
        output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True, timeout=120)
        self.assertEqual(output, "True\n")

    def test_worker_has_stopped_after_the_last_exit_handler(self) -> None:
        output = subprocess.check_output([sys.executable, "-c", PROGRAM_WITH_THREAD_REPORT], text=True, timeout=120)
        self.assertEqual(output, "True\nFalse\n")

    def test_exit_raises_no_error_in_daemon_threads_and_blocks_no_handler_or_finalizer(self) -> None:
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONUNBUFFERED"}
        command = [sys.executable, "-c", PROGRAM_WITH_DAEMON_THREADS]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, env=environment, check=False)
        self.assertEqual(result.stderr[-1000:], "")
        self.assertEqual((result.returncode, result.stdout), (0, "TransportError\nClientClosedError\n"))

    def test_exit_blocks_daemon_threads_with_new_or_closed_clients(self) -> None:
        command = [sys.executable, "-c", PROGRAM_WITH_NEW_AND_CLOSED_CLIENTS]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        self.assertEqual((result.returncode, result.stdout, result.stderr[-1000:]), (0, "[]\n", ""))

    def test_exit_waits_for_a_daemon_thread_that_reports_the_error_of_a_closed_client(self) -> None:
        # The thread ends after one call, or is blocked in the second.
        for call_count in (1, 2):
            with self.subTest(call_count=call_count):
                command = [sys.executable, "-c", PROGRAM_WITH_CLOSE_BEFORE_THE_EXIT, str(call_count)]
                result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
                self.assertEqual((result.returncode, result.stderr[-1000:]), (0, "ClientClosedError\n"))

    def test_clearing_exit_handlers_blocks_no_new_client(self) -> None:
        subprocess.run([sys.executable, "-c", PROGRAM_WITH_CLEARED_HANDLERS], timeout=120, check=True)

"""Tests of the interpreter's exit."""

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


class ExitTest(unittest.TestCase):
    def test_open_client_serves_exit_handlers_and_does_not_delay_the_exit(self) -> None:
        output = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True, timeout=120)
        self.assertEqual(output, "True\n")

    def test_worker_has_stopped_after_the_last_exit_handler(self) -> None:
        output = subprocess.check_output([sys.executable, "-c", PROGRAM_WITH_THREAD_REPORT], text=True, timeout=120)
        self.assertEqual(output, "True\nFalse\n")

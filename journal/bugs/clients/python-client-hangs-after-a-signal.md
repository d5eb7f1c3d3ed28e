# The Python client hung after a signal handler, and at exit

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** After a `KeyboardInterrupt` in a call, later calls and `close()` blocked for ever. `close()` in a handler deadlocked.
About 1 in 200 processes that ended with an open feed never exited.

**Cause.** grpcio ran on the caller's thread. An exception in its `Condition` left that lock held, a handler took the client's own
lock again, and the finalizer of a feed waited for a lock of a stopped daemon thread.

**Fix.** One worker thread owns all grpcio objects (`_worker.py`, `_channel.py`), and replaces the probe threads. Callers use only
`SimpleQueue`, with a timeout. `close()` sets a flag and queues a task. Closing clients in `atexit` was tried and removed: it broke handlers that
were registered before the import (`test_exit.py`), and the main thread no longer takes any lock of grpcio.

**Test.** `TestPythonClientSurvivesSignalHandlers` raises, and closes, at the points of a call where Python checks for signals,
and requires that grpcio never runs on the calling thread.

**Cost and limits.** Each call changes threads twice more, and each stream has one more thread.
On 3 busy cores, in three alternating runs with 16 threads, a batch took 642 to 844 µs of CPU time instead of 745 to 937, and
a transaction 3,535 to 4,448 instead of 2,961 to 3,156.

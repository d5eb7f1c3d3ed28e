# A Python process aborted at its exit beside daemon threads that log

**Found by** a model that wrote none of the code, testing [the fix of a crash at exit](python-crashes-at-exit.md). That fix caused it.

**Symptom.** With daemon threads that call the client and report its errors, 45 of 101 processes died of SIGABRT: `could not acquire lock for <_io.BufferedWriter name='<stderr>'>`. Some exits took 2 s. `PYTHONUNBUFFERED` hides it.

**Cause.** Closing the clients just before finalization woke each daemon thread with an error. The interpreter then stopped one that held the lock of stderr, and the last flush aborted.

**Fix.** The clients are still closed after the last `atexit` handler, so no thread starts during finalization. From then on a daemon thread's call never returns, as if the interpreter had already stopped that thread.
The exiting thread gets `ClientClosedError`, so a finalizer cannot hang. The worker also ignores commits that start during the exit, for which it waited 2 s.

**Test.** `test_exit_raises_no_error_in_daemon_threads_and_blocks_no_handler_or_finalizer` failed without it. The finder's script had no abort in 36 processes, nor in 120 further ones with 8 and 32 threads, whose longest run took 0.8 s.

## New and closed clients

**Found by** a model that wrote none of the code, testing that fix. With one client per call, 9 of 292 processes died of SIGSEGV.

**Cause.** Only open clients observed the exit. A later client started its worker during finalization, and a closed one still raised errors.
A client also counted as open before its worker had started, so `join` could raise and leave the other clients open.

**Fix.** The exit now applies to all clients, and waits up to 2 s for constructors that are starting a worker. This needs the main thread to have ended,
because `atexit._clear()`, which newer versions of `multiprocessing` call after a fork, also runs the finalizer.

**Test.** `test_exit_blocks_daemon_threads_with_new_or_closed_clients` failed without it. The finder's script then had no crash in 370 processes with one client per call.

## A close just before the exit

**Found by** the same model. It stayed open in v0.2.1.

**Symptom.** With `atexit.register(client.close)` or a `close()` at the program's end, and daemon threads that print the error, processes still died of SIGABRT.

**Cause.** Those errors are raised before the last handler, as `close()` promises, and a handler may join such a thread, so the client cannot block it.
The abort is CPython's: without the client, 57 of 60 processes aborted whose daemon threads raised an error just before the exit. But the client wakes all those threads at that moment.

**Fix.** A closed client records when it has returned to a daemon thread. After the last handler, the exit waits until that thread has ended or is blocked in its next call, for at most 1 s from the error.

**Test.** `test_exit_waits_for_a_daemon_thread_that_reports_the_error_of_a_closed_client` failed without it. With uncaught errors in 8 threads on a loaded machine,
the finder's script aborted 120 of 160 processes before, and none after. Their longest run took 0.5 s.

**Cost and limits.** A daemon thread that catches the error and then waits for something else delays the exit by up to 1 s. One that still prints after that second can abort the process, like any daemon thread.

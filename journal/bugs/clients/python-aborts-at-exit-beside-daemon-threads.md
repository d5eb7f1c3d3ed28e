# A Python process aborted at its exit beside daemon threads that log

**Found by** a model that wrote none of the code, testing [the fix of a crash at exit](python-crashes-at-exit.md). That fix caused it.

**Symptom.** With daemon threads that call the client and report its errors, 45 of 101 processes died of SIGABRT: `could not acquire lock for <_io.BufferedWriter name='<stderr>'>`. Some exits took 2 s. `PYTHONUNBUFFERED` hides it.

**Cause.** Closing the clients just before finalization woke each daemon thread with an error. The interpreter then stopped one that held the lock of stderr, and the last flush aborted.

**Fix.** The clients are still closed after the last `atexit` handler, so no thread starts during finalization. From then on a daemon thread's call never returns, as if the interpreter had already stopped that thread.
The exiting thread gets `ClientClosedError`, so a finalizer cannot hang. The worker also ignores commits that start during the exit, for which it waited 2 s.

**Test.** `test_exit_raises_no_error_in_daemon_threads_and_blocks_no_handler_or_finalizer` failed without it. The finder's script had no abort in 36 processes, nor in 120 further ones with 8 and 32 threads, whose longest run took 0.8 s.

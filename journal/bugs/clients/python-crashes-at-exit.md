# A Python process crashed at its exit beside daemon threads

**Found by** a model that wrote none of the code, testing the fixes of the clients.

**Symptom and cause.** With daemon threads in `run_transaction`, 12 of 1,085 processes died of SIGSEGV, and 60 of 880 with v0.1.1. A thread of a `Transact` stream started while the interpreter finalized.

**Fix.** Open clients are closed at the exit. An `atexit` handler for that was tried first, but it ran before the handlers that a program had registered before its import, which then found a closed client.
So the finalizer of a handler's argument closes them, which `atexit` releases after its last handler.

**Test.** `test_worker_has_stopped_after_the_last_exit_handler`.

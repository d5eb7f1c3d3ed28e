# The Python client deadlocked when an abandoned feed was collected

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** All threads of a `Client` blocked for ever within a second, in a program that left feeds in reference cycles.

**Cause.** The collector ran the feed's finalizer inside the connection's lock, and the finalizer took that lock again.

**Fix.** That of [the hangs after signals](python-client-hangs-after-a-signal.md): a finalizer only queues a task for the worker.

**Test.** `finalize_feed_at_each_point` of `TestPythonClientSurvivesSignalHandlers`.

"""The reads that a retry locks, so that the writers of a hot key cannot abort every attempt."""

from parakv.v1 import key_value_pb2 as api

# Above this, every read is locked. A conflict names one key, so each key with writers would otherwise need an attempt.
_MAX_CONFLICT_KEY_COUNT = 2


class RetryLocks:
    """The conflicts of one transaction's attempts."""

    def __init__(self) -> None:
        self._keys: set[bytes] = set()
        self._conflict_count = 0

    def record_conflict(self, key: bytes) -> None:
        self._conflict_count += 1
        if key:
            self._keys.add(key)

    def mark_read(self, step: api.TransactionStep) -> None:
        """Lock a key after one conflict on it, and a span after two, because that delays all its writers."""
        locks_all = len(self._keys) > _MAX_CONFLICT_KEY_COUNT
        if step.HasField("get"):
            if not step.get.for_update and (locks_all or not self._keys.isdisjoint(step.get.keys)):
                step.get.for_update = step.get.is_retry_lock = True
            return
        start, end = step.scan.span.start, step.scan.span.end
        if locks_all or (
            self._conflict_count > 1 and any(start <= key and (key < end or not end) for key in self._keys)
        ):
            step.scan.for_update = step.scan.is_retry_lock = True

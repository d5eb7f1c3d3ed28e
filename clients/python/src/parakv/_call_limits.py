"""The limits on the time and the size of a call."""

import time

from google.protobuf.message import Message

from parakv._errors import LimitExceededError, RequestError
from parakv._retry_locks import RetryLocks
from parakv.v1 import key_value_pb2 as api

MAX_MESSAGE_BYTES = 32 << 20
SILENCE_TIMEOUT_SECONDS = 0.75
# A probe waits behind an upload, for which this allows 10 s per MiB.
_UPLOAD_SECONDS_PER_BYTE = 10 / (1 << 20)


class CallLimits:
    """The limits and the state that all attempts of a call share. timeout_seconds may be infinite."""

    def __init__(self, timeout_seconds: float) -> None:
        self.deadline = time.monotonic() + timeout_seconds
        # Doubles with each cancellation, so that a call on a slow link eventually completes.
        self.silence_seconds = SILENCE_TIMEOUT_SECONDS
        # The time that the latest request may need for its upload.
        self.upload_seconds = 0.0
        # The ID of the attempt that may have committed.
        self.commit_id = b""
        self.retry_locks = RetryLocks()

    def set_origin(self, error: RequestError) -> RequestError:
        """Mark error as this call's. Only such an error is retried, or proves that a commit has failed."""
        error.origin = self
        return error

    def get_remaining_seconds(self) -> float:
        return self.deadline - time.monotonic()

    def encode_request(self, request: Message) -> bytes:
        """Serialize request. Raise LimitExceededError if a node would refuse it unread, with an indefinite status."""
        data = request.SerializeToString()
        if len(data) > MAX_MESSAGE_BYTES:
            limit = api.ExceededLimit(name="max_message_bytes", limit=MAX_MESSAGE_BYTES, actual=len(data))
            text = f"{limit.name}={limit.limit} exceeded: actual={limit.actual}"
            detail = api.Error(reason=api.ERROR_REASON_LIMIT_EXCEEDED, limit=limit, message=text)
            raise self.set_origin(LimitExceededError(detail))
        # The other half of the remaining time is for another node.
        self.upload_seconds = min(len(data) * _UPLOAD_SECONDS_PER_BYTE, self.get_remaining_seconds() / 2)
        return data

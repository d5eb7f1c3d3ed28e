"""The exceptions, and their construction from the status of a call."""

from parakv.v1 import key_value_pb2 as api
from parakv.v1.standard_messages_pb2 import StatusDetails


class RequestError(Exception):
    """A definite failure: the request has not committed, and never will."""

    def __init__(self, detail: api.Error) -> None:
        super().__init__(detail)
        self.detail = detail
        self.reason = detail.reason
        self.key = detail.key
        # The CallLimits of the call that has failed. A signal handler can raise another call's error within a call.
        self.origin: object = None

    def __str__(self) -> str:
        return self.detail.message

    def __repr__(self) -> str:
        # The default would print detail, which can contain a stored value.
        return f"{type(self).__name__}({self.detail.message!r})"


class ConflictError(RequestError):
    """Conflicts aborted every attempt within the timeout."""


class UnavailableError(RequestError):
    """The cluster was unreachable or overloaded until the timeout."""


class HistoryExpiredError(RequestError):
    """The requested timestamp is older than the retention."""


class ConditionFailedError(RequestError):
    """The condition or the bound of one operation did not hold."""

    @property
    def condition(self) -> api.FailedCondition:
        return self.detail.condition


class LimitExceededError(RequestError):
    """The request exceeds a limit of the API."""

    @property
    def limit(self) -> api.ExceededLimit:
        return self.detail.limit


class TransportError(UnavailableError):
    """A call failed without proof of its outcome. Only a commit must distinguish this from UnavailableError."""


class ClientClosedError(Exception):
    """Client.close was called."""


class AmbiguousCommitError(Exception):
    """The commit may have taken effect. Client.get_outcome(transaction_id) resolves it. It is not a RequestError."""

    def __init__(self, transaction_id: bytes) -> None:
        super().__init__(transaction_id)
        self.transaction_id = transaction_id

    def __str__(self) -> str:
        return f"the outcome of transaction_id={self.transaction_id.hex()} is unknown"


CLIENT_ERRORS = (RequestError, AmbiguousCommitError, ClientClosedError)
RETRYABLE_ERRORS = (ConflictError, UnavailableError)

# gRPC libraries never generate these codes, so each proves that nothing was committed.
_REASON_BY_DEFINITE_CODE = {
    "ABORTED": api.ERROR_REASON_UNAVAILABLE,
    "FAILED_PRECONDITION": api.ERROR_REASON_UNSPECIFIED,
    "INVALID_ARGUMENT": api.ERROR_REASON_INVALID_ARGUMENT,
    "OUT_OF_RANGE": api.ERROR_REASON_UNSPECIFIED,
}

_CLASS_BY_REASON = {
    api.ERROR_REASON_CONFLICT: ConflictError,
    api.ERROR_REASON_UNAVAILABLE: UnavailableError,
    api.ERROR_REASON_OVERLOADED: UnavailableError,
    api.ERROR_REASON_HISTORY_EXPIRED: HistoryExpiredError,
    api.ERROR_REASON_CONDITION_FAILED: ConditionFailedError,
    api.ERROR_REASON_LIMIT_EXCEEDED: LimitExceededError,
}


def convert_status(code_name: str, message: str, status_details: bytes = b"") -> RequestError:
    """Convert the status of a failed call. For a commit, the code alone decides whether the failure is definite."""
    reason = _REASON_BY_DEFINITE_CODE.get(code_name)
    # A node denies a change feed with this code and a detail. A proxy's HTTP 403 has no detail.
    detail = _find_detail(status_details) if reason is not None or code_name == "PERMISSION_DENIED" else None
    if detail is None:
        if reason is None:
            return TransportError(api.Error(reason=api.ERROR_REASON_UNAVAILABLE, message=f"{code_name}: {message}"))
        detail = api.Error(reason=reason, message=message)
    return _CLASS_BY_REASON.get(detail.reason, RequestError)(detail)


def _find_detail(status_details: bytes) -> api.Error | None:
    for packed in StatusDetails.FromString(status_details).details:
        if packed.type_url.endswith("/parakv.v1.Error"):
            return api.Error.FromString(packed.value)
    return None

"""Client of parakv, a distributed transactional key-value store."""

from parakv._change_feed import ChangeEvent
from parakv._client import Client, CommitResult, TransactionResult
from parakv._errors import (
    AmbiguousCommitError,
    ClientClosedError,
    ConditionFailedError,
    ConflictError,
    HistoryExpiredError,
    LimitExceededError,
    RequestError,
    UnavailableError,
)
from parakv._requests import Bytes, add, check_absent, check_exists, check_value, delete_key, put, put_if_absent
from parakv._transaction import Transaction
from parakv.v1.change_feed_pb2 import Change, DeletionCause
from parakv.v1.key_value_pb2 import ConditionFailure, ErrorReason, Operation, Row

__all__ = [
    "AmbiguousCommitError",
    "Bytes",
    "Change",
    "ChangeEvent",
    "Client",
    "ClientClosedError",
    "CommitResult",
    "ConditionFailedError",
    "ConditionFailure",
    "ConflictError",
    "DeletionCause",
    "ErrorReason",
    "HistoryExpiredError",
    "LimitExceededError",
    "Operation",
    "RequestError",
    "Row",
    "Transaction",
    "TransactionResult",
    "UnavailableError",
    "add",
    "check_absent",
    "check_exists",
    "check_value",
    "delete_key",
    "put",
    "put_if_absent",
]

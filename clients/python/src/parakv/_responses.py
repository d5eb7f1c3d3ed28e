"""The validation of responses. On a stream, grpcio delivers a proxy's error page as an empty message."""

from typing import TypeVar

from google.protobuf.message import DecodeError, Message

from parakv._call_limits import CallLimits
from parakv._errors import convert_status
from parakv.v1 import key_value_pb2 as api
from parakv.v1.change_feed_pb2 import ReadChangesResponse

Response = TypeVar("Response", bound=Message)


def decode_response(response_class: type[Response], data: bytes, limits: CallLimits) -> Response:
    """Raise TransportError if data is malformed."""
    try:
        return response_class.FromString(data)
    except DecodeError as error:
        raise limits.set_origin(convert_status("INTERNAL", f"the response is malformed: {error}")) from None


def check_response(request: Message, response: Message, limits: CallLimits) -> None:
    """Raise TransportError if response lacks what request must yield."""
    if not _is_complete(request, response):
        message = f"the response of type={type(response).__name__} does not match its request"
        raise limits.set_origin(convert_status("INTERNAL", message))


def _is_complete(request: Message, response: Message) -> bool:
    if isinstance(request, api.TransactionStep) and isinstance(response, api.TransactionStepResponse):
        action = request.WhichOneof("action")
        if action != response.WhichOneof("result") or (request.step_number == 1 and not response.transaction_id):
            return False
        return action is None or _is_complete(getattr(request, action), getattr(response, action))
    if isinstance(request, api.GetRequest) and isinstance(response, api.GetResponse):
        return len(response.rows) == len(request.keys)
    if isinstance(response, api.ScanResponse | api.OpenSnapshotResponse):
        return response.read_timestamp != 0
    if isinstance(response, api.CommitResponse):
        return response.commit_timestamp != 0
    if isinstance(response, api.GetOutcomeResponse):
        if response.outcome == api.OUTCOME_COMMITTED:
            return response.commit_timestamp != 0
        return response.outcome != api.OUTCOME_UNSPECIFIED
    if isinstance(response, api.GetClusterResponse):
        return response.node_id != 0
    if isinstance(response, ReadChangesResponse):
        return response.resolved_timestamp != 0
    return True

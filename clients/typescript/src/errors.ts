import { type ServiceError, status } from "@grpc/grpc-js";
import { Error as ErrorDetail, ErrorReason, ExceededLimit, FailedCondition } from "./generated/parakv/v1/key_value";
import { StatusDetails } from "./generated/parakv/v1/standard_messages";

export const maxMessageBytes = 32 << 20;

/** A definite failure: the request has not committed, and never will. */
export class RequestError extends Error {
  override name = this.constructor.name;
  readonly reason: ErrorReason;
  readonly key: Buffer;

  constructor(readonly detail: ErrorDetail) {
    super(detail.message);
    this.reason = detail.reason;
    this.key = detail.key;
  }
}

/** Conflicts aborted every attempt within the timeout. */
export class ConflictError extends RequestError {}

/** The cluster was unreachable or overloaded until the timeout. */
export class UnavailableError extends RequestError {}

/** The requested timestamp is older than the retention. */
export class HistoryExpiredError extends RequestError {}

/** The condition or the bound of one operation did not hold. */
export class ConditionFailedError extends RequestError {
  readonly condition = this.detail.condition ?? FailedCondition.create();
}

/** The request exceeds a limit of the API. */
export class LimitExceededError extends RequestError {
  readonly limit = this.detail.limit ?? ExceededLimit.create();
}

/** The commit may have taken effect. Client.getOutcome(transactionId) resolves it. It is not a RequestError. */
export class AmbiguousCommitError extends Error {
  override name = "AmbiguousCommitError";

  constructor(readonly transactionId: Buffer, cause: unknown) {
    super(`the outcome of transactionId=${transactionId.toString("hex")} is unknown`, { cause });
  }
}

/** gRPC libraries never generate these codes, so each proves that nothing was committed. */
const reasonByDefiniteCode = new Map([
  [status.ABORTED, ErrorReason.ERROR_REASON_UNAVAILABLE],
  [status.FAILED_PRECONDITION, ErrorReason.ERROR_REASON_UNSPECIFIED],
  [status.INVALID_ARGUMENT, ErrorReason.ERROR_REASON_INVALID_ARGUMENT],
  [status.OUT_OF_RANGE, ErrorReason.ERROR_REASON_UNSPECIFIED],
]);

const classByReason = new Map<ErrorReason, typeof RequestError>([
  [ErrorReason.ERROR_REASON_CONFLICT, ConflictError],
  [ErrorReason.ERROR_REASON_UNAVAILABLE, UnavailableError],
  [ErrorReason.ERROR_REASON_OVERLOADED, UnavailableError],
  [ErrorReason.ERROR_REASON_HISTORY_EXPIRED, HistoryExpiredError],
  [ErrorReason.ERROR_REASON_CONDITION_FAILED, ConditionFailedError],
  [ErrorReason.ERROR_REASON_LIMIT_EXCEEDED, LimitExceededError],
]);

/** A call failed without proof of its outcome. Only a commit must distinguish this from UnavailableError. */
export class TransportError extends UnavailableError {
  override name = "UnavailableError";

  constructor(message: string) {
    super(ErrorDetail.create({ reason: ErrorReason.ERROR_REASON_UNAVAILABLE, message }));
  }
}

/** Converts the status of a failed call. For a commit, the code alone decides whether the failure is definite. */
export function convertError(error: ServiceError): RequestError {
  const reason = reasonByDefiniteCode.get(error.code);
  // A node denies a change feed with this code and a detail. A proxy's HTTP 403 has no detail.
  if (reason === undefined && error.code !== status.PERMISSION_DENIED) return new TransportError(error.message);
  const [trailer] = error.metadata.get("grpc-status-details-bin");
  const packed = trailer instanceof Buffer ? StatusDetails.decode(trailer).details.find((any) => any.typeUrl.endsWith("/parakv.v1.Error")) : undefined;
  if (reason === undefined && !packed) return new TransportError(error.message);
  const detail = packed ? ErrorDetail.decode(packed.value) : ErrorDetail.create({ reason, message: error.details });
  const errorClass = classByReason.get(detail.reason) ?? RequestError;
  return new errorClass(detail);
}

/** Returns message, or throws LimitExceededError if a node would refuse it unread, with a status that is not definite. */
export function checkMessageSize(message: Buffer): Buffer {
  if (message.length <= maxMessageBytes) return message;
  const limit = { name: "max_message_bytes", limit: BigInt(maxMessageBytes), actual: BigInt(message.length) };
  throw new LimitExceededError(ErrorDetail.create({ reason: ErrorReason.ERROR_REASON_LIMIT_EXCEEDED, limit, message: `${limit.name}=${limit.limit} exceeded: actual=${limit.actual}` }));
}

export function isRetryable(error: RequestError): boolean {
  return error instanceof ConflictError || error instanceof UnavailableError;
}

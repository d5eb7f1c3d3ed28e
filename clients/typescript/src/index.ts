export { Client, type ClientOptions, type CommitResult, type ReadOptions } from "./client";
export type { ChangeEvent, ChangeOptions } from "./change_feed";
export { AmbiguousCommitError, ConditionFailedError, ConflictError, HistoryExpiredError, LimitExceededError, RequestError, UnavailableError } from "./errors";
export { ConditionFailure, ErrorReason, type Operation, type Row } from "./generated/parakv/v1/key_value";
export { add, type AddOptions, type Bytes, checkAbsent, checkExists, checkValue, deleteKey, put, putIfAbsent, type ScanOptions } from "./requests";
export type { TlsOptions } from "./tls";
export type { Transaction } from "./transaction";

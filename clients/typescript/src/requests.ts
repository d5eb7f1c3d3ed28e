import { isUint8Array } from "node:util/types";
import { Operation, OperationType, type Row, ScanRequest, type ScanResponse } from "./generated/parakv/v1/key_value";

const unpairedSurrogatePattern = /\p{Surrogate}/u;

/** A key or a value. A string is encoded as UTF-8. */
export type Bytes = string | Uint8Array;

export interface AddOptions {
  /** The lowest permitted result. A negative delta defaults to 0, unless allowNegative is set. */
  minimum?: bigint;
  /** The highest permitted result. */
  maximum?: bigint;
  allowNegative?: boolean;
  /** An absent key counts as 0. */
  createIfAbsent?: boolean;
  /** Returns the key's value after the commit in CommitResult.balances. */
  withResult?: boolean;
  /** Uses 128 bits instead of 64. */
  isWide?: boolean;
}

export interface ScanOptions {
  /** Inclusive. The default is the first key. */
  start?: Bytes;
  /** Exclusive. The default is the end of the key space. */
  end?: Bytes;
  reverse?: boolean;
  /** The maximum row count. The default is unlimited. */
  limit?: number;
}

/** Returns a copy of bytes. It refuses what Buffer.from would alias, truncate or replace. */
export function encodeBytes(bytes: Bytes): Buffer {
  if (isUint8Array(bytes)) return Buffer.from(bytes);
  if (typeof bytes !== "string") throw new TypeError(`a key or a value must be a string or a Uint8Array, but has type=${typeof bytes}`);
  if (unpairedSurrogatePattern.test(bytes)) throw new RangeError("a key or a value has an unpaired surrogate, which UTF-8 cannot encode");
  return Buffer.from(bytes);
}

/** Returns operations that share no memory with the caller's. */
export function copyOperations(operations: Operation[]): Operation[] {
  return [...operations].map((operation) => Operation.create({ ...operation, key: encodeBytes(operation.key), value: encodeBytes(operation.value) }));
}

function createOperation(type: OperationType, key: Bytes, value: Bytes): Operation {
  return Operation.create({ type, key: encodeBytes(key), value: encodeBytes(value) });
}

export const put = (key: Bytes, value: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_PUT, key, value);
export const putIfAbsent = (key: Bytes, value: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_PUT_IF_ABSENT, key, value);
export const deleteKey = (key: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_DELETE, key, "");
export const checkValue = (key: Bytes, value: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_CHECK_VALUE, key, value);
export const checkExists = (key: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_CHECK_EXISTS, key, "");
export const checkAbsent = (key: Bytes): Operation => createOperation(OperationType.OPERATION_TYPE_CHECK_ABSENT, key, "");

/** Adds delta to the decimal integer at key. It throws RangeError if delta or a bound does not fit the width. */
export function add(key: Bytes, delta: bigint, options: AddOptions = {}): Operation {
  const { minimum, maximum, allowNegative = false, createIfAbsent = false, withResult = false, isWide = false } = options;
  const bitCount = isWide ? 128 : 64;
  for (const [name, value] of Object.entries({ delta, minimum: minimum ?? 0n, maximum: maximum ?? 0n })) {
    if (typeof value !== "bigint" || BigInt.asIntN(bitCount, value) !== value) {
      throw new RangeError(`${name} must be a bigint that fits in ${bitCount} signed bits`);
    }
  }
  const operation = { ...createOperation(OperationType.OPERATION_TYPE_ADD, key, ""), allowNegative, createIfAbsent, withResult };
  if (!isWide) return { ...operation, delta, minimum, maximum };
  return { ...operation, value: encodeBytes(delta.toString()), wideBounds: { minimum: minimum?.toString() ?? "", maximum: maximum?.toString() ?? "" } };
}

type PageReader = (request: ScanRequest) => Promise<ScanResponse>;

/** Yields the rows of the pages that readPage returns, up to options.limit. It validates and copies options at the call. */
export function scanPages(options: ScanOptions, readPage: PageReader): AsyncGenerator<Row> {
  const { start = "", end = "", reverse, limit } = options;
  if (limit !== undefined && limit !== limit >>> 0) throw new RangeError(`limit=${limit} must be an unsigned 32-bit integer`);
  const request = ScanRequest.create({ span: { start: encodeBytes(start), end: encodeBytes(end) }, reverse, isLimitFinal: limit !== undefined });
  return iterateRows(request, limit, readPage);
}

async function* iterateRows(request: ScanRequest, limit: number | undefined, readPage: PageReader): AsyncGenerator<Row> {
  let remainingRowCount = limit ?? Infinity;
  while (remainingRowCount > 0) {
    const page = await readPage({ ...request, limit: limit === undefined ? 0 : remainingRowCount });
    yield* page.rows;
    if (page.nextPageToken.length === 0) return;
    remainingRowCount -= page.rows.length;
    request.pageToken = page.nextPageToken;
  }
}

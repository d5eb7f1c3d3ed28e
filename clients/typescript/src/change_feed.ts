import { setTimeout as sleep } from "node:timers/promises";
import type { ServiceError } from "@grpc/grpc-js";
import { convertError, isRetryable } from "./errors";
import { type Change, type DeletionCause, ReadChangesRequest, type ReadChangesResponse } from "./generated/parakv/v1/change_feed";
import type { NodePool } from "./node_pool";
import { type Bytes, encodeBytes } from "./requests";

const resumeDelayMilliseconds = 100;

export interface ChangeOptions {
  /** The feed has the commits above this timestamp. */
  after: bigint;
  /** The feed ends after the commits up to this timestamp. */
  until?: bigint;
  /** The default is all keys. */
  spans?: { start: Bytes; end: Bytes }[];
}

/** A whole transaction, or progress without changes. Pass timestamp as ChangeOptions.after to resume. */
export interface ChangeEvent {
  timestamp: bigint;
  changes: Change[];
  deletionCause?: DeletionCause;
  stallCause?: string;
}

/** Yields each transaction once, in commit order, and resumes on another node after a failure. It validates and copies options at the call. */
export function readChanges(pool: NodePool, options: ChangeOptions): AsyncGenerator<ChangeEvent> {
  const spans = options.spans?.map(({ start, end }) => ({ start: encodeBytes(start), end: encodeBytes(end) }));
  for (const timestamp of [options.after, options.until ?? 0n]) {
    if (BigInt.asUintN(64, timestamp) !== timestamp) throw new RangeError(`timestamp=${timestamp} must fit in 64 unsigned bits`);
  }
  return iterateChanges(pool, ReadChangesRequest.create({ spans, afterTimestamp: options.after, untilTimestamp: options.until }));
}

async function* iterateChanges(pool: NodePool, request: ReadChangesRequest): AsyncGenerator<ChangeEvent> {
  let position = request.afterTimestamp;
  for (;;) {
    const node = pool.selectNode();
    const stream = node.trackCall(node.changeFeed.readChanges({ ...request, afterTimestamp: position }));
    // The cancellation below emits an error after the iterator has removed its listener.
    stream.on("error", () => {});
    let changes: Change[] = [];
    try {
      for await (const response of stream as AsyncIterable<ReadChangesResponse>) {
        for (const transaction of response.transactions) {
          changes = changes.concat(transaction.changes);
          if (transaction.isPartial) continue;
          position = transaction.commitTimestamp;
          yield { timestamp: position, changes, deletionCause: transaction.deletionCause };
          changes = [];
        }
        if (response.resolvedTimestamp > position) position = response.resolvedTimestamp;
        yield { timestamp: position, changes: [], stallCause: response.stallCause || undefined };
      }
    } catch (caught) {
      const error = convertError(caught as ServiceError);
      if (!isRetryable(error)) throw error;
    } finally {
      stream.cancel();
    }
    if (request.untilTimestamp > 0n && position >= request.untilTimestamp) return;
    await sleep(resumeDelayMilliseconds);
  }
}

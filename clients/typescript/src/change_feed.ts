import { setTimeout as sleep } from "node:timers/promises";
import type { ServiceError } from "@grpc/grpc-js";
import { convertError, isRetryable, RequestError } from "./errors";
import { type Change, ChangeFeedService, type DeletionCause, ReadChangesRequest, type ReadChangesResponse } from "./generated/parakv/v1/change_feed";
import { CallLimits, type NodeConnection } from "./node_connection";
import type { NodePool } from "./node_pool";
import { type Bytes, encodeBytes } from "./requests";
import { findResponseError } from "./responses";

const resumeDelayMilliseconds = 100;
/** Three times the interval at which a node promises a response. */
const responseTimeoutMilliseconds = 3000;
const maxTimeoutFactor = 10;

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
  const limits = new CallLimits(Infinity);
  // The failures since the position last advanced.
  let failureCount = 0;
  for (;;) {
    // The timeout grows, so that a large response eventually arrives over a slow link.
    const timeoutMilliseconds = responseTimeoutMilliseconds * Math.min(failureCount + 1, maxTimeoutFactor);
    try {
      for await (const event of readStream(pool.openStreamConnection(), request, limits, timeoutMilliseconds)) {
        if (event.timestamp > request.afterTimestamp) [request.afterTimestamp, failureCount] = [event.timestamp, 0];
        yield { ...event, timestamp: request.afterTimestamp };
      }
    } catch (error) {
      if (!(error instanceof RequestError && isRetryable(error))) throw error;
      if (failureCount > 0) yield { timestamp: request.afterTimestamp, changes: [], stallCause: error.message };
      failureCount++;
    }
    if (request.untilTimestamp > 0n && request.afterTimestamp >= request.untilTimestamp) return;
    await sleep(resumeDelayMilliseconds);
  }
}

/** Yields the events of one stream. It has its own timeout, because a gRPC proxy may send the probes to other nodes. */
async function* readStream(node: NodeConnection, request: ReadChangesRequest, limits: CallLimits, timeoutMilliseconds: number): AsyncGenerator<ChangeEvent> {
  await node.bindCluster(new CallLimits(timeoutMilliseconds));
  const message = limits.encodeRequest(ChangeFeedService.readChanges, request);
  const stream = node.openStream(ChangeFeedService.readChanges, limits);
  stream.end(message);
  // The cancellation below emits an error after the iterator has removed its listener.
  stream.on("error", () => {});
  const startTimer = () => setTimeout(() => stream.cancel(), timeoutMilliseconds);
  let timer = startTimer();
  let changes: Change[] = [];
  try {
    for await (const response of stream as AsyncIterable<ReadChangesResponse>) {
      const error = findResponseError(ChangeFeedService.readChanges.path, request, response);
      if (error) throw error;
      // The consumer may take any time.
      clearTimeout(timer);
      for (const transaction of response.transactions) {
        changes = changes.concat(transaction.changes);
        if (transaction.isPartial) continue;
        yield { timestamp: transaction.commitTimestamp, changes, deletionCause: transaction.deletionCause };
        changes = [];
      }
      yield { timestamp: response.resolvedTimestamp, changes: [], stallCause: response.stallCause || undefined };
      timer = startTimer();
    }
  } catch (error) {
    throw error instanceof RequestError ? error : convertError(error as ServiceError);
  } finally {
    clearTimeout(timer);
    stream.cancel();
  }
}

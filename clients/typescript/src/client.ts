import { isGeneratorObject } from "node:util/types";
import { credentials } from "@grpc/grpc-js";
import { Backoff } from "./backoff";
import { CallQueue, QueueTimeoutError } from "./call_queue";
import { type ChangeEvent, type ChangeOptions, readChanges } from "./change_feed";
import { AmbiguousCommitError, ConflictError, isRetryable, RequestError, TransportError, UnavailableError } from "./errors";
import {
  CommitBatchRequest,
  type CommitResponse,
  GetRequest,
  KeyValueService,
  OpenSnapshotRequest,
  type Operation,
  type Row,
  TransactionOptions,
} from "./generated/parakv/v1/key_value";
import { CallLimits, type NodeConnection } from "./node_connection";
import { NodePool } from "./node_pool";
import { parseOutcome, waitForOutcome } from "./outcome";
import { type Bytes, copyOperations, encodeBytes, type ScanOptions, scanPages } from "./requests";
import { createTlsFactory, type TlsOptions } from "./tls";
import { type Transaction, TransactionStream } from "./transaction";

export interface ClientOptions {
  /** HOST:PORT of nodes or load balancers. Failover uses only these. */
  endpoints: string[];
  /** Without it, connections are plaintext. */
  tls?: TlsOptions;
  /** Limits a call with its retries. The resolution of its commit may take longer. The default is 10,000. */
  timeoutMilliseconds?: number;
}

export interface ReadOptions {
  /** A commit or snapshot timestamp. The default reads the newest values. */
  readTimestamp?: bigint;
}

export interface CommitResult {
  commitTimestamp: bigint;
  /** One per add with withResult, in order. It is undefined if it could not be read, or is no longer an integer. */
  balances: (bigint | undefined)[];
}

type Attempt<Result> = (node: NodeConnection, limits: CallLimits, options: TransactionOptions) => Promise<Result>;

/** Carries a caller's exception through the retry loop, which must not retry it. */
class CallbackError extends Error {}

function parseBalance(text: string | undefined): bigint | undefined {
  return text !== undefined && /^-?\d+$/.test(text) ? BigInt(text) : undefined;
}

/** A client of one cluster, for any number of concurrent calls. */
export class Client {
  private readonly pool: NodePool;
  private readonly backoff = new Backoff();
  private readonly callQueue: CallQueue;
  private readonly timeoutMilliseconds: number;
  private highestCommitTimestamp = 0n;

  constructor({ endpoints, tls, timeoutMilliseconds = 10_000 }: ClientOptions) {
    if (endpoints.length === 0) throw new RangeError("endpoints must not be empty");
    if (!(timeoutMilliseconds > 0 && timeoutMilliseconds <= 300_000)) throw new RangeError(`timeoutMilliseconds=${timeoutMilliseconds} must be in (0, 300000]`);
    this.timeoutMilliseconds = timeoutMilliseconds;
    this.callQueue = new CallQueue(timeoutMilliseconds);
    this.pool = new NodePool(endpoints, tls ? createTlsFactory(tls) : () => credentials.createInsecure());
  }

  /** Applies operations in order, all or none, at most once. */
  async commitBatch(operations: Operation[]): Promise<CommitResult> {
    const batch = copyOperations(operations);
    if (batch.length === 0) throw new RangeError("operations must not be empty");
    return this.retryCall(async (node, limits, options) => {
      const transactionId = await node.transactionIds.createId(batch[0].key, limits);
      const request = { ...CommitBatchRequest.create({ transactionId, options }), operations: batch };
      return this.resolveCommit(transactionId, limits.deadline, batch, () => node.callUnary(KeyValueService.commitBatch, request, limits));
    });
  }

  /** Runs callback and commits, and repeats both after a retryable abort. An exception from callback rolls back. */
  async runTransaction<Value>(callback: (transaction: Transaction) => Value | Promise<Value>): Promise<CommitResult & { value: Value }> {
    return this.runAttempts(new CallLimits(this.timeoutMilliseconds), async (node, limits, options) => {
      const transaction = new TransactionStream(node, options, limits, this.callQueue);
      try {
        let value: Value;
        try {
          value = await callback(transaction);
        } catch (error) {
          throw error instanceof Error && error === transaction.failure ? error : new CallbackError("the callback failed", { cause: error });
        }
        if (isGeneratorObject(value)) throw new TypeError("callback returned a generator, whose body cannot run in the transaction");
        const transactionId = await transaction.prepareCommit();
        if (!transactionId) return { value, commitTimestamp: 0n, balances: [] };
        return { value, ...(await this.resolveCommit(transactionId, transaction.idDeadline, transaction.operations, () => transaction.sendCommit(transactionId))) };
      } finally {
        transaction.close();
      }
    });
  }

  /** Returns one row per key, from one snapshot. */
  async getRows(keys: Bytes[], { readTimestamp }: ReadOptions = {}): Promise<Row[]> {
    const request = GetRequest.create({ keys: keys.map(encodeBytes), readTimestamp });
    return (await this.retryCall((node, limits) => node.callUnary(KeyValueService.get, request, limits))).rows;
  }

  /** Yields the rows of a span from one snapshot. The timeout applies to each page. */
  scanRows(options: ScanOptions & ReadOptions): AsyncGenerator<Row> {
    const { readTimestamp = 0n } = options;
    return scanPages(options, (request) => this.retryCall((node, limits) => node.callUnary(KeyValueService.scan, { ...request, readTimestamp }, limits)));
  }

  /** Returns a timestamp that includes every transaction acknowledged before the call. */
  async openSnapshot(): Promise<bigint> {
    return (await this.retryCall((node, limits) => node.callUnary(KeyValueService.openSnapshot, OpenSnapshotRequest.create(), limits))).readTimestamp;
  }

  /** Yields committed transactions in order, each once. It retries until the client is closed. */
  readChanges(options: ChangeOptions): AsyncGenerator<ChangeEvent> {
    return readChanges(this.pool, options);
  }

  /** Returns the commit timestamp of transactionId, or undefined if it is aborted. It aborts an undecided transaction. */
  async getOutcome(transactionId: Buffer): Promise<bigint | undefined> {
    transactionId = encodeBytes(transactionId);
    try {
      const commitTimestamp = parseOutcome(await this.retryCall((node, limits) => node.callUnary(KeyValueService.getOutcome, { transactionId }, limits)));
      this.observeCommit(commitTimestamp ?? 0n);
      return commitTimestamp;
    } catch (error) {
      // Even a definite failure of the query says nothing about the commit.
      throw new AmbiguousCommitError(transactionId, error);
    }
  }

  /** Ends the calls in progress, and closes the connections once the commits that were sent have their outcomes. */
  close(): void {
    this.pool.close();
    this.backoff.wakeAll();
  }

  private observeCommit(commitTimestamp: bigint): void {
    if (commitTimestamp > this.highestCommitTimestamp) this.highestCommitTimestamp = commitTimestamp;
  }

  /** Calls sendCommit. It throws a RequestError only with proof that transactionId did not commit. */
  private resolveCommit(transactionId: Buffer, idDeadline: number, operations: Operation[], sendCommit: () => Promise<CommitResponse>): Promise<CommitResult> {
    return this.pool.runCommit(async () => {
      try {
        const { commitTimestamp, balances } = await sendCommit();
        this.observeCommit(commitTimestamp);
        return { commitTimestamp, balances: balances.map((balance) => parseBalance(balance.value)) };
      } catch (error) {
        if (!(error instanceof TransportError)) throw error;
        const commitTimestamp = await waitForOutcome(this.pool, transactionId, idDeadline, this.timeoutMilliseconds);
        if (commitTimestamp === undefined) throw error;
        this.observeCommit(commitTimestamp);
        return { commitTimestamp, balances: await this.readBalances(operations, commitTimestamp) };
      }
    });
  }

  private async readBalances(operations: Operation[], readTimestamp: bigint): Promise<(bigint | undefined)[]> {
    const keys = operations.filter((operation) => operation.withResult).map((operation) => operation.key);
    if (keys.length === 0) return [];
    const request = GetRequest.create({ keys, readTimestamp });
    // The commit has had its turn in the queue.
    const read = this.runAttempts(new CallLimits(this.timeoutMilliseconds), (node, limits) => node.callUnary(KeyValueService.get, request, limits));
    // The transaction has committed, so a failed read must not fail the call.
    const response = await read.catch(() => undefined);
    return keys.map((_, index) => parseBalance(response?.rows.at(index)?.value.toString()));
  }

  /** Waits for the call's turn, and runs its attempts. */
  private retryCall<Result>(runAttempt: Attempt<Result>): Promise<Result> {
    const limits = new CallLimits(this.timeoutMilliseconds);
    return this.callQueue.runCall(limits, () =>
      this.runAttempts(limits, async (node, _, options) => {
        await node.bindCluster(limits);
        return runAttempt(node, limits, options);
      }),
    );
  }

  /** Repeats runAttempt on the next node after each retryable error, until the deadline. */
  private async runAttempts<Result>(limits: CallLimits, runAttempt: Attempt<Result>): Promise<Result> {
    let priority = 0n;
    let wasUnavailable = false;
    for (let attemptCount = 1; ; attemptCount++) {
      this.pool.checkOpen();
      const node = this.pool.selectNode();
      try {
        const result = await runAttempt(node, limits, TransactionOptions.create({ priority, afterTimestamp: this.highestCommitTimestamp }));
        if (wasUnavailable) this.backoff.recordRecovery();
        return result;
      } catch (error) {
        if (error instanceof CallbackError) throw error.cause;
        if (error instanceof QueueTimeoutError) throw error;
        if (error instanceof UnavailableError) node.transactionIds.discardIdentity();
        if (!(error instanceof RequestError) || !isRetryable(error)) throw error;
        if (error instanceof ConflictError) limits.retryLocks.recordConflict(error.detail.key);
        priority = error.detail.priority || priority;
        wasUnavailable ||= error instanceof UnavailableError;
        const canRetry = await this.backoff.waitForRetry(limits, attemptCount, error instanceof UnavailableError);
        if (!canRetry) throw error;
      }
    }
  }
}

import { setTimeout as sleep } from "node:timers/promises";
import { isGeneratorObject } from "node:util/types";
import { credentials } from "@grpc/grpc-js";
import { type ChangeEvent, type ChangeOptions, readChanges } from "./change_feed";
import { AmbiguousCommitError, isRetryable, RequestError, TransportError, UnavailableError } from "./errors";
import {
  CommitBatchRequest,
  type CommitResponse,
  GetRequest,
  KeyValueService,
  OpenSnapshotRequest,
  type Operation,
  Outcome,
  type Row,
  TransactionOptions,
} from "./generated/parakv/v1/key_value";
import { type NodeConnection, NodePool } from "./node_pool";
import { type Bytes, copyOperations, encodeBytes, type ScanOptions, scanPages } from "./requests";
import { type Transaction, TransactionStream } from "./transaction";

const maxBackoffMilliseconds = 200;

export interface ClientOptions {
  /** HOST:PORT of nodes or load balancers. Failover uses only these. */
  endpoints: string[];
  /** The PEM contents of ca.crt, tls.crt and tls.key. Without it, connections are plaintext. */
  tls?: { ca: Buffer; certificate: Buffer; key: Buffer };
  /** Limits a call with its retries, and separately the resolution of its commit. The default is 10,000. */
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

/** Carries a caller's exception through the retry loop, which must not retry it. */
class CallbackError extends Error {}

function parseBalance(text: string | undefined): bigint | undefined {
  return text !== undefined && /^-?\d+$/.test(text) ? BigInt(text) : undefined;
}

/** A client of one cluster, for any number of concurrent calls. */
export class Client {
  private readonly pool: NodePool;
  private readonly timeoutMilliseconds: number;
  private highestCommitTimestamp = 0n;

  constructor({ endpoints, tls, timeoutMilliseconds = 10_000 }: ClientOptions) {
    if (endpoints.length === 0) throw new RangeError("endpoints must not be empty");
    if (!(timeoutMilliseconds > 0 && timeoutMilliseconds <= 300_000)) throw new RangeError(`timeoutMilliseconds=${timeoutMilliseconds} must be in (0, 300000]`);
    this.timeoutMilliseconds = timeoutMilliseconds;
    this.pool = new NodePool(endpoints, tls ? credentials.createSsl(tls.ca, tls.key, tls.certificate) : credentials.createInsecure());
  }

  /** Applies operations in order, all or none, at most once. */
  async commitBatch(operations: Operation[]): Promise<CommitResult> {
    const batch = copyOperations(operations);
    if (batch.length === 0) throw new RangeError("operations must not be empty");
    return this.retryCall(async (node, deadline, options) => {
      const transactionId = await node.transactionIds.createId(batch[0].key, deadline);
      const response = node.callUnary(KeyValueService.commitBatch, CommitBatchRequest.create({ transactionId, operations: batch, options }), deadline);
      return this.resolveCommit(transactionId, batch, response);
    });
  }

  /** Runs callback and commits, and repeats both after a retryable abort. An exception from callback rolls back. */
  async runTransaction<Value>(callback: (transaction: Transaction) => Value | Promise<Value>): Promise<CommitResult & { value: Value }> {
    return this.retryCall(async (node, deadline, options) => {
      const transaction = new TransactionStream(node, options, deadline);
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
        return { value, ...(await this.resolveCommit(transactionId, transaction.operations, transaction.sendCommit(transactionId))) };
      } finally {
        transaction.close();
      }
    });
  }

  /** Returns one row per key, from one snapshot. */
  async getRows(keys: Bytes[], { readTimestamp }: ReadOptions = {}): Promise<Row[]> {
    const request = GetRequest.create({ keys: keys.map(encodeBytes), readTimestamp });
    return (await this.retryCall((node, deadline) => node.callUnary(KeyValueService.get, request, deadline))).rows;
  }

  /** Yields the rows of a span from one snapshot. The timeout applies to each page. */
  scanRows(options: ScanOptions & ReadOptions): AsyncGenerator<Row> {
    const { readTimestamp = 0n } = options;
    return scanPages(options, (request) => this.retryCall((node, deadline) => node.callUnary(KeyValueService.scan, { ...request, readTimestamp }, deadline)));
  }

  /** Returns a timestamp that includes every transaction acknowledged before the call. */
  async openSnapshot(): Promise<bigint> {
    return (await this.retryCall((node, deadline) => node.callUnary(KeyValueService.openSnapshot, OpenSnapshotRequest.create(), deadline))).readTimestamp;
  }

  /** Yields committed transactions in order, each once. It retries until the client is closed. */
  readChanges(options: ChangeOptions): AsyncGenerator<ChangeEvent> {
    return readChanges(this.pool, options);
  }

  /** Returns the commit timestamp of transactionId, or undefined if it is aborted. It aborts an undecided transaction. */
  async getOutcome(transactionId: Buffer): Promise<bigint | undefined> {
    transactionId = encodeBytes(transactionId);
    try {
      const { outcome, commitTimestamp } = await this.retryCall((node, deadline) => node.callUnary(KeyValueService.getOutcome, { transactionId }, deadline));
      if (outcome === Outcome.OUTCOME_ABORTED) return undefined;
      if (outcome !== Outcome.OUTCOME_COMMITTED) throw new Error(`GetOutcome returned ${Outcome[outcome]}`);
      this.observeCommit(commitTimestamp);
      return commitTimestamp;
    } catch (error) {
      // Even a definite failure of the query says nothing about the commit.
      throw new AmbiguousCommitError(transactionId, error);
    }
  }

  /** Closes the connections. Commits in progress may fail with AmbiguousCommitError. */
  close(): void {
    this.pool.close();
  }

  private observeCommit(commitTimestamp: bigint): void {
    if (commitTimestamp > this.highestCommitTimestamp) this.highestCommitTimestamp = commitTimestamp;
  }

  /** Awaits response. It throws a RequestError only with proof that transactionId did not commit. */
  private async resolveCommit(transactionId: Buffer, operations: Operation[], response: Promise<CommitResponse>): Promise<CommitResult> {
    try {
      const { commitTimestamp, balances } = await response;
      this.observeCommit(commitTimestamp);
      return { commitTimestamp, balances: balances.map((balance) => parseBalance(balance.value)) };
    } catch (error) {
      if (!(error instanceof TransportError)) throw error;
      const commitTimestamp = await this.getOutcome(transactionId);
      if (commitTimestamp === undefined) throw error;
      const keys = operations.filter((operation) => operation.withResult).map((operation) => operation.key);
      // The transaction has committed, so a failed read must not fail the call.
      const rows = keys.length === 0 ? [] : await this.getRows(keys, { readTimestamp: commitTimestamp }).catch((): Row[] => []);
      return { commitTimestamp, balances: keys.map((_, index) => parseBalance(rows.at(index)?.value.toString())) };
    }
  }

  /** Repeats runAttempt on the next node after each retryable error, until the timeout. */
  private async retryCall<Result>(runAttempt: (node: NodeConnection, deadline: number, options: TransactionOptions) => Promise<Result>): Promise<Result> {
    const deadline = Date.now() + this.timeoutMilliseconds;
    let priority = 0n;
    for (let attemptCount = 1; ; attemptCount++) {
      const node = this.pool.selectNode();
      try {
        return await runAttempt(node, deadline, TransactionOptions.create({ priority, afterTimestamp: this.highestCommitTimestamp }));
      } catch (error) {
        if (error instanceof CallbackError) throw error.cause;
        if (error instanceof UnavailableError) node.transactionIds.discardIdentity();
        const backoffMilliseconds = Math.random() * Math.min(2 ** attemptCount, maxBackoffMilliseconds);
        if (!(error instanceof RequestError) || !isRetryable(error) || Date.now() + backoffMilliseconds >= deadline) throw error;
        priority = error.detail.priority || priority;
        await sleep(backoffMilliseconds);
      }
    }
  }
}

import { setImmediate } from "node:timers/promises";
import type { ClientDuplexStream, ServiceError } from "@grpc/grpc-js";
import type { CallQueue } from "./call_queue";
import { convertError, TransportError } from "./errors";
import {
  type CommitResponse,
  GetRequest,
  KeyValueService,
  type Operation,
  type Row,
  type TransactionOptions,
  TransactionStep,
  type TransactionStepResponse,
} from "./generated/parakv/v1/key_value";
import type { CallLimits, NodeConnection } from "./node_connection";
import { type Bytes, copyOperations, encodeBytes, type ScanOptions, scanPages } from "./requests";
import { findResponseError } from "./responses";

const lateStepMessage = "the transaction was used after its callback returned";

/** One attempt of a serializable transaction. Reads see its own writes. */
export interface Transaction {
  /** Returns one row per key. forUpdate makes other writers of the keys wait. */
  getRows(keys: Bytes[], options?: { forUpdate?: boolean }): Promise<Row[]>;
  scanRows(options: ScanOptions): AsyncGenerator<Row>;
  /** Buffers operations until the next read or the commit, which reports their failure. */
  addOperations(...operations: Operation[]): void;
}

/** Runs a Transaction on one Transact stream. */
export class TransactionStream implements Transaction {
  readonly operations: Operation[] = [];
  /** The first error of a step or of the stream. Every later step fails with it. */
  failure?: Error;
  /** The value of performance.now() by which the deadline in the transaction's ID has passed. */
  idDeadline = 0;
  private stream?: ClientDuplexStream<Buffer, TransactionStepResponse>;
  private readonly pendingSteps: { step: TransactionStep; resolve: (response: TransactionStepResponse) => void; reject: (error: Error) => void }[] = [];
  /** The steps that wait for the stream. */
  private readonly unsentMessages: Buffer[] = [];
  private firstResponse?: Promise<TransactionStepResponse>;
  private sentOperationCount = 0;
  private stepCount = 0;
  private isFinished = false;
  private isCommitSent = false;

  constructor(
    private readonly node: NodeConnection,
    private readonly options: TransactionOptions,
    private readonly limits: CallLimits,
    private readonly queue: CallQueue,
  ) {}

  async getRows(keys: Bytes[], options: { forUpdate?: boolean } = {}): Promise<Row[]> {
    const response = await this.runStep(() =>
      this.sendStep({ get: this.limits.retryLocks.markGet(GetRequest.create({ keys: keys.map(encodeBytes), forUpdate: options.forUpdate })) }),
    );
    return response.get!.rows;
  }

  scanRows(options: ScanOptions): AsyncGenerator<Row> {
    return this.runStep(() => scanPages(options, async (scan) => (await this.runStep(() => this.sendStep({ scan: this.limits.retryLocks.markScan(scan) }))).scan!));
  }

  addOperations(...operations: Operation[]): void {
    this.runStep(() => {
      for (const operation of copyOperations(operations)) this.operations.push(operation);
    });
  }

  /** Returns the ID that the commit needs, or undefined if the transaction has no read and no operation. */
  async prepareCommit(): Promise<Buffer | undefined> {
    this.isFinished = true;
    if (this.pendingSteps.length > 0) this.failSteps(new Error("the transaction's callback returned before its reads had finished"));
    // The continuation of an answered read that the callback did not await runs, and is refused, before the commit.
    await setImmediate();
    if (this.failure) throw this.failure;
    if (this.stepCount === 0 && this.operations.length === 0) return undefined;
    const { transactionId } = await (this.firstResponse ?? this.sendStep({}));
    return transactionId;
  }

  async sendCommit(transactionId: Buffer): Promise<CommitResponse> {
    const response = this.sendStep({ transactionId, commit: { deadlineMicroseconds: 0n } });
    this.isCommitSent = true;
    this.stream?.end();
    return (await response).commit!;
  }

  /** Ends the stream, which rolls the transaction back unless it has committed. */
  close(): void {
    this.isFinished = true;
    this.failSteps(new Error(lateStepMessage));
    this.stream?.cancel();
  }

  /** Runs a step of the callback. Its exception fails the transaction, so catching it cannot commit a part of the work. */
  private runStep<Result>(step: () => Result): Result {
    try {
      if (this.isFinished) throw new Error(lateStepMessage);
      return step();
    } catch (error) {
      // Only the node decides a commit that was sent.
      if (!this.isCommitSent) this.failSteps(error as Error);
      throw error;
    }
  }

  /** Only these steps wait in the queue. Later ones may hold locks, and the callback may call the client between them. */
  private async sendFirstSteps(): Promise<void> {
    await this.node.bindCluster(this.limits);
    if (this.failure) return;
    this.stream = this.openStream();
    for (const message of this.unsentMessages.splice(0)) this.stream.write(message);
    await this.firstResponse;
  }

  private openStream(): ClientDuplexStream<Buffer, TransactionStepResponse> {
    const remainingMilliseconds = this.limits.getRemainingMilliseconds();
    const stream = this.node.openStream(KeyValueService.transact, this.limits);
    // The node counts the timeout from the stream's arrival, which precedes its first response.
    stream.once("data", () => (this.idDeadline = performance.now() + remainingMilliseconds));
    stream.on("data", (response: TransactionStepResponse) => this.finishStep(response));
    stream.on("error", (error: ServiceError) => this.failSteps(convertError(error)));
    stream.on("end", () => this.failSteps(new TransportError("the Transact stream ended without a response")));
    return stream;
  }

  private sendStep(fields: Partial<TransactionStep>): Promise<TransactionStepResponse> {
    if (this.failure) return Promise.reject(this.failure);
    this.stepCount++;
    const begin = this.stepCount === 1 ? { options: this.options } : undefined;
    const step = TransactionStep.create({ ...fields, begin, stepNumber: this.stepCount, operations: this.operations.slice(this.sentOperationCount) });
    this.sentOperationCount = this.operations.length;
    const response = new Promise<TransactionStepResponse>((resolve, reject) => this.pendingSteps.push({ step, resolve, reject }));
    this.firstResponse ??= response;
    try {
      const message = this.limits.encodeRequest(KeyValueService.transact, step);
      if (this.stream) this.stream.write(message);
      else this.unsentMessages.push(message);
      if (begin) this.queue.runCall(this.limits, () => this.sendFirstSteps()).catch((error: Error) => this.failSteps(error));
    } catch (error) {
      this.failSteps(error as Error);
    }
    return response;
  }

  private finishStep(response: TransactionStepResponse): void {
    if (this.pendingSteps.length === 0) return;
    const error = findResponseError(KeyValueService.transact.path, this.pendingSteps[0].step, response);
    if (error) this.failSteps(error);
    else this.pendingSteps.shift()?.resolve(response);
  }

  private failSteps(error: Error): void {
    this.failure ??= error;
    for (const step of this.pendingSteps.splice(0)) step.reject(this.failure);
  }
}

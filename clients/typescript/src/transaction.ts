import type { ClientDuplexStream, ServiceError } from "@grpc/grpc-js";
import { checkMessageSize, convertError, TransportError } from "./errors";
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
import type { NodeConnection } from "./node_pool";
import { type Bytes, encodeBytes, type ScanOptions, scanPages } from "./requests";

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
  /** The error that ended the stream. Every later step fails with it. */
  failure?: Error;
  private stream?: ClientDuplexStream<Buffer, TransactionStepResponse>;
  private readonly pendingSteps: { resolve: (response: TransactionStepResponse) => void; reject: (error: Error) => void }[] = [];
  private firstResponse?: Promise<TransactionStepResponse>;
  private sentOperationCount = 0;
  private stepCount = 0;
  private isFinished = false;

  constructor(
    private readonly node: NodeConnection,
    private readonly options: TransactionOptions,
    private readonly deadline: number,
  ) {}

  async getRows(keys: Bytes[], options: { forUpdate?: boolean } = {}): Promise<Row[]> {
    const response = await this.sendStep({ get: GetRequest.create({ keys: keys.map(encodeBytes), forUpdate: options.forUpdate }) });
    return response.get!.rows;
  }

  scanRows(options: ScanOptions): AsyncGenerator<Row> {
    return scanPages(options, async (scan) => (await this.sendStep({ scan })).scan!);
  }

  addOperations(...operations: Operation[]): void {
    if (this.isFinished) throw new Error("addOperations was called after the transaction's callback returned");
    for (const operation of operations) this.operations.push(operation);
  }

  /** Returns the ID that the commit needs, or undefined if the transaction has no read and no operation. */
  async prepareCommit(): Promise<Buffer | undefined> {
    this.isFinished = true;
    if (this.stepCount === 0 && this.operations.length === 0) return undefined;
    const { transactionId } = await (this.firstResponse ?? this.sendStep({}));
    if (this.failure) throw this.failure;
    return transactionId;
  }

  async sendCommit(transactionId: Buffer): Promise<CommitResponse> {
    const response = this.sendStep({ transactionId, commit: { deadlineMicroseconds: 0n } });
    this.stream?.end();
    return (await response).commit!;
  }

  /** Ends the stream, which rolls the transaction back unless it has committed. */
  close(): void {
    this.isFinished = true;
    this.failSteps(new Error("the transaction was used after its callback returned"));
    this.stream?.cancel();
  }

  private openStream(): ClientDuplexStream<Buffer, TransactionStepResponse> {
    const { path, responseDeserialize } = KeyValueService.transact;
    const stream = this.node.trackCall(this.node.keyValue.makeBidiStreamRequest(path, (bytes: Buffer) => bytes, responseDeserialize, { deadline: this.deadline }));
    stream.on("data", (response: TransactionStepResponse) => this.pendingSteps.shift()?.resolve(response));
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
    const response = new Promise<TransactionStepResponse>((resolve, reject) => this.pendingSteps.push({ resolve, reject }));
    this.firstResponse ??= response;
    try {
      const message = checkMessageSize(KeyValueService.transact.requestSerialize(step));
      this.stream ??= this.openStream();
      this.stream.write(message);
    } catch (error) {
      this.failSteps(error as Error);
    }
    return response;
  }

  private failSteps(error: Error): void {
    this.failure ??= error;
    for (const step of this.pendingSteps.splice(0)) step.reject(this.failure);
  }
}

import { setTimeout as sleep } from "node:timers/promises";
import { type CallOptions, Metadata, type ServiceError, status } from "@grpc/grpc-js";
import {
  CommitBatchRequest,
  ConditionFailure,
  CreateTransactionIdRequest,
  Error as ErrorDetail,
  GetRequest,
  type KeyValueClient,
  Operation,
  OperationType,
  Outcome,
} from "./generated/parakv/v1/key_value";
import { StatusDetails } from "./generated/status";

const callTimeoutMilliseconds = 3000;
const retryDelayMilliseconds = 100;
const maxAttemptCount = 20;

/** gRPC libraries never generate these codes, so each proves that nothing was committed. */
const definiteCodes = [status.ABORTED, status.FAILED_PRECONDITION, status.INVALID_ARGUMENT, status.OUT_OF_RANGE];

export type TransferResult = "committed" | "duplicate" | "insufficient_funds";

type UnaryMethod<Request, Response> = (
  request: Request,
  metadata: Metadata,
  options: CallOptions,
  callback: (error: ServiceError | null, response: Response) => void,
) => unknown;

function callUnary<Request, Response>(node: KeyValueClient, method: UnaryMethod<Request, Response>, request: Request): Promise<Response> {
  const options = { deadline: Date.now() + callTimeoutMilliseconds };
  return new Promise((resolve, reject) => {
    method.call(node, request, new Metadata(), options, (error, response) => (error ? reject(error) : resolve(response)));
  });
}

function decodeErrorDetail(error: ServiceError): ErrorDetail | undefined {
  const [trailer] = error.metadata?.get("grpc-status-details-bin") ?? [];
  const detail = trailer && StatusDetails.decode(trailer as Buffer).details.find((any) => any.typeUrl.endsWith("/parakv.v1.Error"));
  return detail ? ErrorDetail.decode(detail.value) : undefined;
}

/** Tries the nodes in turn until call succeeds or fails in a way that a retry cannot change. */
async function retryOnNodes<Result>(nodes: KeyValueClient[], call: (node: KeyValueClient) => Promise<Result>): Promise<Result> {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await call(nodes[(attemptCount - 1) % nodes.length]);
    } catch (error) {
      const { code } = error as ServiceError;
      const isRetryable = code === status.ABORTED || (code !== undefined && !definiteCodes.includes(code));
      if (!isRetryable || attemptCount === maxAttemptCount) throw error;
      await sleep(retryDelayMilliseconds);
    }
  }
}

/** Commits operations at most once. It throws an Error without a code if the outcome stays unknown. */
function commitBatch(nodes: KeyValueClient[], operations: Operation[]): Promise<void> {
  let priority = 0n;
  return retryOnNodes(nodes, async (node) => {
    const { transactionId } = await callUnary(node, node.createTransactionId, CreateTransactionIdRequest.create({ recordKey: operations[0].key }));
    try {
      await callUnary(node, node.commitBatch, CommitBatchRequest.create({ transactionId, operations, options: { priority } }));
    } catch (caught) {
      const error = caught as ServiceError;
      priority = decodeErrorDetail(error)?.priority || priority;
      if (definiteCodes.includes(error.code)) throw error;
      const otherNodesFirst = [...nodes.filter((other) => other !== node), node];
      const outcome = await retryOnNodes(otherNodesFirst, (other) => callUnary(other, other.getOutcome, { transactionId })).then(
        (response) => response.outcome,
        () => Outcome.OUTCOME_UNSPECIFIED,
      );
      if (outcome === Outcome.OUTCOME_ABORTED) throw error;
      if (outcome !== Outcome.OUTCOME_COMMITTED) {
        throw new Error(`the outcome of transaction_id=${transactionId.toString("hex")} is unknown`, { cause: error });
      }
    }
  });
}

function makeBalanceKey(account: string): Buffer {
  return Buffer.from(`nodejs/balance/${account}`);
}

/** Creates an account with balance. It does not change an existing one. */
export async function openAccount(nodes: KeyValueClient[], account: string, balance: bigint): Promise<void> {
  const type = OperationType.OPERATION_TYPE_PUT_IF_ABSENT;
  await commitBatch(nodes, [Operation.create({ type, key: makeBalanceKey(account), value: Buffer.from(balance.toString()) })]).catch((error) => {
    if (decodeErrorDetail(error)?.condition?.failure !== ConditionFailure.CONDITION_FAILURE_KEY_EXISTS) throw error;
  });
}

/** Moves amount from source to target, once per requestId. */
export async function transferMoney(nodes: KeyValueClient[], requestId: string, source: string, target: string, amount: bigint): Promise<TransferResult> {
  if (amount <= 0n) throw new RangeError(`amount=${amount} must be positive`);
  try {
    // The idempotency key is first, so a duplicate is never reported as insufficient funds.
    await commitBatch(nodes, [
      Operation.create({ type: OperationType.OPERATION_TYPE_PUT_IF_ABSENT, key: Buffer.from(`nodejs/request/${requestId}`) }),
      Operation.create({ type: OperationType.OPERATION_TYPE_ADD, key: makeBalanceKey(source), delta: -amount }),
      Operation.create({ type: OperationType.OPERATION_TYPE_ADD, key: makeBalanceKey(target), delta: amount }),
    ]);
    return "committed";
  } catch (error) {
    switch (decodeErrorDetail(error as ServiceError)?.condition?.failure) {
      case ConditionFailure.CONDITION_FAILURE_KEY_EXISTS:
        return "duplicate";
      case ConditionFailure.CONDITION_FAILURE_BELOW_MINIMUM:
        return "insufficient_funds";
      default:
        throw error;
    }
  }
}

/** Reads the balances from one snapshot. That of an absent account is undefined. */
export async function getBalances(nodes: KeyValueClient[], accounts: string[]): Promise<(bigint | undefined)[]> {
  const { rows } = await retryOnNodes(nodes, (node) => callUnary(node, node.get, GetRequest.create({ keys: accounts.map(makeBalanceKey) })));
  return rows.map((row) => (row.exists ? BigInt(row.value.toString()) : undefined));
}

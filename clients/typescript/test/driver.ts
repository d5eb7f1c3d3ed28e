// The driver of the conformance suite. internal/harness/conformance/protocol_test.go defines its messages.
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import * as parakv from "parakv";

interface OperationMessage {
  type: string;
  key: string;
  value: string;
  delta: string;
  minimum?: string;
  maximum?: string;
  allow_negative: boolean;
  create_if_absent: boolean;
  with_result: boolean;
  is_wide: boolean;
}

interface Request {
  id: number;
  call: string;
  operations: OperationMessage[];
  steps: Request[] | null;
  keys: string[];
  start: string;
  end: string;
  reverse: boolean;
  limit?: number;
  timestamp: string;
  until: string;
  transaction_id: string;
  worker_count: number;
  duration_milliseconds: number;
  overwrites_arguments: boolean;
}

class CallbackError extends Error {}

const config = JSON.parse(process.argv[2]) as { endpoints: string[]; tls_directory: string; timeout_milliseconds: number };
const readTlsFile = (name: string) => readFileSync(join(config.tls_directory, name));
const revocationList = config.tls_directory && existsSync(join(config.tls_directory, "ca.crl")) ? readTlsFile("ca.crl") : undefined;
let client: parakv.Client;
let configError: Error | undefined;
try {
  client = new parakv.Client({
    endpoints: config.endpoints,
    timeoutMilliseconds: config.timeout_milliseconds,
    tls: config.tls_directory ? { ca: readTlsFile("ca.crt"), certificate: readTlsFile("tls.crt"), key: readTlsFile("tls.key"), revocationList } : undefined,
  });
} catch (error) {
  configError = error as Error;
}

const decodeBytes = (text: string) => Buffer.from(text, "base64");
const decodeBound = (text?: string) => (text === undefined ? undefined : BigInt(text));
const decodeSpan = (request: Request) => ({ start: decodeBytes(request.start), end: decodeBytes(request.end) });
const decodeScan = (request: Request) => ({ ...decodeSpan(request), reverse: request.reverse, limit: request.limit });
const encodeRow = (row: parakv.Row) => ({ key: row.key.toString("base64"), value: row.value.toString("base64"), exists: row.exists, timestamp: String(row.commitTimestamp) });
const encodeCommit = (result: parakv.CommitResult) => ({ timestamp: String(result.commitTimestamp), balances: result.balances.map(String) });

function decodeOperation(message: OperationMessage): parakv.Operation {
  const key = decodeBytes(message.key);
  if (message.type === "add") {
    return parakv.add(key, BigInt(message.delta), {
      minimum: decodeBound(message.minimum),
      maximum: decodeBound(message.maximum),
      allowNegative: message.allow_negative,
      createIfAbsent: message.create_if_absent,
      withResult: message.with_result,
      isWide: message.is_wide,
    });
  }
  const constructors: Record<string, (key: Buffer, value: Buffer) => parakv.Operation> = {
    put: parakv.put,
    put_if_absent: parakv.putIfAbsent,
    delete: parakv.deleteKey,
    check_value: parakv.checkValue,
    check_exists: parakv.checkExists,
    check_absent: parakv.checkAbsent,
  };
  return constructors[message.type](key, decodeBytes(message.value));
}

/** Calls useOperations, and then overwrites its argument if request says so. */
function passOperations<Result>(request: Request, useOperations: (operations: parakv.Operation[]) => Result): Result {
  const operations = request.operations.map(decodeOperation);
  const result = useOperations(operations);
  if (request.overwrites_arguments) for (const operation of operations) operation.value.fill(0);
  if (request.overwrites_arguments) operations.reverse().pop();
  return result;
}

/** Calls useSpan, and then overwrites its argument if request says so. */
function passSpan<Result>(request: Request, useSpan: (span: { start: Buffer; end: Buffer }) => Result): Result {
  const span = decodeSpan(request);
  const result = useSpan(span);
  if (request.overwrites_arguments) span.end.copy(span.start);
  return result;
}

function encodeError(error: unknown): object {
  if (error instanceof CallbackError) return { kind: "callback" };
  if (error instanceof parakv.AmbiguousCommitError) return { kind: "ambiguous", transaction_id: error.transactionId.toString("base64") };
  if (error instanceof parakv.ConditionFailedError) {
    const { operationIndex, failure, currentValue } = error.condition;
    return { kind: "condition_failed", key: error.key.toString("base64"), operation_index: operationIndex, failure, current_value: currentValue.toString("base64") };
  }
  if (error instanceof parakv.LimitExceededError) return { kind: "limit_exceeded", limit_name: error.limit.name };
  if (error instanceof parakv.HistoryExpiredError) return { kind: "history_expired" };
  if (error instanceof parakv.UnavailableError) return { kind: "unavailable" };
  if (error instanceof parakv.RequestError) return { kind: parakv.ErrorReason[error.reason].replace("ERROR_REASON_", "").toLowerCase() };
  return { kind: error instanceof TypeError ? "invalid_argument" : String(error) };
}

async function collectRows(rows: AsyncIterable<parakv.Row>): Promise<parakv.Row[]> {
  const collected = [];
  for await (const row of rows) collected.push(row);
  return collected;
}

async function runSteps(transaction: parakv.Transaction, steps: Request[]): Promise<parakv.Row[]> {
  const rows = [];
  for (const step of steps) {
    if (step.call === "fail") throw new CallbackError();
    if (step.call === "batch") passOperations(step, (operations) => transaction.addOperations(...operations));
    if (step.call === "invalid_ignoring_error") await transaction.getRows([5 as unknown as string]).catch(() => {});
    if (step.call === "get_without_waiting") transaction.getRows(step.keys.map(decodeBytes)).catch(() => {});
    if (step.call === "late_oversized_get") setTimeout(() => void transaction.getRows([Buffer.alloc(33 << 20)]).catch(() => {}), step.duration_milliseconds);
    if (step.call === "get") rows.push(...(await transaction.getRows(step.keys.map(decodeBytes), { forUpdate: true })));
    if (step.call === "get_ignoring_error") await transaction.getRows(step.keys.map(decodeBytes)).catch(() => {});
    if (step.call === "scan") rows.push(...(await collectRows(transaction.scanRows(decodeScan(step)))));
    if (step.call === "increment") {
      const [row] = await transaction.getRows(step.keys.map(decodeBytes));
      transaction.addOperations(parakv.put(row.key, String(BigInt(row.value.toString()) + 1n)));
    }
  }
  return rows;
}

async function collectChanges(request: Request): Promise<object[][]> {
  const transactions = [];
  const feed = passSpan(request, (span) => client.readChanges({ after: BigInt(request.timestamp), until: BigInt(request.until), spans: [span] }));
  for await (const { timestamp, changes } of feed) {
    if (changes.length > 0) transactions.push(changes.map(({ key, value, isDeleted }) => encodeRow({ key, value, exists: !isDeleted, commitTimestamp: timestamp })));
    if (changes.some((change) => request.keys?.includes(change.key.toString("base64")))) break;
  }
  return transactions;
}

async function runLoad(request: Request): Promise<number[]> {
  const accounts = request.keys.map(decodeBytes);
  const selectAccount = () => accounts[Math.floor(Math.random() ** 3 * accounts.length)];
  const latencies: number[] = [];
  const endTime = performance.now() + request.duration_milliseconds;
  const runWorker = async () => {
    for (let startTime = performance.now(); startTime < endTime; startTime = performance.now()) {
      const id = Math.random().toString(36);
      await client.commitBatch([parakv.putIfAbsent(`request/${id}`, "1"), parakv.add(selectAccount(), -1n), parakv.add(selectAccount(), 1n), parakv.put(`entry/${id}`, "1")]);
      latencies.push(performance.now() - startTime);
    }
  };
  await Promise.all(Array.from({ length: request.worker_count }, runWorker));
  return latencies;
}

async function runRequest(request: Request): Promise<object> {
  if (configError) throw configError;
  const readTimestamp = BigInt(request.timestamp);
  switch (request.call) {
    case "batch":
      return encodeCommit(await passOperations(request, (operations) => client.commitBatch(operations)));
    case "generator_transaction":
      return encodeCommit(
        await client.runTransaction(async function* (transaction) {
          yield await runSteps(transaction, request.steps ?? []);
        }),
      );
    case "transaction": {
      const result = await client.runTransaction((transaction) => runSteps(transaction, request.steps ?? []));
      return { ...encodeCommit(result), rows: result.value.map(encodeRow) };
    }
    case "get":
      return { rows: (await client.getRows(request.keys.map(decodeBytes), { readTimestamp })).map(encodeRow) };
    case "scan":
      return { rows: (await collectRows(passSpan(request, (span) => client.scanRows({ ...decodeScan(request), ...span, readTimestamp })))).map(encodeRow) };
    case "snapshot":
      return { timestamp: String(await client.openSnapshot()) };
    case "outcome":
      return { timestamp: String((await client.getOutcome(decodeBytes(request.transaction_id))) ?? 0n) };
    case "changes":
      return { transactions: await collectChanges(request) };
    case "close":
      client.close();
      return {};
    case "burst":
      return { errors: await Promise.all(request.keys.map((key) => client.commitBatch([parakv.put(decodeBytes(key), "")]).then(() => ({}), encodeError))) };
    case "load":
      return { latency_milliseconds: await runLoad(request) };
    default:
      throw new Error(`unknown call=${request.call}`);
  }
}

createInterface({ input: process.stdin })
  .on("line", (line) => {
    const request = JSON.parse(line) as Request;
    void runRequest(request)
      .catch((error: unknown) => ({ error: encodeError(error) }))
      .then((response) => console.log(JSON.stringify({ id: request.id, ...response })));
  })
  .on("close", () => client?.close());

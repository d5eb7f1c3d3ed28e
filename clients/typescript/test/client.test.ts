import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import * as parakv from "../src";
import { add, Client, put } from "../src";
import { type Loss, runParakv, startCluster, startProxy } from "./cluster";

const cluster = startCluster();
const client = new Client({ endpoints: cluster.endpoints, timeoutMilliseconds: 60_000 });
after(() => {
  client.close();
  cluster.stopCluster();
});

async function getValues(...keys: string[]): Promise<string[]> {
  return (await client.getRows(keys)).map((row) => row.value.toString());
}

async function collectKeys(rows: AsyncIterable<parakv.Row>): Promise<string[]> {
  const keys = [];
  for await (const row of rows) keys.push(row.key.toString());
  return keys;
}

async function connectThroughProxy(context: TestContext, selectLoss: (method: string) => Loss, timeoutMilliseconds = 60_000): Promise<Client> {
  const proxy = await startProxy(cluster.endpoints, selectLoss);
  const proxiedClient = new Client({ endpoints: [proxy.endpoint], timeoutMilliseconds });
  context.after(() => {
    proxiedClient.close();
    proxy.stopProxy();
  });
  return proxiedClient;
}

void test("adds of 64 and 128 bits lose no digit, and their bounds hold", async () => {
  const [narrow, wide] = [2n ** 63n - 1n, 2n ** 127n - 1n];
  const options = { createIfAbsent: true, withResult: true };
  const result = await client.commitBatch([add("narrow", narrow, options), add("wide", wide, { ...options, isWide: true })]);
  assert.deepEqual(result.balances, [narrow, wide]);
  assert.throws(() => add("narrow", narrow + 1n), RangeError);
  for (const [operation, failure] of [
    [add("narrow", -2n, { minimum: narrow - 1n }), parakv.ConditionFailure.CONDITION_FAILURE_BELOW_MINIMUM],
    [add("wide", -1n, { isWide: true, maximum: wide - 2n }), parakv.ConditionFailure.CONDITION_FAILURE_ABOVE_MAXIMUM],
    [parakv.checkValue("wide", "0"), parakv.ConditionFailure.CONDITION_FAILURE_VALUE_MISMATCH],
  ] as const) {
    await assert.rejects(client.commitBatch([put("unwritten", "1"), operation]), (error) => {
      assert.ok(error instanceof parakv.ConditionFailedError);
      assert.deepEqual([error.condition.operationIndex, error.condition.failure], [1, failure]);
      return true;
    });
  }
  assert.deepEqual(await getValues("unwritten"), [""]);
  await assert.rejects(client.commitBatch([put("k".repeat(4097), "")]), parakv.LimitExceededError);
});

void test("scans cross pages, and honor limit, reverse and readTimestamp", async () => {
  const keys = Array.from({ length: 6 }, (_, index) => `scan/${index}`);
  const { commitTimestamp } = await client.commitBatch(keys.map((key) => put(key, Buffer.alloc(900_000))));
  await client.commitBatch([parakv.deleteKey(keys[5])]);
  const span = { start: "scan/", end: "scan0" };
  assert.deepEqual(await collectKeys(client.scanRows({ ...span, readTimestamp: commitTimestamp })), keys);
  const { value } = await client.runTransaction((transaction) => collectKeys(transaction.scanRows({ ...span, reverse: true, limit: 4 })));
  assert.deepEqual(value, keys.slice(1, 5).reverse());
});

void test("concurrent transactions lose no update, and an exception rolls back", async () => {
  const incrementCounter = async (transaction: parakv.Transaction) => {
    const [row] = await transaction.getRows(["counter"]);
    transaction.addOperations(put("counter", String(Number(row.value.toString()) + 1)));
  };
  await Promise.all(Array.from({ length: 10 }, () => client.runTransaction(incrementCounter)));
  const failedTransaction = client.runTransaction(async (transaction) => {
    await incrementCounter(transaction);
    await transaction.getRows(["counter"]);
    throw new SyntaxError("from the callback");
  });
  await assert.rejects(failedTransaction, SyntaxError);
  await assert.rejects(client.runTransaction((transaction) => transaction.addOperations(add("counter", -11n))), parakv.ConditionFailedError);
  assert.deepEqual(await getValues("counter"), ["10"]);
});

for (const [method, loss] of [["CommitBatch", "request"], ["CommitBatch", "status"], ["Transact", "commit-response"]] as const) {
  void test(`${method} with a lost ${loss} commits once behind a round-robin proxy`, async (context) => {
    let callCount = 0;
    const proxiedClient = await connectThroughProxy(context, (called) => (called === method && ++callCount === 1 ? loss : undefined));
    const key = `${method}/${loss}`;
    const operation = add(key, 7n, { createIfAbsent: true, withResult: true });
    const result = await (method === "Transact" ? proxiedClient.runTransaction((transaction) => transaction.addOperations(operation)) : proxiedClient.commitBatch([operation]));
    const [row] = await client.getRows([key]);
    assert.deepEqual([row.value.toString(), row.commitTimestamp, result.balances], ["7", result.commitTimestamp, [7n]]);
  });
}

void test("a commit whose outcome is unreachable is ambiguous, and is not repeated", async (context) => {
  const lossByMethod: Record<string, Loss> = { CommitBatch: "status", GetOutcome: "request" };
  const proxiedClient = await connectThroughProxy(context, (method) => lossByMethod[method], 3000);
  const error = await proxiedClient.commitBatch([add("ambiguous", 1n, { createIfAbsent: true })]).catch((caught: unknown) => caught);
  assert.ok(error instanceof parakv.AmbiguousCommitError);
  const [row] = await client.getRows(["ambiguous"]);
  assert.deepEqual([row.value.toString(), row.commitTimestamp], ["1", await client.getOutcome(error.transactionId)]);
});

for (const [fault, repair] of [["pause", "resume"], ["kill", "restart"]]) {
  void test(`the ledger and its feed are exact across the ${fault} of a node`, async (context) => {
    runParakv("settings", "set", "--endpoints", cluster.endpoints.join(), "--change-retention", "1h");
    const [source, target] = [`${fault}/source`, `${fault}/target`];
    const opening = await client.commitBatch([put(source, "200"), put(target, "0")]);
    const spans = [{ start: `${fault}/`, end: `${fault}0` }];
    const feedTimestamps: bigint[] = [];
    const consumeFeed = async () => {
      for await (const event of client.readChanges({ after: opening.commitTimestamp, spans })) {
        if (event.changes.length > 0) feedTimestamps.push(event.timestamp);
        if (event.changes.some((change) => change.key.toString() === target && change.value.toString() === "200")) return;
      }
    };
    const commitTimestamps: bigint[] = [];
    const runTransfers = async () => {
      for (let transferCount = 0; transferCount < 25; transferCount++) {
        const { commitTimestamp } = await client.commitBatch([add(source, -1n), add(target, 1n)]);
        commitTimestamps.push(commitTimestamp);
        if (commitTimestamps.length === 50) cluster.runCommand(fault, "--node", "1");
      }
    };
    context.after(() => cluster.runCommand(repair, "--node", "1"));
    await Promise.all([consumeFeed(), ...Array.from({ length: 8 }, runTransfers)]);
    assert.deepEqual(await getValues(source, target), ["0", "200"]);
    assert.deepEqual(feedTimestamps, commitTimestamps.sort((left, right) => Number(left - right)));
  });
}

void test("a client with a certificate commits under TLS, and one without fails", async (context) => {
  const { endpoints, tlsDirectory, stopCluster } = startCluster("--tls");
  const [ca, certificate, key] = ["ca.crt", "tls.crt", "tls.key"].map((name) => readFileSync(join(tlsDirectory, name)));
  const tlsClient = new Client({ endpoints, tls: { ca, certificate, key } });
  const plaintextClient = new Client({ endpoints, timeoutMilliseconds: 300 });
  context.after(() => {
    tlsClient.close();
    plaintextClient.close();
    stopCluster();
  });
  assert.ok((await tlsClient.commitBatch([put("tls", "1")])).commitTimestamp > 0n);
  await assert.rejects(plaintextClient.getRows(["tls"]), parakv.UnavailableError);
});

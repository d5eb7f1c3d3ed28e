import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import * as http2 from "node:http2";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { credentials, status } from "@grpc/grpc-js";
import { KeyValueClient } from "./generated/parakv/v1/key_value";
import { getBalances, openAccount, transferMoney } from "./transfer";

// The tests need parakv on PATH.
function runProgram(program: string, ...argumentList: string[]): string {
  return execFileSync(program, argumentList, { encoding: "utf8" });
}

function connectNode(address: string): KeyValueClient {
  return new KeyValueClient(address, credentials.createInsecure(), { "grpc.enable_retries": 0 });
}

const directory = mkdtempSync(join(__dirname, "cluster-"));
const started = JSON.parse(runProgram("parakv", "cluster", "start", "--directory", directory, "--nodes", "3", "--ranges", "16", "--json"));
after(() => {
  runProgram("parakv", "cluster", "stop", "--directory", directory);
  rmSync(directory, { recursive: true });
});
const addresses: string[] = started.endpoints.map((endpoint: { address: string }) => endpoint.address);
const nodes = addresses.map(connectNode);

/** Starts a proxy to the first node that loses everything in one direction from the first commit on. */
async function startLossyProxy(context: TestContext, lost: "request" | "response") {
  const [host, port] = addresses[0].split(":");
  let hasSeenCommit = false;
  const server = createServer((caller) => {
    const node = connect(Number(port), host);
    caller.on("data", (data) => {
      hasSeenCommit ||= data.includes("nodejs/balance/");
      if (!hasSeenCommit || lost === "response") node.write(data);
    });
    node.on("data", (data) => hasSeenCommit || caller.write(data));
    for (const socket of [caller, node]) {
      socket.on("error", () => {});
      context.after(() => socket.destroy());
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return { node: connectNode(`127.0.0.1:${(server.address() as AddressInfo).port}`), hasSeenCommit: () => hasSeenCommit };
}

test("the example moves money once per request ID and refuses an overdraft", () => {
  const outputs = ["1", "1", "2", "3", "4", "3"].map((requestId) => runProgram(process.execPath, join(__dirname, "main.js"), addresses.join(), requestId).trim());
  assert.deepEqual(outputs, [
    "committed alice=70 bob=30",
    "duplicate alice=70 bob=30",
    "committed alice=40 bob=60",
    "committed alice=10 bob=90",
    "insufficient_funds alice=10 bob=90",
    "duplicate alice=10 bob=90",
  ]);
});

test("amounts above 2^53 are exact, and an unknown account is an error", async () => {
  const amount = 2n ** 53n + 1n;
  await openAccount(nodes, "bank", 2n * amount);
  await openAccount(nodes, "fund", 0n);
  assert.equal(await transferMoney(nodes, "large", "bank", "fund", amount), "committed");
  await assert.rejects(transferMoney(nodes, "unknown", "bank", "nobody", 1n), { code: status.FAILED_PRECONDITION });
  assert.deepEqual(await getBalances(nodes, ["bank", "fund", "nobody"]), [amount, amount, undefined]);
});

for (const lost of ["request", "response"] as const) {
  test(`a transfer whose ${lost} is lost commits once`, async (context) => {
    const [source, target] = [`${lost}-source`, `${lost}-target`];
    await openAccount(nodes, source, 100n);
    await openAccount(nodes, target, 0n);
    const proxy = await startLossyProxy(context, lost);
    assert.equal(await transferMoney([proxy.node, nodes[1]], lost, source, target, 30n), "committed");
    assert.ok(proxy.hasSeenCommit());
    assert.deepEqual(await getBalances(nodes, [source, target]), [70n, 30n]);
  });
}

test("a transfer commits behind a balancer that sends each call to the next node", async (context) => {
  const sessions = addresses.map((address) => http2.connect(`http://${address}`));
  let callCount = 0;
  const balancer = http2.createServer((request, response) => {
    const forwarded = request.pipe(sessions[callCount++ % sessions.length].request(request.headers));
    forwarded.on("error", () => response.destroy());
    forwarded.on("trailers", (trailers) => response.addTrailers(trailers));
    forwarded.on("response", ({ ":status": _status, ...headers }) => {
      response.writeHead(200, { "content-type": "application/grpc" });
      if ("grpc-status" in headers) response.addTrailers(headers);
      forwarded.pipe(response);
    });
  });
  await once(balancer.listen(0, "127.0.0.1"), "listening");
  const node = connectNode(`127.0.0.1:${(balancer.address() as AddressInfo).port}`);
  context.after(() => [node, balancer, ...sessions].forEach((resource) => resource.close()));
  await openAccount(nodes, "payer", 100n);
  await openAccount(nodes, "payee", 0n);
  assert.equal(await transferMoney([node], "balanced", "payer", "payee", 30n), "committed");
  assert.equal(await transferMoney([node], "balanced", "payer", "payee", 30n), "duplicate");
  assert.deepEqual(await getBalances([node], ["payer", "payee"]), [70n, 30n]);
});

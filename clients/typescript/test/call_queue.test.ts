import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { performance } from "node:perf_hooks";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Client } from "parakv";
import { CallQueue } from "../src/call_queue";
import { CallLimits } from "../src/node_connection";

void test("a waiting callback delays no other call", async (context) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server, "listening");
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  context.after(() => {
    client.close();
    server.close();
  });
  let startedCount = 0;
  for (let index = 0; index < 1000; index++) client.runTransaction(() => new Promise(() => startedCount++)).catch(() => {});
  await setImmediate();
  assert.equal(startedCount, 1000);
});

void test("the queue admits the call with the earliest deadline first", async () => {
  const queue = new CallQueue(300_000);
  const admitted: number[] = [];
  const holders = Array.from({ length: 256 }, () => queue.runCall(new CallLimits(300_000), () => setImmediate()));
  const waiters = [3, 1, 2].map((rank) => queue.runCall(new CallLimits(rank * 100_000), () => Promise.resolve(admitted.push(rank))));
  assert.deepEqual(admitted, []);
  await Promise.all([...holders, ...waiters]);
  assert.deepEqual(admitted, [1, 2, 3]);
});

void test("calls that wait for the cluster free their slots while the process is idle", async () => {
  const queue = new CallQueue(300_000);
  const endCalls: (() => void)[] = [];
  const startIdleTime = performance.nodeTiming.idleTime;
  const blocked = Array.from({ length: 5 * 256 }, () => queue.runCall(new CallLimits(300_000), () => new Promise<void>((resolve) => endCalls.push(resolve))));
  await queue.runCall(new CallLimits(300_000), () => setImmediate());
  const idleMilliseconds = performance.nodeTiming.idleTime - startIdleTime;
  for (const endCall of endCalls) endCall();
  await Promise.all(blocked);
  // The expiry of the slots alone would take 5 s.
  assert.ok(idleMilliseconds < 3000, `idleMilliseconds=${idleMilliseconds}`);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Backoff } from "../src/backoff";
import { CallLimits } from "../src/node_connection";

void test("the retries of many unavailable calls share one rate", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const backoff = new Backoff();
  let retryCount = 0;
  const waits = Array.from({ length: 5000 }, () => backoff.waitForRetry(new CallLimits(300_000), 2, true).then(() => retryCount++));
  context.mock.timers.tick(200);
  await setImmediate();
  // The expected count is 280, with a standard deviation of 14.
  assert.ok(retryCount > 50 && retryCount < 1000, `retryCount=${retryCount}`);
  backoff.wakeAll();
  await Promise.all(waits);
});

for (const timeoutMilliseconds of [900, 300_000]) {
  void test(`one recovery resumes all unavailable calls with timeoutMilliseconds=${timeoutMilliseconds}`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const backoff = new Backoff();
    const callCount = 2000;
    let endedCount = 0;
    for (let index = 0; index < callCount; index++) {
      void backoff.waitForRetry(new CallLimits(timeoutMilliseconds), 2, true).then(() => {
        endedCount++;
        backoff.recordRecovery();
      });
    }
    await setImmediate();
    assert.equal(endedCount, 0, "calls have failed before their timeout");
    backoff.recordRecovery();
    await setImmediate();
    assert.equal(endedCount, callCount);
  });
}

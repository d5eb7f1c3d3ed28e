import assert from "node:assert/strict";
import { test } from "node:test";
import { add, type Bytes, Client, put } from "parakv";

void test("add rejects a delta or a bound that does not fit its width", () => {
  assert.throws(() => add("key", 2n ** 63n), /delta must be a bigint that fits in 64/);
  assert.throws(() => add("key", 1n, { isWide: true, maximum: 2n ** 127n }), /maximum must be a bigint that fits in 128/);
  assert.throws(() => add("key", 0.5 as unknown as bigint), /delta must be a bigint/);
});

void test("an operation rejects what has no exact encoding as bytes", () => {
  assert.throws(() => put("order-\ud83c", ""), /unpaired surrogate/);
  assert.throws(() => put("key", "\udf55"), /unpaired surrogate/);
  assert.equal(put("\u{1f355}", "").key.toString("hex"), "f09f8d95");
  for (const value of [undefined, null, 5, [256], new Uint16Array(1), new ArrayBuffer(1)] as unknown[]) {
    assert.throws(() => put("key", value as Bytes), /must be a string or a Uint8Array/);
  }
});

void test("the constructor rejects invalid options", () => {
  assert.throws(() => new Client({ endpoints: [] }), /endpoints/);
  assert.throws(() => new Client({ endpoints: ["unused"], timeoutMilliseconds: NaN }), /timeoutMilliseconds=NaN/);
});

void test("a failed constructor leaves no timer", (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  assert.throws(() => new Client({ endpoints: ["unused", 5 as unknown as string] }), /must be a string/);
  assert.doesNotThrow(() => context.mock.timers.tick(1000));
});

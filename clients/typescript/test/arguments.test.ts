import assert from "node:assert/strict";
import { test } from "node:test";
import { add, Client } from "parakv";

void test("add rejects a delta or a bound that does not fit its width", () => {
  assert.throws(() => add("key", 2n ** 63n), /delta must be a bigint that fits in 64/);
  assert.throws(() => add("key", 1n, { isWide: true, maximum: 2n ** 127n }), /maximum must be a bigint that fits in 128/);
  assert.throws(() => add("key", 0.5 as unknown as bigint), /delta must be a bigint/);
});

void test("the constructor rejects invalid options", () => {
  assert.throws(() => new Client({ endpoints: [] }), /endpoints/);
  assert.throws(() => new Client({ endpoints: ["unused"], timeoutMilliseconds: NaN }), /timeoutMilliseconds=NaN/);
});

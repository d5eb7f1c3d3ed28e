import { add, Client, ConditionFailedError, putIfAbsent } from "parakv";

const [endpoints, requestId] = process.argv.slice(2);
const client = new Client({ endpoints: endpoints.split(",") });
try {
  const debit = add("nodejs/alice", -30n, { createIfAbsent: true, minimum: -100n, withResult: true });
  const credit = add("nodejs/bob", 30n, { createIfAbsent: true });
  const { balances } = await client.commitBatch([putIfAbsent(`nodejs/request/${requestId}`, "alice bob 30"), debit, credit]);
  console.log(`committed alice=${balances[0]}`);
} catch (error) {
  if (!(error instanceof ConditionFailedError)) throw error;
  const isDuplicate = error.condition.currentValue.toString() === "alice bob 30";
  console.log(error.condition.operationIndex > 0 ? "declined" : isDuplicate ? "duplicate" : "request ID reused");
} finally { client.close(); }

import { credentials } from "@grpc/grpc-js";
import { KeyValueClient } from "./generated/parakv/v1/key_value";
import { getBalances, openAccount, transferMoney } from "./transfer";

async function runExample(endpoints: string, requestId: string): Promise<void> {
  const nodes = endpoints.split(",").map((address) => new KeyValueClient(address, credentials.createInsecure(), { "grpc.enable_retries": 0 }));
  await openAccount(nodes, "alice", 100n);
  await openAccount(nodes, "bob", 0n);
  const result = await transferMoney(nodes, requestId, "alice", "bob", 30n);
  const [alice, bob] = await getBalances(nodes, ["alice", "bob"]);
  console.log(`${result} alice=${alice} bob=${bob}`);
}

const [endpoints, requestId] = process.argv.slice(2);
if (endpoints && requestId) {
  runExample(endpoints, requestId).catch((error: Error) => {
    console.error(error.message);
    process.exitCode = 1;
  });
} else {
  console.error("usage: node build/main.js HOST:PORT[,HOST:PORT...] REQUEST_ID");
  process.exitCode = 1;
}

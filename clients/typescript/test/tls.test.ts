import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { rootCertificates } from "node:tls";
import { Client } from "../src/client";

void test("close ends a TLS handshake that gets no response", { timeout: 60_000 }, async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  // The server never asks for this identity, so it only has to load.
  const certificate = Buffer.from(rootCertificates[0]);
  const key = Buffer.from(generateKeyPairSync("ed25519").privateKey.export({ type: "pkcs8", format: "pem" }));
  const client = new Client({ endpoints: [`127.0.0.1:${(server.address() as AddressInfo).port}`], tls: { ca: certificate, certificate, key } });
  const [socket] = (await once(server, "connection")) as [Socket];
  context.after(() => socket.destroy());
  await once(socket, "data");
  const closed = once(socket, "close", { signal: context.signal });
  client.close();
  await closed;
  assert.ok(socket.destroyed);
});

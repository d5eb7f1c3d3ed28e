import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import * as http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";

export function runParakv(...argumentList: string[]): string {
  return execFileSync("parakv", argumentList, { encoding: "utf8" });
}

/** Starts three node processes with the parakv on PATH. */
export function startCluster(...flags: string[]) {
  const directory = mkdtempSync(join(tmpdir(), "cluster-"));
  const runCommand = (...argumentList: string[]) => runParakv("cluster", ...argumentList, "--directory", directory);
  const started = JSON.parse(runCommand("start", "--nodes", "3", "--ranges", "16", "--json", ...flags)) as { endpoints: { address: string }[]; tls_directory: string };
  const stopCluster = () => {
    runCommand("stop");
    rmSync(directory, { recursive: true });
  };
  return { endpoints: started.endpoints.map(({ address }) => address), tlsDirectory: started.tls_directory, runCommand, stopCluster };
}

/** "status" forwards a call and replaces its whole response with UNAVAILABLE; "commit-response" does so from its second message on. */
export type Loss = "request" | "status" | "commit-response" | undefined;

/** Starts an HTTP/2 proxy that sends each call to the next endpoint, and loses what selectLoss returns for its method. */
export async function startProxy(endpoints: string[], selectLoss: (method: string) => Loss) {
  const sessions = endpoints.map((endpoint) => http2.connect(`http://${endpoint}`).on("error", () => {}));
  let callCount = 0;
  const server = http2.createServer((request, response) => {
    const loss = selectLoss(request.url.split("/")[2]);
    const failCall = () => {
      response.addTrailers({ "grpc-status": "14" });
      response.end();
    };
    response.writeHead(200, { "content-type": "application/grpc" });
    if (loss === "request") return failCall();
    const forwarded = request.pipe(sessions[callCount++ % sessions.length].request(request.headers));
    let chunkCount = 0;
    response.on("close", () => forwarded.close(http2.constants.NGHTTP2_CANCEL));
    forwarded.on("error", () => response.destroy());
    forwarded.on("trailers", (trailers: http2.IncomingHttpHeaders) => response.addTrailers(trailers));
    forwarded.on("response", (headers) => {
      if ("grpc-status" in headers) response.addTrailers(Object.fromEntries(Object.entries(headers).filter(([name]) => name.startsWith("grpc-"))));
    });
    forwarded.on("data", (chunk: Buffer) => {
      chunkCount++;
      if (!loss || (loss === "commit-response" && chunkCount === 1)) response.write(chunk);
    });
    forwarded.on("end", () => (loss ? failCall() : response.end()));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const stopProxy = () => {
    server.close();
    for (const session of sessions) session.destroy();
  };
  return { endpoint: `127.0.0.1:${(server.address() as AddressInfo).port}`, stopProxy };
}

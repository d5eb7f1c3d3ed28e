import { setTimeout as sleep } from "node:timers/promises";
import type { ChannelCredentials, ClientUnaryCall } from "@grpc/grpc-js";
import { convertError } from "./errors";
import { ChangeFeedClient } from "./generated/parakv/v1/change_feed";
import { KeyValueClient, KeyValueService } from "./generated/parakv/v1/key_value";

const probeIntervalMilliseconds = 100;
const probeTimeoutMilliseconds = 750;
const channelOptions = { "grpc.enable_retries": 0, "grpc.max_receive_message_length": 32 << 20, "grpc.max_reconnect_backoff_ms": 1000 };

interface UnaryMethod<Request, Response> {
  path: string;
  requestSerialize: (request: Request) => Buffer;
  responseDeserialize: (bytes: Buffer) => Response;
}

/** The channel to one endpoint, and its calls in progress. */
export class NodeConnection {
  readonly keyValue: KeyValueClient;
  readonly changeFeed: ChangeFeedClient;
  isResponsive = false;
  private readonly calls = new Set<ClientUnaryCall>();

  constructor(endpoint: string, credentials: ChannelCredentials) {
    this.keyValue = new KeyValueClient(endpoint, credentials, channelOptions);
    this.changeFeed = new ChangeFeedClient(endpoint, credentials, { channelOverride: this.keyValue.getChannel() });
  }

  /** Registers call for cancelCalls until it ends. */
  trackCall<Call extends ClientUnaryCall>(call: Call): Call {
    this.calls.add(call);
    call.on("status", () => this.calls.delete(call));
    return call;
  }

  cancelCalls(): void {
    for (const call of this.calls) call.cancel();
  }

  callUnary<Request, Response>(method: UnaryMethod<Request, Response>, request: Request, deadline: number): Promise<Response> {
    const { path, requestSerialize, responseDeserialize } = method;
    return new Promise((resolve, reject) => {
      const call = this.keyValue.makeUnaryRequest(path, requestSerialize, responseDeserialize, request, { deadline }, (error, response) =>
        error ? reject(convertError(error)) : resolve(response as Response),
      );
      this.trackCall(call);
    });
  }
}

/** Distributes calls over the endpoints that respond to probes, and cancels the calls of one that stops responding. */
export class NodePool {
  private readonly nodes: NodeConnection[];
  private selectionCount = 0;
  private isClosed = false;

  constructor(endpoints: string[], credentials: ChannelCredentials) {
    this.nodes = endpoints.map((endpoint) => new NodeConnection(endpoint, credentials));
    for (const node of this.nodes) void this.probeUntilClosed(node);
  }

  selectNode(): NodeConnection {
    if (this.isClosed) throw new Error("the client is closed");
    const responsiveNodes = this.nodes.filter((node) => node.isResponsive);
    const candidates = responsiveNodes.length > 0 ? responsiveNodes : this.nodes;
    this.selectionCount++;
    return candidates[this.selectionCount % candidates.length];
  }

  close(): void {
    this.isClosed = true;
    for (const node of this.nodes) {
      node.cancelCalls();
      node.keyValue.close();
    }
  }

  private async probeUntilClosed(node: NodeConnection): Promise<void> {
    while (!this.isClosed) {
      const probe = node.callUnary(KeyValueService.getCluster, {}, Date.now() + probeTimeoutMilliseconds);
      node.isResponsive = await probe.then(() => true, () => false);
      // Without a responsive alternative, cancellation would only abort calls that may still succeed.
      if (!node.isResponsive && this.nodes.some((other) => other.isResponsive)) node.cancelCalls();
      await sleep(probeIntervalMilliseconds, undefined, { ref: false });
    }
  }
}

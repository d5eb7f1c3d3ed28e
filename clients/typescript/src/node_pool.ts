import { setTimeout as sleep } from "node:timers/promises";
import type { ChannelCredentials, ClientUnaryCall } from "@grpc/grpc-js";
import { checkMessageSize, convertError, maxMessageBytes } from "./errors";
import { ChangeFeedClient } from "./generated/parakv/v1/change_feed";
import { KeyValueClient } from "./generated/parakv/v1/key_value";
import { HealthRequest, HealthResponse, ServingStatus } from "./generated/parakv/v1/standard_messages";
import { TransactionIdSource } from "./transaction_id";

const probeIntervalMilliseconds = 100;
const probeTimeoutMilliseconds = 750;
const channelOptions = { "grpc.enable_retries": 0, "grpc.max_receive_message_length": maxMessageBytes, "grpc.max_reconnect_backoff_ms": 1000 };

interface UnaryMethod<Request, Response> {
  path: string;
  requestSerialize: (request: Request) => Buffer;
  responseDeserialize: (bytes: Buffer) => Response;
}

const checkHealth: UnaryMethod<HealthRequest, HealthResponse> = {
  path: "/grpc.health.v1.Health/Check",
  requestSerialize: (request) => Buffer.from(HealthRequest.encode(request).finish()),
  responseDeserialize: (bytes) => HealthResponse.decode(bytes),
};

/** The channel to one endpoint, and its calls in progress. */
export class NodeConnection {
  readonly keyValue: KeyValueClient;
  readonly changeFeed: ChangeFeedClient;
  readonly transactionIds = new TransactionIdSource(this);
  /** False while the node is unresponsive, draining, or isolated from the other zones. */
  isServing = false;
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
      const message = checkMessageSize(requestSerialize(request));
      const call = this.keyValue.makeUnaryRequest(path, (bytes: Buffer) => bytes, responseDeserialize, message, { deadline }, (error, response) =>
        error ? reject(convertError(error)) : resolve(response as Response),
      );
      this.trackCall(call);
    });
  }
}

/** Distributes calls over the endpoints that serve, and cancels the calls of one that stops responding to probes. */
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
    const servingNodes = this.nodes.filter((node) => node.isServing);
    const candidates = servingNodes.length > 0 ? servingNodes : this.nodes;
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
      const probe = node.callUnary(checkHealth, { service: "parakv.v1.KeyValue" }, Date.now() + probeTimeoutMilliseconds);
      const health = await probe.catch(() => undefined);
      node.isServing = health?.status === ServingStatus.SERVING_STATUS_SERVING;
      // Without a serving alternative, cancellation would only abort calls that may still succeed.
      if (!health && this.nodes.some((other) => other.isServing)) node.cancelCalls();
      await sleep(probeIntervalMilliseconds, undefined, { ref: false });
    }
  }
}

import { randomBytes } from "node:crypto";
import { isIP } from "node:net";
import { type ClientDuplexStream, type ClientUnaryCall, Client as GrpcClient, Metadata } from "@grpc/grpc-js";
import { checkMessageSize, convertError, maxMessageBytes, TransportError } from "./errors";
import { type GetClusterResponse, KeyValueService } from "./generated/parakv/v1/key_value";
import { HealthRequest, HealthResponse, ServingStatus } from "./generated/parakv/v1/standard_messages";
import type { CredentialsFactory } from "./tls";
import { findResponseError } from "./responses";
import { RetryLocks } from "./retry_locks";
import { TransactionIdSource } from "./transaction_id";

export const tickMilliseconds = 100;
export const silenceTimeoutMilliseconds = 750;
/** A probe waits behind an upload, for which this allows 10 s per MiB. */
const uploadMillisecondsPerByte = 10_000 / (1 << 20);
/** HAProxy permits 100 streams per connection, and nginx 128. The gRPC library would queue further calls, and the probe. */
const maxCallCount = 90;
/** Together, they carry as many calls as a node permits on one connection. */
const maxOverflowConnectionCount = 45;
const overflowIdleTimeoutMilliseconds = 5000;
const clusterIdKey = "parakv-cluster-id";
const channelOptions = {
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.max_receive_message_length": maxMessageBytes,
  "grpc.max_reconnect_backoff_ms": 1000,
  // Otherwise a replacement would share the socket that it replaces.
  "grpc.use_local_subchannel_pool": 1,
};
/** The gRPC library would send an IP address as the TLS server name, which Node.js 26 refuses. */
const ipChannelOptions = { ...channelOptions, "grpc.ssl_target_name_override": "parakv.invalid" };

/** Returns the host of `HOST:PORT` or `[HOST]:PORT` if it is an IP address. */
function parseIpAddress(address: string): string | undefined {
  const host = /^\[?(.*?)\]?:\d+$/.exec(address)?.[1];
  return host && isIP(host) ? host : undefined;
}

interface Method<Request, Response> {
  path: string;
  requestSerialize: (request: Request) => Buffer;
  responseDeserialize: (bytes: Buffer) => Response;
}

const checkHealth: Method<HealthRequest, HealthResponse> = {
  path: "/grpc.health.v1.Health/Check",
  requestSerialize: (request) => Buffer.from(HealthRequest.encode(request).finish()),
  responseDeserialize: (bytes) => HealthResponse.decode(bytes),
};

/** The limits that all attempts of a call share. */
export class CallLimits {
  /** Doubles with each cancellation, so that a call on a slow link eventually completes. */
  silenceMilliseconds = silenceTimeoutMilliseconds;
  /** The time that the latest request may need for its upload. */
  uploadMilliseconds = 0;
  /** A value of performance.now(), which steps of the wall clock do not affect. */
  readonly deadline: number;
  readonly retryLocks = new RetryLocks();

  constructor(timeoutMilliseconds: number) {
    this.deadline = performance.now() + timeoutMilliseconds;
  }

  getRemainingMilliseconds(): number {
    return this.deadline - performance.now();
  }

  /** Serializes request. Its upload gets at most half of the remaining time, which leaves the rest for another node. */
  encodeRequest<Request>(method: Method<Request, unknown>, request: Request): Buffer {
    const message = checkMessageSize(method.requestSerialize(request));
    this.uploadMilliseconds = Math.min(message.length * uploadMillisecondsPerByte, this.getRemainingMilliseconds() / 2);
    return message;
  }
}

/** Binds all connections of a client to the first cluster that responds. */
export class ClusterBinding {
  /** Nodes of other clusters refuse a call with this metadata. */
  readonly metadata = new Metadata();
  clusterId?: string;

  constructor() {
    // A node then knows that all connections of this client pause together.
    this.metadata.set("parakv-client-id", randomBytes(16).toString("hex"));
  }

  observeCluster(cluster: GetClusterResponse): void {
    const clusterId = cluster.clusterId.toString(16).padStart(16, "0");
    this.clusterId ??= clusterId;
    if (clusterId !== this.clusterId) throw new TransportError(`the node is in cluster_id=${clusterId}, expected cluster_id=${this.clusterId}`);
    this.metadata.set(clusterIdKey, clusterId);
  }
}

/** One channel to an endpoint, with its calls in progress and its health. */
export class NodeConnection {
  readonly transactionIds = new TransactionIdSource(this);
  /** False while the node is unresponsive, draining, or isolated from the other zones. */
  isServing = false;
  /** The node that answered the latest GetCluster. */
  nodeId?: number;
  private readonly channel: GrpcClient;
  private readonly limitsByCall = new Map<ClientUnaryCall, CallLimits>();
  /** Those of the probe in progress. */
  private probeLimits?: CallLimits;
  private probeCount = 0;
  /** The time for which neither the probe in progress nor a call ahead of it has had a response. */
  private silenceMilliseconds = 0;
  private certificateExpiryTime = Infinity;
  private isClosed = false;
  /** Unlike !isServing, this is false before the first probe has ended or timed out. */
  private hasFailed = false;
  /** They take the calls above maxCallCount. Each has its own health, because a load balancer may give it another node. */
  private overflowConnections: NodeConnection[] = [];
  private isOverflow = false;
  private idleMilliseconds = 0;

  constructor(
    readonly address: string,
    createCredentials: CredentialsFactory,
    private readonly binding: ClusterBinding,
    private readonly openConnection: () => NodeConnection,
  ) {
    const ipAddress = parseIpAddress(address);
    const credentials = createCredentials((expiryTime) => (this.certificateExpiryTime = expiryTime), ipAddress);
    this.channel = new GrpcClient(address, credentials, ipAddress ? ipChannelOptions : channelOptions);
  }

  callUnary<Request, Response>(method: Method<Request, Response>, request: Request, limits: CallLimits): Promise<Response> {
    const connection = this.selectConnection(limits);
    if (connection !== this) return connection.callUnary(method, request, limits);
    const { probeCount } = this;
    return new Promise((resolve, reject) => {
      const message = limits.encodeRequest(method, request);
      this.startCall(limits, (deadline) =>
        this.channel.makeUnaryRequest(method.path, (bytes: Buffer) => bytes, method.responseDeserialize, message, this.binding.metadata, { deadline }, (error, response) => {
          const failure = error ? convertError(error) : findResponseError(method.path, request, response);
          // Only a gRPC proxy answers later calls while the probe waits, and then one of its nodes is silent.
          if (probeCount < this.probeCount && !(failure instanceof TransportError)) this.silenceMilliseconds = 0;
          if (failure) reject(failure);
          else resolve(response as Response);
        }),
      );
    });
  }

  /** Its messages come from limits.encodeRequest, and its responses need findResponseError. */
  openStream<Response>(method: Method<never, Response>, limits: CallLimits): ClientDuplexStream<Buffer, Response> {
    const connection = this.selectConnection(limits);
    return connection.startCall(limits, (deadline) => connection.channel.makeBidiStreamRequest(method.path, (bytes: Buffer) => bytes, method.responseDeserialize, this.binding.metadata, { deadline }));
  }

  async getCluster(limits: CallLimits): Promise<GetClusterResponse> {
    const cluster = await this.callUnary(KeyValueService.getCluster, {}, limits);
    this.binding.observeCluster(cluster);
    this.nodeId = cluster.nodeId;
    return cluster;
  }

  /** Must precede a client's other calls, so that each has the ID of its cluster. */
  async bindCluster(limits: CallLimits): Promise<void> {
    if (this.binding.clusterId === undefined) await this.getCluster(limits);
  }

  /** Runs once per tick. Silence is counted in ticks, so that a stall of this process is not taken for the node's. */
  updateHealth(): void {
    if (Date.now() > this.certificateExpiryTime && !this.isClosed) this.close();
    this.idleMilliseconds += tickMilliseconds;
    if (!this.probeLimits) {
      void this.runProbe();
      return;
    }
    this.silenceMilliseconds += tickMilliseconds;
    if (this.silenceMilliseconds >= silenceTimeoutMilliseconds) this.setServing(false);
  }

  /** Cancels each call whose limit, multiplied by timeoutFactor, the silence has reached. */
  cancelSilentCalls(timeoutFactor: number): void {
    for (const [call, limits] of this.limitsByCall) {
      if (limits === this.probeLimits || this.silenceMilliseconds < timeoutFactor * (limits.silenceMilliseconds + limits.uploadMilliseconds)) continue;
      limits.silenceMilliseconds *= 2;
      this.limitsByCall.delete(call);
      call.cancel();
    }
  }

  /** Reports whether a call is in progress, or one has recently started on an overflow connection. */
  isInUse(): boolean {
    return this.hasCalls() || (this.isOverflow && !this.hasFailed && this.idleMilliseconds < overflowIdleTimeoutMilliseconds);
  }

  cancelCalls(): void {
    for (const [call, limits] of this.limitsByCall) if (limits !== this.probeLimits) call.cancel();
  }

  close(): void {
    this.isClosed = true;
    for (const call of this.limitsByCall.keys()) call.cancel();
    this.channel.close();
  }

  /** Reports whether a call other than the probe is in progress. */
  private hasCalls(): boolean {
    for (const limits of this.limitsByCall.values()) if (limits !== this.probeLimits) return true;
    return false;
  }

  private setServing(isServing: boolean): void {
    this.isServing = isServing;
    this.hasFailed = !isServing;
  }

  /** Returns this connection, or an overflow connection if this one has no stream for a call with limits. */
  private selectConnection(limits: CallLimits): NodeConnection {
    if (this.limitsByCall.size < maxCallCount || limits === this.probeLimits || this.isClosed) return this;
    this.overflowConnections = this.overflowConnections.filter((connection) => !connection.isClosed);
    const available = this.overflowConnections.find((connection) => !connection.hasFailed && connection.limitsByCall.size < maxCallCount);
    if (available || this.overflowConnections.length >= maxOverflowConnectionCount) return available ?? this;
    const connection = this.openConnection();
    connection.isOverflow = true;
    this.overflowConnections.push(connection);
    return connection;
  }

  private startCall<Call extends ClientUnaryCall>(limits: CallLimits, createCall: (wallClockDeadline: number) => Call): Call {
    if (this.isClosed) throw new TransportError("the connection is closed");
    const call = createCall(Date.now() + Math.ceil(limits.getRemainingMilliseconds()));
    this.limitsByCall.set(call, limits);
    if (limits !== this.probeLimits) this.idleMilliseconds = 0;
    call.on("status", () => this.limitsByCall.delete(call));
    return call;
  }

  private async runProbe(): Promise<void> {
    const limits = new CallLimits(Infinity);
    this.probeLimits = limits;
    this.probeCount++;
    try {
      if (this.nodeId === undefined) await this.getCluster(limits);
      const health = await this.callUnary(checkHealth, { service: "parakv.v1.KeyValue" }, limits);
      this.setServing(health.status === ServingStatus.SERVING_STATUS_SERVING);
    } catch {
      this.setServing(false);
    }
    this.probeLimits = undefined;
    this.silenceMilliseconds = 0;
  }
}

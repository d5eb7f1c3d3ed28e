import { ClusterBinding, NodeConnection, silenceTimeoutMilliseconds, tickMilliseconds } from "./node_connection";
import type { CredentialsFactory } from "./tls";

const maxReplacementDelayMilliseconds = 8 * silenceTimeoutMilliseconds;
/** Extends the limits of calls on a silent connection whose node responds on another, because its link is probably slow. */
const liveNodeTimeoutFactor = 4;

interface Endpoint {
  connection: NodeConnection;
  /** The time for which connection has not served. */
  failureMilliseconds: number;
  /** The failureMilliseconds after which connection is replaced. It grows, so that a slow handshake completes. */
  replacementDelayMilliseconds: number;
}

/**
 * Distributes calls over the endpoints that serve. It replaces a connection that does not, because a load balancer
 * chooses a node only for a new one. A replaced connection stays open for its calls in progress.
 */
export class NodePool {
  private readonly binding = new ClusterBinding();
  private readonly endpoints: Endpoint[];
  /** The endpoints' connections, and others for as long as they are in use. */
  private readonly connections = new Set<NodeConnection>();
  private readonly ticker: NodeJS.Timeout;
  private selectionCount = 0;
  private commitCount = 0;
  private isClosed = false;

  constructor(
    addresses: string[],
    private readonly createCredentials: CredentialsFactory,
  ) {
    try {
      this.endpoints = addresses.map((address) => ({ connection: this.openConnection(address), failureMilliseconds: 0, replacementDelayMilliseconds: silenceTimeoutMilliseconds }));
    } catch (error) {
      for (const connection of this.connections) connection.close();
      throw error;
    }
    this.ticker = setInterval(() => this.runTick(), tickMilliseconds).unref();
    this.runTick();
  }

  checkOpen(): void {
    if (this.isClosed) throw new Error("the client is closed");
  }

  selectNode(): NodeConnection {
    const servingEndpoints = this.endpoints.filter((endpoint) => endpoint.connection.isServing);
    const candidates = servingEndpoints.length > 0 ? servingEndpoints : this.endpoints;
    this.selectionCount++;
    return candidates[this.selectionCount % candidates.length].connection;
  }

  /** Returns a connection for one stream. Behind an HTTP/2 proxy, its unread responses would block those of other calls. */
  openStreamConnection(): NodeConnection {
    this.checkOpen();
    return this.openConnection(this.selectNode().address);
  }

  hasServingNode(): boolean {
    return this.endpoints.some((endpoint) => endpoint.connection.isServing);
  }

  /** Keeps the connections open until commit has returned, so that close() does not hide its outcome. */
  async runCommit<Result>(commit: () => Promise<Result>): Promise<Result> {
    this.checkOpen();
    this.commitCount++;
    try {
      return await commit();
    } finally {
      this.commitCount--;
      this.closeIfIdle();
    }
  }

  close(): void {
    this.isClosed = true;
    for (const connection of this.connections) connection.cancelCalls();
    this.closeIfIdle();
  }

  private closeIfIdle(): void {
    if (!this.isClosed || this.commitCount > 0) return;
    clearInterval(this.ticker);
    for (const connection of this.connections) connection.close();
    this.connections.clear();
  }

  private openConnection(address: string): NodeConnection {
    const connection = new NodeConnection(address, this.createCredentials, this.binding, () => this.openConnection(address));
    this.connections.add(connection);
    return connection;
  }

  private runTick(): void {
    for (const connection of this.connections) connection.updateHealth();
    for (const endpoint of this.endpoints) this.replaceFailedConnection(endpoint);
    const current = this.endpoints.map((endpoint) => endpoint.connection);
    const servingNodeIds = current.filter((connection) => connection.isServing).map((connection) => connection.nodeId);
    for (const connection of this.connections) {
      // Without a serving alternative, cancellation would only abort calls that may still succeed.
      if (!connection.isServing && servingNodeIds.length > 0) connection.cancelSilentCalls(servingNodeIds.includes(connection.nodeId) ? liveNodeTimeoutFactor : 1);
      if (current.includes(connection) || connection.isInUse()) continue;
      connection.close();
      this.connections.delete(connection);
    }
  }

  private replaceFailedConnection(endpoint: Endpoint): void {
    if (endpoint.connection.isServing) {
      endpoint.replacementDelayMilliseconds = 0;
      return;
    }
    endpoint.failureMilliseconds += tickMilliseconds;
    if (endpoint.failureMilliseconds < endpoint.replacementDelayMilliseconds) return;
    endpoint.connection = this.openConnection(endpoint.connection.address);
    endpoint.failureMilliseconds = 0;
    endpoint.replacementDelayMilliseconds = Math.min(2 * endpoint.replacementDelayMilliseconds || silenceTimeoutMilliseconds, maxReplacementDelayMilliseconds);
  }
}

import { randomFillSync } from "node:crypto";
import { crc32 } from "node:zlib";
import type { GetClusterResponse } from "./generated/parakv/v1/key_value";
import type { CallLimits, NodeConnection } from "./node_connection";

const identityLifetimeMilliseconds = 1000;
const maxRecordKeyBytes = 4096;
const headerBytes = 29;
/** Cluster time can run slow, and this clock fast. The deadline in an ID must have passed at that of its call. */
const minClusterClockRate = 0.9;

interface Identity {
  cluster: GetClusterResponse;
  receiveTime: number;
}

/** Builds transaction IDs from a recent GetCluster response, which saves a call per batch. docs/reference/api.md has their layout. */
export class TransactionIdSource {
  private identity?: Identity;

  constructor(private readonly node: NodeConnection) {}

  async createId(key: Buffer, limits: CallLimits): Promise<Buffer> {
    let { identity } = this;
    const now = performance.now();
    // The identity's age also shortens the deadline, which matters for a short timeout.
    if (!identity || now - identity.receiveTime > Math.min(identityLifetimeMilliseconds, limits.deadline - now)) {
      const cluster = await this.node.getCluster(limits);
      identity = { cluster, receiveTime: performance.now() };
      this.identity = identity;
    }
    const { clusterId, clusterTime, nodeId, incarnation } = identity.cluster;
    const offsetMilliseconds = (limits.deadline - identity.receiveTime) * minClusterClockRate;
    const deadlineMicroseconds = (clusterTime >> 12n) + BigInt(Math.floor(offsetMilliseconds * 1000));
    // The node reports a longer key as the operation's error.
    const recordKey = key.subarray(0, maxRecordKeyBytes);
    const id = Buffer.alloc(headerBytes + recordKey.length + 4);
    id.writeUInt8(1, 0);
    id.writeBigUInt64BE(clusterId, 1);
    id.writeBigUInt64BE((deadlineMicroseconds << 12n) | BigInt(nodeId), 9);
    randomFillSync(id, 17, 8);
    id.writeUInt32BE(incarnation, 25);
    recordKey.copy(id, headerBytes);
    id.writeUInt32BE(crc32(id.subarray(0, -4)), id.length - 4);
    return id;
  }

  /** Makes the next ID use a new GetCluster response, because the node may have restarted. */
  discardIdentity(): void {
    this.identity = undefined;
  }
}

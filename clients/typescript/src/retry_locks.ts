import type { GetRequest, ScanRequest } from "./generated/parakv/v1/key_value";

/** Above this, every read is locked. A conflict names one key, so each key with writers would otherwise need an attempt. */
const maxConflictKeyCount = 2;
const lockFields = { forUpdate: true, isRetryLock: true };

/** The reads that a transaction's retries lock, so that the writers of a hot key cannot abort every attempt. */
export class RetryLocks {
  private readonly keys: Buffer[] = [];
  private conflictCount = 0;

  recordConflict(key: Buffer): void {
    this.conflictCount++;
    if (key.length > 0 && !this.isLocked(key)) this.keys.push(key);
  }

  markGet(get: GetRequest): GetRequest {
    return !get.forUpdate && get.keys.some((key) => this.isLocked(key)) ? { ...get, ...lockFields } : get;
  }

  /** Tolerates one conflict, because a lock on a span delays all its writers. */
  markScan(scan: ScanRequest): ScanRequest {
    const { start, end } = scan.span!;
    const hasKey = this.keys.some((key) => key.compare(start) >= 0 && (end.length === 0 || key.compare(end) < 0));
    return this.keys.length > maxConflictKeyCount || (this.conflictCount > 1 && hasKey) ? { ...scan, ...lockFields } : scan;
  }

  private isLocked(key: Buffer): boolean {
    return this.keys.length > maxConflictKeyCount || this.keys.some((other) => other.equals(key));
  }
}

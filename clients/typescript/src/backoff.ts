import type { CallLimits } from "./node_connection";

const maxBackoffMilliseconds = 200;
/** Limits all retries after repeated unavailability to about 500/s. */
const backoffMillisecondsPerCall = 4;
/** The time before its deadline at which a call with a long backoff makes its last attempt. */
const lastAttemptMilliseconds = 1000;

/** Delays the retries of one client. Without a shared limit, those to an unavailable range would use all CPU time. */
export class Backoff {
  private unavailableCallCount = 0;
  private readonly wakeFunctions = new Set<() => void>();

  /** Waits for the next attempt, or returns false if the deadline leaves no time for one. */
  async waitForRetry(limits: CallLimits, attemptCount: number, isUnavailable: boolean): Promise<boolean> {
    const remainingMilliseconds = limits.getRemainingMilliseconds();
    let delayMilliseconds = Math.random() * Math.min(2 ** attemptCount, maxBackoffMilliseconds);
    // The first retry is a failover to another node.
    const isShared = isUnavailable && attemptCount > 1;
    if (isShared) {
      const sharedMilliseconds = Math.random() * this.unavailableCallCount * backoffMillisecondsPerCall;
      const latestMilliseconds = remainingMilliseconds - lastAttemptMilliseconds;
      delayMilliseconds = Math.max(delayMilliseconds, latestMilliseconds > 0 ? Math.min(sharedMilliseconds, latestMilliseconds) : sharedMilliseconds);
    }
    if (delayMilliseconds >= remainingMilliseconds) return false;
    if (isShared) this.unavailableCallCount++;
    await this.sleep(delayMilliseconds);
    if (isShared) this.unavailableCallCount--;
    return true;
  }

  /** Ends the waits in progress. */
  wakeAll(): void {
    for (const wake of this.wakeFunctions) wake();
  }

  private sleep(milliseconds: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.wakeFunctions.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, milliseconds);
      this.wakeFunctions.add(wake);
    });
  }
}

import type { CallLimits } from "./node_connection";

const maxBackoffMilliseconds = 200;
/** Limits all retries after repeated unavailability to about 500/s. */
const backoffMillisecondsPerCall = 4;
/** The time before its deadline at which a call with a long backoff makes its last attempt. */
const lastAttemptMilliseconds = 1000;
/** The waits that one recovered call ends. Above 1, the retries after an outage grow exponentially. */
const wakeCountPerRecovery = 2;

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
    if (!isShared && delayMilliseconds >= remainingMilliseconds) return false;
    if (isShared) this.unavailableCallCount++;
    // A call whose turn is past its deadline still waits, because a recovery may wake it.
    const isWoken = await this.sleep(Math.min(delayMilliseconds, remainingMilliseconds));
    if (isShared) this.unavailableCallCount--;
    return isWoken ? limits.getRemainingMilliseconds() > 0 : delayMilliseconds < remainingMilliseconds;
  }

  /** Follows the success of a call that was unavailable. The oldest waiting calls are then likely to succeed too. */
  recordRecovery(): void {
    let wakeCount = 0;
    for (const wake of this.wakeFunctions) {
      if (wakeCount++ === wakeCountPerRecovery) return;
      wake();
    }
  }

  /** Ends the waits in progress. */
  wakeAll(): void {
    for (const wake of this.wakeFunctions) wake();
  }

  /** Returns true if the wait was ended early. */
  private sleep(milliseconds: number): Promise<boolean> {
    return new Promise((resolve) => {
      const endWait = (isWoken: boolean) => {
        clearTimeout(timer);
        this.wakeFunctions.delete(wake);
        resolve(isWoken);
      };
      const wake = () => {
        endWait(true);
      };
      const timer = setTimeout(endWait, milliseconds, false);
      this.wakeFunctions.add(wake);
    });
  }
}

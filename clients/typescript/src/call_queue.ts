import { performance } from "node:perf_hooks";
import { UnavailableError } from "./errors";
import { Error as ErrorDetail, ErrorReason } from "./generated/parakv/v1/key_value";
import type { CallLimits } from "./node_connection";

const slotCount = 256;
// A call frees its slot after either time. It then waits for a lock or an unavailable range, and must not delay calls on other keys.
const maxSlotMilliseconds = 1000;
const maxSlotIdleMilliseconds = 40;
/** The share of its timeout that a call keeps for running. A later start would only add a failed attempt to the load. */
const reservedTimeoutShare = 0.1;

/** A call has waited too long for its turn. It is not retried. */
export class QueueTimeoutError extends UnavailableError {
  override name = "UnavailableError";
}

interface Waiter {
  deadline: number;
  /** Returns false if the call has stopped waiting. */
  admitCall: () => boolean;
}

/**
 * Admits calls in the order of their deadlines. A burst that started at once would delay every response and probe
 * beyond its timeout. A slot must never wait for a caller's code, which may need another.
 */
export class CallQueue {
  private freeSlotCount = slotCount;
  private readonly waiters: Waiter[] = [];

  constructor(private readonly timeoutMilliseconds: number) {}

  /** Runs call in its turn, or throws QueueTimeoutError. */
  async runCall<Result>(limits: CallLimits, call: () => Promise<Result>): Promise<Result> {
    if (this.freeSlotCount > 0) this.freeSlotCount--;
    else await this.waitForSlot(limits);
    let hasSlot = true;
    const releaseSlot = () => {
      if (hasSlot) this.passSlot();
      hasSlot = false;
    };
    const [startTime, startIdleTime] = [performance.now(), performance.nodeTiming.idleTime];
    const timer = setTimeout(() => {
      // While the event loop is busy, the delay may be this process's own.
      const hasExpired = performance.nodeTiming.idleTime - startIdleTime >= maxSlotIdleMilliseconds || performance.now() - startTime >= maxSlotMilliseconds;
      if (hasExpired) releaseSlot();
      else timer.refresh();
    }, maxSlotIdleMilliseconds);
    try {
      return await call();
    } finally {
      clearTimeout(timer);
      releaseSlot();
    }
  }

  private waitForSlot(limits: CallLimits): Promise<void> {
    const remainingMilliseconds = limits.getRemainingMilliseconds();
    // A transaction whose callback has waited for other calls arrives late, and is then first in the queue.
    const maxWaitMilliseconds = Math.ceil(Math.max(remainingMilliseconds - reservedTimeoutShare * this.timeoutMilliseconds, remainingMilliseconds / 2, 1));
    return new Promise((resolve, reject) => {
      let isWaiting = true;
      const timer = setTimeout(() => {
        isWaiting = false;
        const message = `the client's earlier calls delayed this one for max_wait_milliseconds=${maxWaitMilliseconds}`;
        reject(new QueueTimeoutError(ErrorDetail.create({ reason: ErrorReason.ERROR_REASON_OVERLOADED, message })));
      }, maxWaitMilliseconds);
      const admitCall = () => {
        clearTimeout(timer);
        resolve();
        return isWaiting;
      };
      this.insertWaiter({ deadline: limits.deadline, admitCall });
    });
  }

  private insertWaiter(waiter: Waiter): void {
    let [low, high] = [0, this.waiters.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (this.waiters[middle].deadline <= waiter.deadline) low = middle + 1;
      else high = middle;
    }
    this.waiters.splice(low, 0, waiter);
  }

  private passSlot(): void {
    for (let waiter = this.waiters.shift(); waiter; waiter = this.waiters.shift()) {
      if (waiter.admitCall()) return;
    }
    this.freeSlotCount++;
  }
}

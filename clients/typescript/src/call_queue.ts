import { UnavailableError } from "./errors";
import { Error as ErrorDetail, ErrorReason } from "./generated/parakv/v1/key_value";

const slotCount = 256;
/** A call that takes longer waits for a lock or an unavailable range, and must not delay calls on other keys. */
const maxSlotMilliseconds = 1000;

/** Admits calls in order. A burst that started at once would delay every response and probe beyond its timeout. */
export class CallQueue {
  private freeSlotCount = slotCount;
  /** Each function admits its call, or returns false if that has stopped waiting. */
  private readonly waiters: (() => boolean)[] = [];

  /** Runs call in its turn, or throws UnavailableError after maxWaitMilliseconds. */
  async runCall<Result>(maxWaitMilliseconds: number, call: () => Promise<Result>): Promise<Result> {
    if (this.freeSlotCount > 0) this.freeSlotCount--;
    else await this.waitForSlot(maxWaitMilliseconds);
    let hasSlot = true;
    const releaseSlot = () => {
      if (hasSlot) this.passSlot();
      hasSlot = false;
    };
    const timer = setTimeout(releaseSlot, maxSlotMilliseconds);
    try {
      return await call();
    } finally {
      clearTimeout(timer);
      releaseSlot();
    }
  }

  private waitForSlot(maxWaitMilliseconds: number): Promise<void> {
    return new Promise((resolve, reject) => {
      let isWaiting = true;
      const timer = setTimeout(() => {
        isWaiting = false;
        const message = `the client's earlier calls delayed this one for max_wait_milliseconds=${maxWaitMilliseconds}`;
        reject(new UnavailableError(ErrorDetail.create({ reason: ErrorReason.ERROR_REASON_OVERLOADED, message })));
      }, maxWaitMilliseconds);
      this.waiters.push(() => {
        clearTimeout(timer);
        resolve();
        return isWaiting;
      });
    });
  }

  private passSlot(): void {
    for (let admitCall = this.waiters.shift(); admitCall; admitCall = this.waiters.shift()) {
      if (admitCall()) return;
    }
    this.freeSlotCount++;
  }
}

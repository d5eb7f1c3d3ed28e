import { setTimeout as sleep } from "node:timers/promises";
import { AmbiguousCommitError, isRetryable, RequestError, TransportError } from "./errors";
import { ErrorReason, type GetOutcomeResponse, KeyValueService, Outcome } from "./generated/parakv/v1/key_value";
import { CallLimits } from "./node_connection";
import type { NodePool } from "./node_pool";

/** Exceeds a failover. Contact is lost once no node has served, or the nodes have reported an unavailable range, for this long. */
const contactTimeoutMilliseconds = 2000;
const maxOverrunMilliseconds = 60_000;
const maxQueryDelayMilliseconds = 200;

/** Returns the commit timestamp, or undefined for an aborted transaction. */
export function parseOutcome({ outcome, commitTimestamp }: GetOutcomeResponse): bigint | undefined {
  if (outcome === Outcome.OUTCOME_ABORTED) return undefined;
  if (outcome !== Outcome.OUTCOME_COMMITTED) throw new Error(`GetOutcome returned ${Outcome[outcome]}`);
  return commitTimestamp;
}

/**
 * Asks for the outcome of a commit for timeoutMilliseconds, and beyond that while the client has contact. It throws
 * AmbiguousCommitError only after idDeadline, when no write of the transaction can land, so that any later read is final.
 */
export async function waitForOutcome(pool: NodePool, transactionId: Buffer, idDeadline: number, timeoutMilliseconds: number): Promise<bigint | undefined> {
  let contactTime = performance.now();
  const endTime = contactTime + timeoutMilliseconds;
  let queryTimeoutMilliseconds = contactTimeoutMilliseconds;
  for (;;) {
    const limits = new CallLimits(queryTimeoutMilliseconds);
    try {
      return parseOutcome(await pool.selectNode().callUnary(KeyValueService.getOutcome, { transactionId }, limits));
    } catch (error) {
      const now = performance.now();
      const canRetry = error instanceof RequestError && isRetryable(error);
      if (canRetry && (error instanceof TransportError ? pool.hasServingNode() : error.reason === ErrorReason.ERROR_REASON_OVERLOADED)) {
        contactTime = now;
        if (now >= limits.deadline) queryTimeoutMilliseconds = Math.min(2 * queryTimeoutMilliseconds, maxOverrunMilliseconds);
      }
      // Even a definite failure of the query says nothing about the commit.
      if (!canRetry || now >= Math.min(Math.max(endTime, contactTime + contactTimeoutMilliseconds), endTime + maxOverrunMilliseconds)) {
        while (performance.now() < idDeadline) await sleep(idDeadline - performance.now());
        throw new AmbiguousCommitError(transactionId, error);
      }
    }
    await sleep(Math.random() * maxQueryDelayMilliseconds);
  }
}

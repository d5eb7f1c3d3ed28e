import { TransportError } from "./errors";
import { ChangeFeedService, type ReadChangesResponse } from "./generated/parakv/v1/change_feed";
import {
  type CommitResponse,
  type GetClusterResponse,
  type GetOutcomeResponse,
  type GetRequest,
  type GetResponse,
  KeyValueService,
  Outcome,
  type TransactionStep,
  type TransactionStepResponse,
} from "./generated/parakv/v1/key_value";

const hasRowPerKey = (response: GetResponse | undefined, request: GetRequest) => response?.rows.length === request.keys.length;
const hasReadTimestamp = (response?: { readTimestamp: bigint }) => Boolean(response?.readTimestamp);
const hasCommitTimestamp = (response?: Pick<CommitResponse, "commitTimestamp">) => Boolean(response?.commitTimestamp);

function hasOutcome(response: GetOutcomeResponse): boolean {
  return response.outcome === Outcome.OUTCOME_COMMITTED ? hasCommitTimestamp(response) : response.outcome !== Outcome.OUTCOME_UNSPECIFIED;
}

function hasStepResult(response: TransactionStepResponse, step: TransactionStep): boolean {
  if (step.stepNumber === 1 && response.transactionId.length === 0) return false;
  if (step.get) return hasRowPerKey(response.get, step.get);
  if (step.scan) return hasReadTimestamp(response.scan);
  if (step.commit) return hasCommitTimestamp(response.commit);
  return !response.get && !response.scan && !response.commit;
}

const predicateByPath = new Map<string, (response: never, request: never) => boolean>([
  [KeyValueService.getCluster.path, (response: GetClusterResponse) => response.nodeId !== 0],
  [KeyValueService.commitBatch.path, hasCommitTimestamp],
  [KeyValueService.get.path, hasRowPerKey],
  [KeyValueService.scan.path, hasReadTimestamp],
  [KeyValueService.openSnapshot.path, hasReadTimestamp],
  [KeyValueService.getOutcome.path, hasOutcome],
  [KeyValueService.transact.path, hasStepResult],
  [ChangeFeedService.readChanges.path, (response: ReadChangesResponse) => response.resolvedTimestamp !== 0n],
]);

/** Returns a TransportError if response lacks what a request to the method at path must yield. */
export function findResponseError(path: string, request: unknown, response: unknown): TransportError | undefined {
  const isComplete = predicateByPath.get(path)?.(response as never, request as never) ?? true;
  return isComplete ? undefined : new TransportError(`the response of method=${path} does not match its request`);
}

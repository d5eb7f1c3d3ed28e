package workload

import (
	"context"
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

type requestKind uint8

// The first two kinds are indexes into transferResponses.
const (
	kindTransfer requestKind = iota
	kindDuplicate
	kindRead
	kindStatement
)

// request is one transfer, duplicate, balance read or statement.
type request struct {
	kind requestKind
	// isRepeat marks a duplicate that follows the response to its transfer.
	isRepeat bool
	// sequence is the number of the transfer, the read or the statement.
	sequence  uint64
	responses *transferResponses
	// chunk counts the request as pending.
	chunk         *responseChunk
	intendedStart time.Duration
}

// prepareTransfer returns the next transfer, after starting its duplicate and
// its share of the reads and statements.
func (l *Load) prepareTransfer(intendedStart time.Duration) request {
	return l.prepareTransferWithQueries(intendedStart, true)
}

func (l *Load) prepareTransferWithQueries(intendedStart time.Duration, hasQueries bool) request {
	number, responses, chunk := l.responses.beginTransfer()
	original := request{kind: kindTransfer, sequence: uint64(number), responses: responses, chunk: chunk, intendedStart: intendedStart}
	if terms, _ := l.ledger.deriveTerms(number); terms.isDuplicated {
		duplicate := original
		duplicate.kind = kindDuplicate
		chunk.beginRequest()
		l.startRequest(duplicate)
	}
	if hasQueries {
		l.startQueries(original, kindRead, l.config.ReadsPerTransfer)
		l.startQueries(original, kindStatement, l.config.StatementsPerTransfer)
	}
	return original
}

// startQueries starts the requests of one kind that arrive with a transfer, ratio on average.
func (l *Load) startQueries(original request, kind requestKind, ratio float64) {
	for sequence := uint64(float64(original.sequence) * ratio); sequence < uint64(float64(original.sequence+1)*ratio); sequence++ {
		original.chunk.beginRequest()
		l.startRequest(request{kind: kind, sequence: sequence, chunk: original.chunk, intendedStart: original.intendedStart})
	}
}

// newWorkers bounds the requests in progress. The others wait here, where they cost less
// than a goroutine that waits in the client.
func (l *Load) newWorkers() *workerPool[request] {
	return newWorkerPool(workerPolicy[request]{
		maxWorkerCount: l.clients.maxRequestCount, run: l.runJob, shed: l.shedRequest, getAge: l.getAge,
		staleAge: getStaleAge(l.config.Timeout), maxAge: getMaxAge(l.config.Timeout),
	})
}

func (l *Load) getAge(r request) time.Duration { return l.GetElapsedTime() - r.intendedStart }

// isLate reports whether the generator is late for the arrival of r by a fifth of the timeout.
// A saturated generator would send every request just before its deadline.
func (l *Load) isLate(r request) bool { return l.getAge(r) >= l.workers.staleAge }

// runJob runs r and then the transfers that are due, which saves waking a worker whose
// memory is in another core's cache.
func (l *Load) runJob(r request) {
	// Without a limit, a worker whose requests fail at once would never yield.
	const maxArrivalCount = 16
	if l.runRequest(r); l.arrivals == nil {
		return
	}
	for range maxArrivalCount {
		if l.workers.hasBacklog.Load() {
			return
		}
		intendedStart, isDue := l.arrivals.takeArrival(l.GetElapsedTime())
		if !isDue {
			return
		}
		if r = l.prepareTransfer(intendedStart); l.isLate(r) {
			l.startRequest(r)
		} else {
			l.runRequest(r)
		}
	}
}

func (l *Load) startRequest(r request) {
	if l.isLate(r) {
		l.shedRequest(r)
	} else {
		l.workers.startJob(r)
	}
}

// shedRequest counts a request as failed without sending it.
func (l *Load) shedRequest(r request) {
	now := l.GetElapsedTime()
	switch r.kind {
	case kindRead:
		l.recordRead(r, l.beginRead(r).owner, false)
	case kindStatement:
		l.recorder.recordQuery(latencyStatement, r.intendedStart, now, false)
	default:
		l.recorder.recordTransfer(transferSample{
			outcome: outcomeFailed, isShed: true, isDuplicate: r.kind == kindDuplicate, intendedStart: r.intendedStart, end: now,
		})
	}
	r.chunk.endRequest()
}

// runRequest reports whether r is a transfer that failed.
func (l *Load) runRequest(r request) (isFailed bool) {
	defer r.chunk.endRequest()
	ctx := l.deadlines.getOrCreateContext(l.origin.Add(r.intendedStart + l.config.Timeout))
	switch r.kind {
	case kindRead:
		l.readBalance(ctx, r)
	case kindStatement:
		l.runStatement(ctx, r)
	default:
		result := l.submitTransfer(ctx, r)
		if result == outcomeCommitted && r.kind == kindTransfer && l.isRepeated(transferNumber(r.sequence)) {
			if r.kind, r.isRepeat, r.intendedStart = kindDuplicate, true, l.GetElapsedTime(); !l.isOver(r.intendedStart) {
				r.chunk.beginRequest()
				l.runRequest(r)
			}
		}
		return result == outcomeFailed
	}
	return false
}

// isRepeated is false for a transfer with a concurrent duplicate, which has the second response.
func (l *Load) isRepeated(number transferNumber) bool {
	if stream := newRandomStream(l.ledger.seed, streamRepeats, uint64(number)); stream.sampleFraction() >= l.config.RepeatsPerTransfer {
		return false
	}
	terms, _ := l.ledger.deriveTerms(number)
	return !terms.isDuplicated
}

func (l *Load) submitTransfer(ctx context.Context, r request) outcome {
	sample := transferSample{isDuplicate: r.kind == kindDuplicate, isRepeat: r.isRepeat, intendedStart: r.intendedStart, actualStart: l.GetElapsedTime()}
	s := submissionPool.Get().(*submission)
	defer submissionPool.Put(s)
	s.ledger, s.transfer = l.ledger, l.ledger.deriveTransfer(transferNumber(r.sequence))
	s.returnsBalance = l.config.ReturnBalances
	db := l.clients.getClient(r.sequence)
	if sample.isDuplicate {
		db = l.clients.getDuplicateClient(r.sequence)
	}
	var result client.CommitResult
	var err error
	switch l.config.API {
	case APIBatch:
		result, err = s.commitBatch(ctx, db)
	case APIInteractive:
		result, err = s.commitInteractively(ctx, db)
	case APIGRPC:
		result, err = s.commitUnary(ctx, l.clients.unary)
	}
	sample.end, sample.commitStart, sample.retryCount = l.GetElapsedTime(), s.commitStart.Sub(l.origin), max(0, result.AttemptCount-1)
	sample.stageMicroseconds = result.StageMicroseconds

	stored := &r.responses[r.kind]
	*stored, err = s.makeResponse(result, err)
	sample.outcome = stored.outcome
	if stored.isCommit() {
		sample.outcome = outcomeCommitted
		if s.returnsBalance {
			l.recordBalance(r, s.transfer.source, result)
		}
		// Any acknowledged timestamp is a valid lower bound for later reads, so a
		// race that stores an older one only weakens the check.
		l.acknowledged[s.transfer.source].Store(uint64(result.CommitTimestamp))
		l.acknowledged[s.transfer.target].Store(uint64(result.CommitTimestamp))
	} else if ambiguous, ok := errors.AsType[*client.AmbiguousCommitError](err); ok {
		sample.outcome = outcomeAmbiguous
		r.chunk.beginRequest()
		l.ambiguous.addCommit(ambiguousCommit{r, ambiguous.ID})
	} else if errors.Is(err, client.ErrOverloaded) {
		l.workers.recordRejection()
	} else if err != nil && !IsTransient(err) {
		l.violations.addViolation("transfer=%d failed unexpectedly: %v", s.transfer.number, err)
	}
	l.recorder.recordTransfer(sample)
	return sample.outcome
}

// beginRead chooses the account of a balance read or a statement.
func (l *Load) beginRead(r request) balanceRead {
	purpose := streamReads
	if r.kind == kindStatement {
		purpose = streamStatements
	}
	stream := newRandomStream(l.ledger.seed, purpose, r.sequence)
	owner := account(l.ledger.popularity.sampleRank(&stream))
	return balanceRead{owner: owner, acknowledged: client.Timestamp(l.acknowledged[owner].Load())}
}

func (l *Load) recordRead(r request, owner account, succeeded bool) {
	now := l.GetElapsedTime()
	if l.recorder.recordQuery(latencyRead, r.intendedStart, now, succeeded); owner == 0 {
		l.recorder.recordQuery(latencyHottestRead, r.intendedStart, now, succeeded)
	}
}

func (l *Load) readBalance(ctx context.Context, r request) {
	read := l.beginRead(r)
	row, err := l.clients.getRow(ctx, r.sequence, l.ledger.makeKey(makeBalanceID(read.owner)))
	l.recordRead(r, read.owner, err == nil)
	if err == nil {
		read.timestamp = row.CommitTimestamp
		read.balance, err = parseBalance(read.owner, row)
	}
	if err == nil {
		r.chunk.addRead(read)
	} else if !IsTransient(err) {
		l.violations.addViolation("a read under load failed unexpectedly: %v", err)
	}
}

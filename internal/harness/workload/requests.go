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
)

// request is one transfer, duplicate or balance read.
type request struct {
	kind requestKind
	// sequence is the number of the transfer or of the read.
	sequence  uint64
	responses *transferResponses
	// chunk counts the request as pending.
	chunk         *responseChunk
	intendedStart time.Duration
}

// prepareTransfer returns the next transfer, after starting its duplicate and
// its share of the reads.
func (l *Load) prepareTransfer(intendedStart time.Duration) request {
	return l.prepareTransferWithReads(intendedStart, l.config.ReadsPerTransfer)
}

func (l *Load) prepareTransferWithReads(intendedStart time.Duration, readRatio float64) request {
	number, responses, chunk := l.responses.beginTransfer()
	original := request{kind: kindTransfer, sequence: uint64(number), responses: responses, chunk: chunk, intendedStart: intendedStart}
	if terms, _ := l.ledger.deriveTerms(number); terms.isDuplicated {
		duplicate := original
		duplicate.kind = kindDuplicate
		chunk.beginRequest()
		l.startRequest(duplicate)
	}
	for sequence := uint64(float64(number) * readRatio); sequence < uint64(float64(number+1)*readRatio); sequence++ {
		chunk.beginRequest()
		l.startRequest(request{kind: kindRead, sequence: sequence, chunk: chunk, intendedStart: intendedStart})
	}
	return original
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
	if r.kind == kindRead {
		l.recorder.recordRead(r.intendedStart, now, false)
	} else {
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
	if r.kind == kindRead {
		l.readBalance(ctx, r)
		return false
	}
	return l.submitTransfer(ctx, r) == outcomeFailed
}

func (l *Load) submitTransfer(ctx context.Context, r request) outcome {
	sample := transferSample{isDuplicate: r.kind == kindDuplicate, intendedStart: r.intendedStart, actualStart: l.GetElapsedTime()}
	s := submissionPool.Get().(*submission)
	defer submissionPool.Put(s)
	s.ledger, s.transfer = l.ledger, l.ledger.deriveTransfer(transferNumber(r.sequence))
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
		result, err = s.commitUnary(ctx, l.clients.unary, false)
	}
	sample.end, sample.commitStart, sample.retryCount = l.GetElapsedTime(), s.commitStart.Sub(l.origin), max(0, result.AttemptCount-1)

	stored := &r.responses[r.kind]
	*stored, err = s.makeResponse(result, err)
	sample.outcome = stored.outcome
	if stored.isCommit() {
		sample.outcome = outcomeCommitted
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

func (l *Load) readBalance(ctx context.Context, r request) {
	stream := newRandomStream(l.ledger.seed, streamReads, r.sequence)
	read := balanceRead{owner: account(l.ledger.popularity.sampleRank(&stream))}
	read.acknowledged = client.Timestamp(l.acknowledged[read.owner].Load())
	row, err := l.clients.getRow(ctx, r.sequence, l.ledger.appendKey(make([]byte, 0, keyBytes), makeBalanceID(read.owner)))
	l.recorder.recordRead(r.intendedStart, l.GetElapsedTime(), err == nil)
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

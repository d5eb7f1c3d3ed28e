package verification

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// maxDiskTaskCount bounds the goroutines and the memory of requests that wait for a slow disk.
const maxDiskTaskCount = 16

// responder serves requests. It keeps no state for a pass, and accesses the disk only in the background.
type responder struct {
	loop          *control.Loop
	cache         *control.DirectoryCache
	waitForCopy   func(byteCount int)
	diskTaskCount int
	// repairCount counts the finished repairs and changes of disputes, of which the first flushedRepairCount are durable.
	repairCount, flushedRepairCount uint64
	// directoryDigest caches the digest of hashedDirectory.
	hashedDirectory *directory.Directory
	directoryDigest []byte
}

func (s *responder) serveRequest(r *request, respond func(*response)) {
	switch {
	case r.routes != nil:
		s.reportRoutes(r.routes, respond)
	case int(r.group) >= len(s.loop.Directory.Groups):
		respond(&response{incarnation: s.loop.Incarnation})
	default:
		s.serveGroupRequest(r, respond)
	}
}

// serveGroupRequest describes the replica on its loop, runs the operation, and describes the
// replica again. The result is valid only if both states permit the operation.
func (s *responder) serveGroupRequest(r *request, respond func(*response)) {
	result := &response{incarnation: s.loop.Incarnation}
	finish := func() {
		result.hasUnflushedRepair = s.flushedRepairCount < s.repairCount
		respond(result)
	}
	s.loop.PostToHost(r.group, func(host *replica.Host) {
		hasChangedDisputes := serveDisputes(host, r, result)
		if r.verdict != nil {
			host.RecordVerdict(r.group, *r.verdict)
		}
		var repair *mvcc.Repair
		if r.repair != nil {
			// It fails if any span is cleared after this point.
			repair = s.loop.Store.NewRepair(r.repair.rows, r.repair.horizons)
		}
		before, spans := describeRows(host, r)
		s.loop.Post(func() {
			if hasChangedDisputes {
				s.repairCount++
			}
			needsDisk := r.page != nil || r.repair != nil || r.needsFlush
			result.state = before
			result.isServed = isPermitted(r, &before) && (!needsDisk || s.diskTaskCount < maxDiskTaskCount)
			if !result.isServed || !needsDisk {
				finish()
				return
			}
			s.runOperation(r, spans, repair, result, func() {
				s.loop.PostToHost(r.group, func(host *replica.Host) {
					result.state, _ = describeRows(host, r)
					result.isServed = result.isServed && result.state.ID == before.ID && isPermitted(r, &result.state)
					result.state.Complete = min(result.state.Complete, before.Complete) // A page may lack the rows that were applied while it was read.
					s.loop.Post(finish)
				})
			})
		})
	})
}

func serveDisputes(host *replica.Host, r *request, result *response) (hasChanged bool) {
	if r.disputes != nil {
		update := r.disputes.update
		if r.disputes.comparedIncarnation != result.incarnation {
			update.Compared, update.Decided = nil, nil
		}
		hasChanged = host.UpdateDisputes(r.group, update, r.disputes.needsFlush)
	}
	disputes := host.GetDisputes(r.group)
	result.hasDisputes = !disputes.IsEmpty()
	if r.disputes != nil && r.disputes.listedKeys != nil {
		result.disputes = disputes.SelectOverlapping(*r.disputes.listedKeys)
	}
	return hasChanged
}

func describeRows(host *replica.Host, r *request) (replica.RowState, kv.SpanSet) {
	if r.copyCheck != nil {
		return host.DescribeRowsForCopyCheck(r.group, r.copyCheck.gaps)
	}
	return host.DescribeRows(r.group)
}

func isPermitted(r *request, state *replica.RowState) bool {
	hasRows := state.ID != 0 && state.Obstacle == "" && state.Generation == r.generation
	switch {
	case r.page != nil:
		return hasRows && r.page.MaxBytes <= maxCopyPageBytes && (r.copyCheck != nil || r.page.Ceiling < max(state.Complete, 1)) &&
			getCollectionLimit(state) <= r.page.Floors.History && state.Horizons.Outcome <= r.page.Floors.Outcome &&
			state.Horizons.Change <= r.page.Floors.Change
	case r.repair != nil:
		return hasRows && !state.LacksSpace && getCollectionLimit(state) <= r.repair.floor
	default:
		return true
	}
}

// getCollectionLimit returns a timestamp above which no version of the replica has made another
// one garbage. In an idle group, that is below the history horizon.
func getCollectionLimit(state *replica.RowState) hlc.Timestamp {
	return min(state.Horizons.History, max(state.Threshold, 1)-1)
}

func (s *responder) runOperation(r *request, spans kv.SpanSet, repair *mvcc.Repair, result *response, done func()) {
	s.diskTaskCount++
	repairCount := s.repairCount
	s.loop.RunDiskTask(func() error {
		switch {
		case r.page != nil:
			page, err := s.loop.Store.ReadPage(spans.ListSpans(), *r.page)
			result.page = &page
			if r.copyCheck != nil {
				s.waitForCopy(int(page.ByteCount))
			}
			return err
		case r.repair != nil:
			err := repair.Run()
			if errors.Is(err, mvcc.ErrSpansCleared) || errors.Is(err, mvcc.ErrHorizonsChanged) {
				result.isServed = false
				return nil
			}
			return err
		default:
			return s.loop.Store.Flush()
		}
	}, func() {
		s.diskTaskCount--
		switch {
		case r.page != nil:
			s.loop.Metrics.Add(metrics.RowVerified, result.page.RowCount)
		case r.repair != nil:
			if r.copyCheck != nil {
				break // The copy's gaps stay open until a flush.
			}
			s.repairCount++
			if result.isServed {
				s.loop.Metrics.Add(metrics.RowRepaired, uint64(len(r.repair.rows)))
			}
		default:
			s.flushedRepairCount = max(s.flushedRepairCount, repairCount)
		}
		done()
	})
}

func (s *responder) reportRoutes(r *routeRequest, respond func(*response)) {
	var owners []directory.OwnedSpans
	pendingCount := s.loop.HostCount
	s.loop.PostToHosts(func(host *replica.Host) {
		listed := host.AppendOwnedSpans(nil)
		s.loop.Post(func() {
			owners = append(owners, listed...)
			pendingCount--
			if pendingCount == 0 {
				s.hashRoutes(r, owners, respond)
			}
		})
	})
}

func (s *responder) hashRoutes(r *routeRequest, owners []directory.OwnedSpans, respond func(*response)) {
	committed := s.cache.GetCommitted()
	report := &routeReport{directoryVersion: committed.Version}
	if committed == s.hashedDirectory {
		report.directoryDigest = s.directoryDigest
	}
	s.loop.RunInBackground(func() {
		if report.directoryDigest == nil {
			report.directoryDigest = computeDigest(committed.EncodeFullChange())
		}
		for _, owner := range owners {
			spanDigest := computeSpanDigest(owner.Spans)
			if !slices.Contains(r.listedGroups, owner.Group) {
				owner.Spans = nil
			}
			report.owners = append(report.owners, ownerReport{OwnedSpans: owner, spanDigest: spanDigest})
		}
	}, func() {
		s.hashedDirectory, s.directoryDigest = committed, report.directoryDigest
		respond(&response{incarnation: s.loop.Incarnation, isServed: true, routes: report})
	})
}

func computeDigest(data []byte) []byte { return new(sha256.Sum256(data))[:] }

// computeSpanDigest depends on the keys of spans, and not on their division into ranges.
func computeSpanDigest(spans []kv.Span) []byte {
	return computeDigest(codec.Append(nil, new(kv.MakeSpanSet(kv.MergeSpans(slices.Clone(spans))))))
}

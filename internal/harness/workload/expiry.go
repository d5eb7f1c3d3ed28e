package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// expirableTables are the choices of Config.ExpireTables. Balances and statements need the other tables.
var expirableTables = map[string]table{"audit": tableAudit, "fee": tableFee, "request": tableRequest}

func (c *Config) validateExpiry() (err error) {
	if c.ExpireAfter == 0 {
		return nil
	}
	if c.KeyLayout != KeyLayoutText {
		err = fmt.Errorf("expire-after needs key-layout=%s, but key-layout=%s", KeyLayoutText, c.KeyLayout)
	}
	for _, name := range c.ExpireTables {
		err = errors.Join(err, CheckChoice("expire-tables", name, "audit", "fee", "request"))
	}
	// A duplicate must end before the idempotency key of its transfer expires.
	if minAge := max(2*c.Timeout, time.Second); c.ExpireAfter < minAge {
		err = errors.Join(err, fmt.Errorf("expire-after=%v must be at least %v with timeout=%v", c.ExpireAfter, minAge, c.Timeout))
	}
	return err
}

// selectExpiringTables gives those tables a prefix of the run's own, so that its rules delete no other row of the cluster.
func (l *ledger) selectExpiringTables(config *Config) {
	for name, expirable := range expirableTables {
		if config.ExpireAfter != 0 && slices.Contains(config.ExpireTables, name) {
			l.isTableExpiring[expirable] = true
			l.tablePrefixes[expirable] = strings.Replace(tablePrefixes[expirable], "/", fmt.Sprintf("-%08x/", uint32(l.runID)), 1)
		}
	}
}

func (l *ledger) isExpiring(id keyID) bool { return l.isTableExpiring[id.getRow().getTable()] }

func (r *run) changeExpiryRules(ctx context.Context, change func(db *client.DB, prefix []byte) error) error {
	for index, prefix := range r.ledger.tablePrefixes {
		if !r.ledger.isTableExpiring[index] {
			continue
		}
		_, err := RetryThroughOutage(ctx, func() (struct{}, error) { return struct{}{}, change(r.clients.getClient(0), []byte(prefix)) })
		if err != nil {
			return fmt.Errorf("change the expiry rule with prefix=%q: %w", prefix, err)
		}
	}
	return nil
}

func (r *run) setExpiryRules(ctx context.Context) error {
	return r.changeExpiryRules(ctx, func(db *client.DB, prefix []byte) error {
		return db.SetExpiryRule(ctx, client.ExpiryRule{Prefix: prefix, Age: r.config.ExpireAfter})
	})
}

// endExpiry removes the rules, and tells the checker which rows they may have deleted. It precedes the first checkStoredRow.
func (r *run) endExpiry(ctx context.Context) error {
	if r.config.ExpireAfter == 0 {
		return nil
	}
	err := r.changeExpiryRules(ctx, func(db *client.DB, prefix []byte) error { return db.RemoveExpiryRule(ctx, prefix) })
	if err != nil {
		return err
	}
	snapshot, err := RetryThroughOutage(ctx, func() (*client.Snapshot, error) { return r.clients.getClient(0).OpenSnapshot(ctx, nil) })
	if err == nil {
		r.checker.permitExpiry(snapshot.GetTimestamp().ToTime().Add(-r.config.ExpireAfter))
	}
	return err
}

// permitExpiry stops requiring the expiring rows of each chunk that has a commit up to cutoff. Those of all later chunks must exist.
func (c *checker) permitExpiry(cutoff time.Time) {
	for _, summary := range c.summaries {
		if summary.expiringRowCount > 0 && !summary.firstCommit.ToTime().After(cutoff) {
			summary.mayHaveExpired = true
			summary.digest.Add(-summary.expiringDigest)
			c.expiredRowCount.Add(summary.expiringRowCount)
		}
	}
}

// mayHaveExpired follows permitExpiry.
func (c *checker) mayHaveExpired(id keyID) bool {
	return c.ledger.isExpiring(id) && c.summaries[id.getTransfer()/chunkTransferCount].mayHaveExpired
}

// checkExpiryBatch takes an event that has rows of the run, and whose DeletionCause is set.
func (c *feedChecker) checkExpiryBatch(event client.ChangeEvent) {
	isPermanent := func(id keyID) bool { return !c.ledger.isExpiring(id) }
	if event.DeletionCause != client.DeletedByExpiry || slices.ContainsFunc(c.receivedIDs, isPermanent) {
		c.violations.addViolation("the feed has deletion_cause=%d for keys=%.400s at commit_timestamp=%d", event.DeletionCause, fmt.Sprint(c.receivedIDs), event.Timestamp)
	}
}

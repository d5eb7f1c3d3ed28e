package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// The key prefixes. They start with ledger/, because the audit requires every key
// under them to be the ledger's. Amounts are integers in the currency's smallest unit.
//
// An expiry rule deletes rows unconditionally. That is safe for requestPrefix past the callers' retry
// window, and for the journal. On balances, entries or holds it would destroy money or its record.
const (
	// ledger/balance/ACCOUNT is the available balance.
	balancePrefix = "ledger/balance/"
	// ledger/entry/ACCOUNT/REQUEST is the amount by which one request changed that balance.
	entryPrefix = "ledger/entry/"
	// ledger/hold/REQUEST is money that has left a balance and awaits its capture or release.
	holdPrefix = "ledger/hold/"
	// ledger/request/REQUEST is the digest of the parameters of a committed request.
	requestPrefix = "ledger/request/"
	// ledger/statement/ACCOUNT/TIMESTAMP is an entry with its running balance.
	statementPrefix = "ledger/statement/"
	// positionKey is the timestamp through which the statements are complete.
	positionKey = "ledger/statement-position"
)

// ExternalAccount stands for money outside the ledger. It is the only account that
// may be negative, and it makes all balances and holds sum to zero.
const ExternalAccount = "external"

const (
	// maxAmount keeps the sum of a payroll far from the limit of int64.
	maxAmount = 1e14
	// maxPayeeCount keeps a payroll within the 10,000 operations of a transaction.
	maxPayeeCount = 4000
	retryDelay    = 100 * time.Millisecond
)

// A request that fails with one of these errors had no effect. After any other
// error it may have committed: repeat it with the same request ID.
var (
	ErrInvalidRequest    = errors.New("invalid request")
	ErrRequestIDReused   = errors.New("the request ID was used with other parameters, or before the retry window")
	ErrUnknownAccount    = errors.New("unknown account")
	ErrInsufficientFunds = errors.New("insufficient funds")
	ErrUnknownHold       = errors.New("the hold does not exist, has expired or is already captured")
)

// identifierPattern excludes the slash, so that no ID reaches into the keys of another.
var identifierPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Ledger is a double-entry ledger. It is safe for concurrent use.
type Ledger struct {
	DB *client.DB
	// AttemptTimeout limits one attempt of a request. The context limits them all.
	AttemptTimeout time.Duration
	Logger         *slog.Logger
	// GetTime is the clock for the deadlines of holds, such as time.Now.
	GetTime func() time.Time
}

// Receipt describes a committed request.
type Receipt struct {
	CommitTimestamp client.Timestamp
	// IsDuplicate is set if an earlier call or attempt had committed the request.
	IsDuplicate bool
	// Balance is that of the debited account at CommitTimestamp, if IsBalanceKnown is set. A capture
	// debits no account, and a duplicate past the history retention cannot read the original balance.
	Balance        int64
	IsBalanceKnown bool
}

// OpenAccount creates an account without money. It does not change an existing one.
func (l *Ledger) OpenAccount(ctx context.Context, account string) error {
	if err := validateIDs(account); err != nil {
		return err
	}
	_, err := l.DB.CommitBatch(ctx, client.Add([]byte(balancePrefix+account), 0).CreateIfAbsent())
	return err
}

// Transfer moves amount from source to target, once per requestID.
func (l *Ledger) Transfer(ctx context.Context, requestID, source, target string, amount int64) (Receipt, error) {
	return l.RunPayroll(ctx, requestID, source, map[string]int64{target: amount})
}

// RunPayroll pays every payee from source, or none, in one consensus round.
func (l *Ledger) RunPayroll(ctx context.Context, requestID, source string, amounts map[string]int64) (Receipt, error) {
	payees := slices.Sorted(maps.Keys(amounts))
	if err := validateIDs(append(payees, requestID, source)...); err != nil {
		return Receipt{}, err
	}
	if len(payees) == 0 || len(payees) > maxPayeeCount || slices.Contains(payees, source) {
		return Receipt{}, fmt.Errorf("%w: expected 1 to %d payees other than source=%q, got %d", ErrInvalidRequest, maxPayeeCount, source, len(payees))
	}
	var credits []client.Operation
	var total int64
	for _, payee := range payees {
		if err := validateAmount(amounts[payee], 1); err != nil {
			return Receipt{}, err
		}
		credits, total = append(credits, makePosting(requestID, payee, amounts[payee])...), total+amounts[payee]
	}
	r := newRequest(requestID, "pay", source, amounts)
	return l.commitDebitOnce(ctx, r, source, append(makePosting(requestID, source, -total), credits...))
}

// makePosting changes a balance and records the change. Add takes no exclusive
// lock, so concurrent requests do not queue on a busy account. A debit returns its balance.
func makePosting(requestID, account string, amount int64) []client.Operation {
	change := client.Add([]byte(balancePrefix+account), amount)
	if account == ExternalAccount {
		change = change.AllowNegative().CreateIfAbsent()
	}
	if amount < 0 {
		change = change.WithResult()
	}
	// The condition protects the entry from a request ID that is repeated after its row has expired.
	return []client.Operation{client.PutIfAbsent([]byte(entryPrefix+account+"/"+requestID), strconv.AppendInt(nil, amount, 10)), change}
}

// request is the idempotency row and the journal record of one call.
type request struct {
	key, digest  []byte
	journalWrite client.Operation
}

func newRequest(requestID, kind string, parameters ...any) request {
	// fmt prints a map in key order, so equal parameters have equal digests.
	digest := sha256.Sum256(fmt.Appendln([]byte(kind+" "), parameters...))
	return request{key: []byte(requestPrefix + requestID), digest: fmt.Appendf(nil, "%x", digest), journalWrite: makeJournalWrite(requestID, kind)}
}

// commitDebitOnce puts the idempotency row first. The first false condition is the
// one reported, so a duplicate is never mistaken for insufficient funds.
func (l *Ledger) commitDebitOnce(ctx context.Context, r request, account string, operations []client.Operation) (Receipt, error) {
	operations = slices.Insert(operations, 0, client.PutIfAbsent(r.key, r.digest), r.journalWrite)
	receipt, err := l.commitOnce(ctx, r, func(ctx context.Context) (client.CommitResult, error) { return l.DB.CommitBatch(ctx, operations...) })
	if err != nil || receipt.IsBalanceKnown {
		return receipt, err
	}
	// A duplicate or a lost response has no balance. The money has moved, so a failed read is no error.
	receipt.Balance, err = l.readBalanceAt(ctx, account, receipt.CommitTimestamp)
	receipt.IsBalanceKnown = err == nil
	return receipt, nil
}

func (l *Ledger) readBalanceAt(ctx context.Context, account string, timestamp client.Timestamp) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, l.AttemptTimeout)
	defer cancel()
	snapshot, err := l.DB.OpenSnapshotAt(timestamp)
	if err != nil {
		return 0, err
	}
	row, err := snapshot.Get(ctx, []byte(balancePrefix+account))
	if err != nil {
		return 0, err
	}
	return parseAmount(row)
}

// commitOnce repeats commit, which must create the row of r, until it has a
// definite result. That row makes it safe to repeat even an ambiguous commit.
func (l *Ledger) commitOnce(ctx context.Context, r request, commit func(context.Context) (client.CommitResult, error)) (Receipt, error) {
	for {
		receipt, err := l.attemptCommit(ctx, r, commit)
		if !isRetryable(err) {
			return receipt, err
		}
		l.Logger.Warn("attempt failed", "key", r.key, "error", err)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			// err is not wrapped, because it says nothing about earlier attempts.
			return Receipt{}, fmt.Errorf("the outcome of key=%q is unknown: %w; last error: %s", r.key, ctx.Err(), err.Error())
		}
	}
}

// isRetryable includes an ambiguous commit, because every commit that is retried has a condition that rejects its duplicate.
func isRetryable(err error) bool {
	_, isAmbiguous := errors.AsType[*client.AmbiguousCommitError](err)
	return isAmbiguous || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrConflict)
}

func (l *Ledger) attemptCommit(ctx context.Context, r request, commit func(context.Context) (client.CommitResult, error)) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, l.AttemptTimeout)
	defer cancel()
	result, err := commit(ctx)
	failed, isRejected := errors.AsType[*client.ConditionFailedError](err)
	if !isRejected {
		receipt := Receipt{CommitTimestamp: result.CommitTimestamp}
		if len(result.Balances) > 0 {
			receipt.Balance, receipt.IsBalanceKnown = result.Balances[0].Value, result.Balances[0].IsKnown
		}
		return receipt, err
	}
	account := strings.TrimPrefix(string(failed.Key), balancePrefix)
	switch failed.Failure {
	case client.FailureKeyExists:
		if !slices.Equal(failed.CurrentValue, r.digest) {
			return Receipt{}, fmt.Errorf("%w: key=%q", ErrRequestIDReused, r.key)
		}
		return Receipt{CommitTimestamp: failed.CommitTimestamp, IsDuplicate: true}, nil
	case client.FailureBelowMinimum:
		return Receipt{}, fmt.Errorf("%w: account=%q", ErrInsufficientFunds, account)
	case client.FailureKeyAbsent:
		return Receipt{}, fmt.Errorf("%w: account=%q", ErrUnknownAccount, account)
	default:
		return Receipt{}, err
	}
}

func validateIDs(ids ...string) error {
	for _, id := range ids {
		if !identifierPattern.MatchString(id) {
			return fmt.Errorf("%w: id=%.80q must match %v", ErrInvalidRequest, id, identifierPattern)
		}
	}
	return nil
}

func validateAmount(amount, minimum int64) error {
	if amount < minimum || amount > maxAmount {
		return fmt.Errorf("%w: amount=%d must be between %d and %d", ErrInvalidRequest, amount, minimum, int64(maxAmount))
	}
	return nil
}

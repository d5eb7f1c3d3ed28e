package server_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func connectToExpiryCluster(t *testing.T) (*servertest.Cluster, *client.DB, context.Context) {
	nodes := servertest.StartCluster(t, servertest.Options{RangeCount: 6})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	db, err := client.Connect(ctx, client.Config{Endpoints: nodes.Endpoints})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return nodes, db, ctx
}

func TestGoClientSeesARowExpireInTheFeed(t *testing.T) {
	nodes, db, ctx := connectToExpiryCluster(t)
	pool := &adminclient.Pool{}
	defer pool.Close()
	_, err := pool.NewPlacement(nodes.Endpoints).SetClusterSettings(ctx, &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(time.Hour.Microseconds()))})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, db.SetExpiryRule(ctx, client.ExpiryRule{Prefix: []byte("hold/"), Age: time.Second}))
	written, err := db.CommitBatch(ctx, client.Put([]byte("hold/1"), []byte("5")), client.Put([]byte("holder"), []byte("alice")))
	testcheck.RequireNoError(t, err)

	for event, err := range db.ReadChanges(ctx, client.ChangeOptions{After: written.CommitTimestamp}) {
		testcheck.RequireNoError(t, err)
		if len(event.Changes) == 0 {
			continue
		}
		age := event.Timestamp.ToTime().Sub(written.CommitTimestamp.ToTime())
		if event.DeletionCause != client.DeletedByExpiry || len(event.Changes) != 1 || string(event.Changes[0].Key) != "hold/1" || age < time.Second {
			t.Errorf("event=%+v at age=%v, expected the expiry of hold/1 after 1s", event, age)
		}
		break
	}
}

func TestExpiryServiceEnforcesItsLimits(t *testing.T) {
	nodes, db, ctx := connectToExpiryCluster(t)
	pool := &adminclient.Pool{}
	defer pool.Close()
	connection, err := pool.GetConnection(nodes.Endpoints[0])
	testcheck.RequireNoError(t, err)
	service := parakvv1.NewExpiryClient(connection)
	requireReason := func(err error, expected parakvv1.ErrorReason) {
		t.Helper()
		if reason := getFailure(err).GetReason(); reason != expected {
			t.Errorf("error=%v has reason=%v, expected %v", err, reason, expected)
		}
	}
	const second, invalid = 1_000_000, parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT
	for rule, expected := range map[*parakvv1.ExpiryRule]parakvv1.ErrorReason{
		nil:                       invalid,
		{AgeMicroseconds: second}: invalid,
		{Prefix: []byte("a")}:     invalid,
		{Prefix: []byte("a"), AgeMicroseconds: 1 << 63}:                                  invalid,
		{Prefix: make([]byte, parakvv1.MaxExpiryPrefixBytes+1), AgeMicroseconds: second}: parakvv1.ErrorReason_ERROR_REASON_LIMIT_EXCEEDED,
	} {
		_, err = service.SetExpiryRule(ctx, &parakvv1.SetExpiryRuleRequest{Rule: rule})
		requireReason(err, expected)
	}
	// Without a past timestamp, a delayed call could delete the rows that were written during its delay.
	for _, selection := range []*parakvv1.RowSelection{{BeforeTimestamp: 1}, {Prefix: []byte("a")}, {Prefix: []byte("a"), BeforeTimestamp: math.MaxUint64}} {
		stream, err := service.DeleteSpan(ctx, selection)
		testcheck.RequireNoError(t, err)
		_, err = stream.Recv()
		requireReason(err, invalid)
	}

	earlier, err := service.ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{})
	testcheck.RequireNoError(t, err)
	for index := range parakvv1.MaxExpiryRuleCount {
		testcheck.RequireNoError(t, db.SetExpiryRule(ctx, client.ExpiryRule{Prefix: fmt.Appendf(nil, "%d/", index), Age: time.Hour}))
	}
	err = db.SetExpiryRule(ctx, client.ExpiryRule{Prefix: []byte("further/"), Age: time.Hour})
	if limit, isLimit := errors.AsType[*client.LimitExceededError](err); !isLimit || limit.Limit != parakvv1.MaxExpiryRuleCount {
		t.Errorf("error=%v, expected the limit of %d rules", err, parakvv1.MaxExpiryRuleCount)
	}
	// A delayed call must not undo the later ones.
	_, err = service.RemoveExpiryRule(ctx, &parakvv1.RemoveExpiryRuleRequest{Prefix: []byte("0/"), ObservedDirectoryVersion: earlier.DirectoryVersion})
	requireReason(err, parakvv1.ErrorReason_ERROR_REASON_CONFLICT)
	if rules, err := db.ListExpiryRules(ctx); err != nil || len(rules) != parakvv1.MaxExpiryRuleCount {
		t.Errorf("rule_count=%d error=%v, expected %d", len(rules), err, parakvv1.MaxExpiryRuleCount)
	}
}

func TestDeleteSpanResumesWithItsFirstTimestampAfterEachNodeHasRestarted(t *testing.T) {
	nodes, db, ctx := connectToExpiryCluster(t)
	var puts []client.Operation
	for index := range 5000 {
		puts = append(puts, client.Put(fmt.Appendf(nil, "audit/%d", index), nil))
	}
	_, err := db.CommitBatch(ctx, puts...)
	testcheck.RequireNoError(t, err)
	// A lock keeps the deletion from finishing before the restarts.
	reader, err := db.BeginTransaction(ctx)
	testcheck.RequireNoError(t, err)
	_, err = reader.GetForUpdate(ctx, []byte("audit/7"))
	testcheck.RequireNoError(t, err)

	hasRestarted := false
	restartNodes := func(client.SpanProgress) {
		if hasRestarted {
			return
		}
		hasRestarted = true
		_, err := db.Put(ctx, []byte("audit/later"), nil)
		testcheck.RequireNoError(t, err)
		for index := range nodes.Endpoints {
			testcheck.RequireNoError(t, nodes.StopNode(index))
			testcheck.RequireNoError(t, nodes.RestartNode(index))
			testcheck.RequireNoError(t, nodes.WaitUntilReady())
		}
	}
	_, err = db.DeleteSpan(ctx, client.RowSelection{Prefix: []byte("audit/"), OnProgress: restartNodes})
	testcheck.RequireNoError(t, err)
	remaining, err := db.CountRows(ctx, client.RowSelection{Prefix: []byte("audit/")})
	if err != nil || fmt.Sprintf("%s", remaining.SampleKeys) != "[audit/later]" {
		t.Errorf("remaining=%+v error=%v, expected only audit/later", remaining, err)
	}
}

package conformance

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

func TestClientsImplementTheAPI(t *testing.T) {
	runCases(t, map[string]conformanceCase{
		"integers":       checkIntegersAreExact,
		"conditions":     checkConditions,
		"errors":         checkInvalidRequests,
		"transactions":   checkTransactions,
		"scans":          checkScans,
		"feed":           checkFeed,
		"afterTimestamp": checkAfterTimestamp,
	})
}

func checkIntegersAreExact(e environment) {
	run := e.connectDirectly()
	for index, test := range []struct {
		delta  string
		isWide bool
	}{
		{"9007199254740993", false}, {"9223372036854775807", false}, {"-9223372036854775808", false},
		{"170141183460469231731687303715884105727", true}, {"-170141183460469231731687303715884105728", true},
	} {
		add := makeAdd(e.prefix+binary(rune('a'+index)), test.delta)
		add.IsWide, add.AllowNegative = test.isWide, true
		commit := e.runRequest(run, makeBatch(add))
		e.checkEqual("the returned balance", commit.Balances, []string{test.delta})
		e.checkEqual("the stored row", e.readRows(add.Key), []row{{add.Key, binary(test.delta), true, commit.Timestamp}})
	}
}

func checkConditions(e environment) {
	run := e.connectDirectly()
	key, absentKey, deletedKey := e.prefix+"\xff\x00é", e.prefix+"absent", e.prefix+"deleted"
	e.runRequest(run, makeBatch(makePut(key, "5"), makePut(deletedKey, "\xfe\x00")))
	e.checkEqual("a binary value", e.runRequest(run, makeGet(deletedKey)).Rows[0].Value, binary("\xfe\x00"))
	for _, test := range []struct {
		operation
		failure client.ConditionFailure
	}{
		{operation{Type: "put_if_absent", Key: key}, client.FailureKeyExists},
		{operation{Type: "check_absent", Key: key}, client.FailureKeyExists},
		{operation{Type: "check_exists", Key: absentKey}, client.FailureKeyAbsent},
		{operation{Type: "check_value", Key: key, Value: "6"}, client.FailureValueMismatch},
		{operation{Type: "add", Key: absentKey, Delta: "1"}, client.FailureKeyAbsent},
		{operation{Type: "add", Key: key, Delta: "-6"}, client.FailureBelowMinimum},
		{operation{Type: "add", Key: key, Delta: "-6", IsWide: true}, client.FailureBelowMinimum},
		{operation{Type: "add", Key: key, Delta: "-1", Minimum: "5"}, client.FailureBelowMinimum},
		{operation{Type: "add", Key: key, Delta: "-1", Minimum: "5", IsWide: true}, client.FailureBelowMinimum},
		{operation{Type: "add", Key: key, Delta: "1", Maximum: "0"}, client.FailureAboveMaximum},
		{operation{Type: "add", Key: key, Delta: "1", Maximum: "0", IsWide: true}, client.FailureAboveMaximum},
		{operation{Type: "add", Key: key, Delta: "9223372036854775807"}, client.FailureOverflow},
	} {
		expected := makeConditionError(test.Key, 1, test.failure, map[binary]binary{key: "5"}[test.Key])
		for _, call := range []string{"batch", "transaction"} {
			received := run(makeCommit(call, operation{Type: "delete", Key: deletedKey}, test.operation))
			e.checkEqual(fmt.Sprintf("%s with %+v", call, test.operation), received.Error, expected)
		}
	}
	e.checkValues([]binary{key, deletedKey}, "5", "\xfe\x00")
	e.runRequest(run, makeBatch(operation{Type: "check_value", Key: key, Value: "5"}, operation{Type: "delete", Key: deletedKey}))
	e.checkEqual("the existence of a deleted key", e.runRequest(run, makeGet(deletedKey)).Rows[0].Exists, false)
}

func checkInvalidRequests(e environment) {
	run := e.connectDirectly()
	e.checkEqual("an empty key", run(makeGet("")).Error, callError{Kind: "invalid_argument"})
	e.checkEqual("an empty first key", run(makeBatch(makePut("", ""))).Error, callError{Kind: "invalid_argument"})
	e.checkEqual("an old timestamp", run(request{Call: "changes", Timestamp: 1 << 12}).Error, callError{Kind: "history_expired"})
	longKeyError := run(makeBatch(makePut(binary(strings.Repeat("k", 4097)), ""))).Error
	e.checkEqual("a long key", longKeyError, callError{Kind: "limit_exceeded", LimitName: "max_key_bytes"})
	// A node refuses a message above 32 MiB with an indefinite status, which a client must not retry.
	for _, call := range []string{"batch", "transaction"} {
		oversized := makeCommit(call, makePut(e.prefix, binary(strings.Repeat("v", 33<<20))))
		e.checkEqual("an oversized "+call, run(oversized).Error.Kind, "limit_exceeded")
	}
}

func checkTransactions(e environment) {
	run := e.connectThroughProxy(callTimeout, func(proto.Message) error { return nil })
	counter := e.prefix + "counter"
	increment := request{Call: "increment", Keys: []binary{counter}}
	responses := make([]response, 10)
	var workers sync.WaitGroup
	for index := range responses {
		workers.Go(func() { responses[index] = run(makeTransaction(increment)) })
	}
	workers.Wait()
	for _, received := range responses {
		e.checkEqual("the error of a contended transaction", received.Error, callError{})
	}
	e.checkEqual("a failed callback", run(makeTransaction(increment, makeGet(counter), request{Call: "fail"})).Error, callError{Kind: "callback"})
	ignoredError := run(makeTransaction(increment, request{Call: "get_ignoring_error", Keys: []binary{""}})).Error
	e.checkEqual("a commit after an ignored error", ignoredError, callError{Kind: "invalid_argument"})
	e.runRequest(run, makeTransaction())
	e.checkValues([]binary{counter}, "10")
	commit := e.runRequest(run, makeTransaction(increment, makeGet(counter), makeBatch(makeAdd(counter, "4"))))
	e.checkEqual("the read of an own write", commit.Rows, []row{{counter, "11", true, 0}})
	e.checkEqual("the returned balance", commit.Balances, []string{"15"})
}

// writeLargeRows commits rows that fill more than one scan page and one response of the feed.
func (e environment) writeLargeRows(run driver) (rows []row) {
	var puts []operation
	for index := range 6 {
		puts = append(puts, makePut(e.prefix+binary(rune('a'+index)), binary(strings.Repeat(fmt.Sprint(index), 900_000))))
	}
	commit := e.runRequest(run, makeBatch(puts...))
	for _, put := range puts {
		rows = append(rows, row{put.Key, put.Value, true, commit.Timestamp})
	}
	return rows
}

func checkScans(e environment) {
	run := e.connectDirectly()
	rows := e.writeLargeRows(run)
	snapshot := e.runRequest(run, request{Call: "snapshot"}).Timestamp
	e.runRequest(run, makeBatch(makePut(e.prefix+"0", "outside the span"), operation{Type: "delete", Key: rows[5].Key}))
	scan := request{Call: "scan", Start: e.prefix + "a", End: e.prefix + "z"}
	e.checkEqual("a scan", e.runRequest(run, scan).Rows, rows[:5])
	e.checkEqual("a scan in a transaction", e.runRequest(run, makeTransaction(scan)).Rows, rows[:5])
	e.checkEqual("a get at a snapshot", e.runRequest(run, request{Call: "get", Keys: []binary{rows[5].Key}, Timestamp: snapshot}).Rows, rows[5:])
	scan.Timestamp, scan.Reverse, scan.Limit = snapshot, true, 5
	slices.Reverse(rows)
	e.checkEqual("a reverse scan with a limit at a snapshot", e.runRequest(run, scan).Rows, rows[:5])
}

// checkFeed breaks the stream within a transaction that spans two responses.
func checkFeed(e environment) {
	run := e.connectDirectly()
	start := e.runRequest(run, makeBatch(makePut(e.prefix+"0", "before"))).Timestamp
	first := e.runRequest(run, makeBatch(operation{Type: "delete", Key: e.prefix + "0"}, makePut(e.prefix+"~", "outside the span"))).Timestamp
	rows := e.writeLargeRows(run)
	e.runRequest(run, makeBatch(makePut(e.prefix+"0", "after")))
	var hasPartialTransaction bool
	dropOnce, checkDropped := e.makeSingleDrop(func(message proto.Message) bool {
		isContinuation := hasPartialTransaction
		if changes, ok := message.(*parakvv1.ReadChangesResponse); ok {
			hasPartialTransaction = slices.ContainsFunc(changes.GetTransactions(), (*parakvv1.CommittedTransaction).GetIsPartial)
			return isContinuation
		}
		return false
	})
	feed := request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: start, Until: rows[0].Timestamp}
	received := e.runRequest(e.connectThroughProxy(callTimeout, dropOnce), feed)
	checkDropped()
	e.checkEqual("the feed", received.Transactions, [][]row{{{e.prefix + "0", "", false, first}}, rows})
}

func checkAfterTimestamp(e environment) {
	var mutex sync.Mutex
	var afterTimestamp uint64
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		if options := findMessage[*parakvv1.TransactionOptions](message); options != nil {
			afterTimestamp = options.GetAfterTimestamp()
		}
		return nil
	})
	var previousTimestamp uint64
	for _, call := range []string{"batch", "batch", "transaction", "batch"} {
		commit := e.runRequest(run, makeCommit(call, makePut(e.prefix, "")))
		mutex.Lock()
		sentTimestamp := afterTimestamp
		mutex.Unlock()
		e.checkEqual("after_timestamp of a "+call, sentTimestamp, previousTimestamp)
		previousTimestamp = commit.Timestamp
	}
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"

	"github.com/lemonfield-pay/parakv/client"
)

func ExampleDB_CommitBatch() {
	ctx := context.Background()
	db, stop := connectToExampleCluster("balance/alice", "100", "balance/bob", "0")
	defer stop()

	transfer := func(id string, amount int64) {
		_, err := db.CommitBatch(ctx,
			client.PutIfAbsent([]byte("transfer/"+id), []byte("alice pays bob")),
			client.Add([]byte("balance/alice"), -(amount+1)),
			client.Add([]byte("balance/bob"), amount),
			client.Add([]byte("balance/fees"), 1).CreateIfAbsent(),
		)
		if failed, ok := errors.AsType[*client.ConditionFailedError](err); ok {
			fmt.Printf("transfer %s: %s: %v\n", id, failed.Key, failed.Failure)
		} else if err != nil {
			log.Panic(err)
		}
	}
	transfer("1", 60)
	transfer("1", 60)
	transfer("2", 60)

	for row, err := range db.Scan(ctx, client.MakePrefixSpan([]byte("balance/")), client.ScanOptions{}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s %s\n", row.Key, row.Value)
	}
	// Output:
	// transfer 1: transfer/1: key_exists
	// transfer 2: balance/alice: below_minimum
	// balance/alice 39
	// balance/bob 60
	// balance/fees 1
}

func ExampleDB_RunTransaction() {
	ctx := context.Background()
	db, stop := connectToExampleCluster("balance/alice", "200")
	defer stop()

	key := []byte("balance/alice")
	_, err := db.RunTransaction(ctx, func(txn *client.Transaction) error {
		row, err := txn.GetForUpdate(ctx, key)
		if err != nil {
			return err
		}
		balance, err := strconv.ParseInt(string(row.Value), 10, 64)
		if err != nil {
			return err
		}
		return txn.Add(ctx, key, balance*5/100)
	})
	if err != nil {
		log.Panic(err)
	}

	row, err := db.Get(ctx, key)
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s\n", row.Value)
	// Output: 210
}

func ExampleDB_OpenSnapshot() {
	ctx := context.Background()
	db, stop := connectToExampleCluster("balance/alice", "70", "balance/bob", "30")
	defer stop()

	balances := client.MakePrefixSpan([]byte("balance/"))
	snapshot, err := db.OpenSnapshot(ctx, []client.Span{balances})
	if err != nil {
		log.Panic(err)
	}
	// The snapshot does not see this later write, and does not block it.
	if _, err := db.Delete(ctx, []byte("balance/bob")); err != nil {
		log.Panic(err)
	}
	for row, err := range snapshot.Scan(ctx, balances, client.ScanOptions{Reverse: true}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s %s\n", row.Key, row.Value)
	}
	// Output:
	// balance/bob 30
	// balance/alice 70
}

func ExampleDB_GetOutcome() {
	ctx := context.Background()
	db, stop := connectToExampleCluster()
	defer stop()

	result, err := db.Put(ctx, []byte("transfer/1"), []byte("alice pays bob"))
	id := result.TransactionID
	if ambiguous, ok := errors.AsType[*client.AmbiguousCommitError](err); ok {
		id = ambiguous.ID
	} else if err != nil {
		log.Panic(err) // Any other error means that nothing was written.
	}

	response, err := db.GetOutcome(ctx, id)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(response.Outcome)
	// Output: committed
}

// Command ledger is a double-entry ledger on the Go client. It runs a payroll, a transfer,
// a card payment and a hold that expires, and prints a statement, the latest requests and an audit.
// A second run moves no money, because it repeats the same request IDs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

func main() {
	endpoints := flag.String("endpoints", "", "HOST:PORT addresses of any nodes, separated by commas")
	tlsDirectory := flag.String("tls-directory", "", "directory with a writer's certificate, for a cluster with TLS")
	flag.Parse()
	if err := runExample(client.Config{Endpoints: strings.Split(*endpoints, ","), TLSDirectory: *tlsDirectory}, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runExample(config client.Config, output io.Writer) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer db.Close()
	ledger := &Ledger{DB: db, AttemptTimeout: 5 * time.Second, Logger: slog.Default(), GetTime: time.Now}
	if err := ledger.updateStatements(ctx); err != nil {
		return err
	}
	for _, account := range []string{"employer", "alice", "bob", "shop"} {
		if err := ledger.OpenAccount(ctx, account); err != nil {
			return err
		}
	}
	for _, step := range []struct {
		requestID string
		commit    func(requestID string) (Receipt, error)
	}{
		{"deposit-1", func(id string) (Receipt, error) { return ledger.Transfer(ctx, id, ExternalAccount, "employer", 10_000) }},
		{"payroll-1", func(id string) (Receipt, error) {
			return ledger.RunPayroll(ctx, id, "employer", map[string]int64{"alice": 3000, "bob": 2500})
		}},
		{"transfer-1", func(id string) (Receipt, error) { return ledger.Transfer(ctx, id, "alice", "bob", 300) }},
		{"hold-1", func(id string) (Receipt, error) { return ledger.PlaceHold(ctx, id, "alice", 1000, time.Hour) }},
		{"capture-1", func(id string) (Receipt, error) { return ledger.CaptureHold(ctx, id, "hold-1", "shop", 850) }},
		{"hold-2", func(id string) (Receipt, error) { return ledger.PlaceHold(ctx, id, "alice", 500, time.Nanosecond) }},
	} {
		receipt, err := step.commit(step.requestID)
		if err != nil {
			return fmt.Errorf("request_id=%s: %w", step.requestID, err)
		}
		fmt.Fprintf(output, "%-10s commit_timestamp=%d duplicate=%t", step.requestID, receipt.CommitTimestamp, receipt.IsDuplicate)
		if receipt.IsBalanceKnown {
			fmt.Fprintf(output, " balance=%d", receipt.Balance)
		}
		fmt.Fprintln(output)
	}
	// A service runs these two in the background: the first periodically, and the second as WriteStatements(ctx, 0).
	if err := errors.Join(ledger.ReleaseExpiredHolds(ctx), ledger.updateStatements(ctx)); err != nil {
		return err
	}
	return printReports(ctx, ledger, output)
}

// updateStatements writes the lines of all requests that have returned.
func (l *Ledger) updateStatements(ctx context.Context) error {
	snapshot, err := l.DB.OpenSnapshot(ctx, nil)
	if err != nil {
		return err
	}
	return l.WriteStatements(ctx, snapshot.GetTimestamp())
}

func printReports(ctx context.Context, ledger *Ledger, output io.Writer) error {
	lines, err := ledger.GetStatement(ctx, "alice", 0)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "\nStatement of alice")
	for _, line := range lines {
		fmt.Fprintf(output, "%s  %-14s %+6d %6d\n", line.CommitTimestamp.ToTime().UTC().Format(time.DateTime), line.RequestID, line.Amount, line.Balance)
	}
	records, err := ledger.ListRecentRequests(ctx, 3)
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "\nLatest requests")
	for _, record := range records {
		fmt.Fprintf(output, "%s  %-10s %s\n", record.CommitTimestamp.ToTime().UTC().Format(time.DateTime), record.RequestID, record.Kind)
	}
	audit, err := ledger.RunAudit(ctx)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "\nAudit: %d accounts and %d entries balance, with %d on hold\n", audit.AccountCount, audit.EntryCount, audit.HeldAmount)
	return err
}

// Command ledger is a double-entry ledger on the Go client. It runs a payroll, a
// transfer and a card payment, and prints a statement, the latest requests and an audit.
// A second run moves no money, because it repeats the same request IDs.
package main

import (
	"context"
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
	ledger := &Ledger{DB: db, AttemptTimeout: 5 * time.Second, Logger: slog.Default()}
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
		{"hold-1", func(id string) (Receipt, error) { return ledger.PlaceHold(ctx, id, "alice", 1000) }},
		{"capture-1", func(id string) (Receipt, error) { return ledger.CaptureHold(ctx, id, "hold-1", "shop", 850) }},
	} {
		receipt, err := step.commit(step.requestID)
		if err != nil {
			return fmt.Errorf("request_id=%s: %w", step.requestID, err)
		}
		fmt.Fprintf(output, "%-10s commit_timestamp=%d duplicate=%t\n", step.requestID, receipt.CommitTimestamp, receipt.IsDuplicate)
	}
	return printReports(ctx, ledger, output)
}

func printReports(ctx context.Context, ledger *Ledger, output io.Writer) error {
	statement, err := ledger.GetStatement(ctx, "alice")
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "\nStatement of alice")
	for _, entry := range statement.Entries {
		fmt.Fprintf(output, "%s  %-10s %+6d %6d\n", entry.CommitTimestamp.ToTime().UTC().Format(time.DateTime), entry.RequestID, entry.Amount, entry.Balance)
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

package server_test

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// startAndStopNode returns the error with which a node refuses to start.
func startAndStopNode(t *testing.T, dataDirectory, tlsDirectory string) error {
	node, err := server.Listen(server.Config{
		DataDirectory: dataDirectory, TLSDirectory: tlsDirectory, Zone: "a", ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0", ShardCount: 1,
	})
	if err == nil {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		requireNoError(t, node.Run(ctx))
	}
	return err
}

func TestNodeStartsWithoutAnAccessFileOnlyOnRequest(t *testing.T) {
	for _, name := range []string{access.GrantsFile, certs.RevocationFile} {
		authority := certstest.CreateAuthority(t)
		requireNoError(t, getError(authority.RevokeCertificate(big.NewInt(7))))
		dataDirectory, tlsDirectory := t.TempDir(), authority.IssueIdentity(certs.RoleNode)
		writeGrants(t, tlsDirectory, testGrants)
		path, target := filepath.Join(tlsDirectory, name), filepath.Join(t.TempDir(), name)
		for _, step := range []struct {
			change        func() error
			expectedError string
		}{
			{func() error { return errors.Join(os.Rename(path, target+".moved"), os.Symlink(target, path)) }, name + " is a symbolic link"},
			{func() error { return os.Rename(target+".moved", target) }, ""},
			{func() error { return os.Remove(path) }, "lacks " + name},
			{func() error { return os.WriteFile(path+".disabled", nil, 0o600) }, ""},
			{func() error { return os.Symlink(target, path) }, "has both " + name},
			{func() error { return errors.Join(os.Remove(path), os.Remove(path+".disabled")) }, ""},
		} {
			requireNoError(t, step.change())
			if err := startAndStopNode(t, dataDirectory, tlsDirectory); step.expectedError == "" {
				requireNoError(t, err)
			} else {
				testcheck.CheckErrorText(t, err, step.expectedError)
			}
		}
	}
}

func TestNodeRefusesMisnamedAndTruncatedGrants(t *testing.T) {
	dataDirectory, tlsDirectory := t.TempDir(), certstest.CreateAuthority(t).IssueIdentity(certs.RoleNode)
	misnamedPath := filepath.Join(tlsDirectory, "grants.yml")
	requireNoError(t, os.WriteFile(misnamedPath, []byte("a:\n  read:\n    - balance/"), 0o600))
	testcheck.CheckErrorText(t, startAndStopNode(t, dataDirectory, tlsDirectory), "has grants.yml")
	requireNoError(t, os.Rename(misnamedPath, filepath.Join(tlsDirectory, access.GrantsFile)))
	for range 2 {
		requireNoError(t, startAndStopNode(t, dataDirectory, tlsDirectory))
	}
	writeGrants(t, tlsDirectory, "a:\n  read:\n    - b")
	testcheck.CheckErrorText(t, startAndStopNode(t, dataDirectory, tlsDirectory), "like an incomplete copy")
}

func TestGrantsThatARunningNodeLoadsAreRecorded(t *testing.T) {
	cluster := startTLSCluster(t)
	writeGrants(t, cluster.nodeDirectory, testGrants)
	waitUntil(t, func() error {
		return getError(os.Stat(filepath.Join(cluster.GetConfig(0).DataDirectory, "loaded-"+access.GrantsFile)))
	})
}

func TestRefusedHTTPSConnectionIsAudited(t *testing.T) {
	cluster := startClusterWithGrants(t)
	if cluster.getHTTP(cluster.authority.NewClientConfig(""), "/metrics") == nil {
		t.Fatal("a client without a certificate read the metrics")
	}
	cluster.waitForAuditLine(t, func(line auditlog.Line) bool {
		return line.Event == "denial" && strings.Contains(line.Error, "didn't provide a certificate")
	})
}

func TestOpenTransactionDoesNotCommitAfterItsGrantWasRemoved(t *testing.T) {
	cluster := startClusterWithGrants(t)
	ctx, key := t.Context(), []byte("own/key")
	transactions := map[string]*client.Transaction{}
	for _, name := range []string{"writes", "all"} {
		txn, err := cluster.connectClient(t, client.Config{TLSDirectory: cluster.issueNamedIdentity(t, certs.RoleWriter, name), IdleTimeout: conditionTimeout}).BeginTransaction(ctx)
		requireNoError(t, err)
		requireNoError(t, errors.Join(txn.Put(ctx, []byte("own/"+name), []byte("1")), getError(txn.Get(ctx, []byte("own/other")))))
		transactions[name] = txn
	}
	config := cluster.issueNamedConfig(t, certs.RoleWriter, "writes")
	stream := testNode{KeyValueClient: parakvv1.NewKeyValueClient(cluster.dialGRPC(t, config)), t: t}.openTransact(ctx)
	requireNoError(t, stream.Send(&parakvv1.TransactionStep{Begin: makeLongBegin(), StepNumber: 1, Operations: []*parakvv1.Operation{makePut(key, "1")}}))
	first, err := stream.Recv()
	requireNoError(t, err)

	writeGrants(t, cluster.nodeDirectory, `all: {write: [""]}`)
	for _, endpoint := range cluster.Endpoints {
		node := parakvv1.NewKeyValueClient(dialGRPCAt(t, endpoint, config))
		waitUntil(t, func() error {
			if err := callMethod(ctx, node, makeGetRequest(key)); !isDenial(err) {
				return fmt.Errorf("endpoint=%s has the old grants", endpoint)
			}
			return nil
		})
	}
	commit := makeCommitStep()
	commit.TransactionId, commit.StepNumber = first.TransactionId, 2
	requireNoError(t, stream.Send(commit))
	for _, err := range []error{getError(stream.Recv()), getError(transactions["writes"].Commit(ctx))} {
		testcheck.CheckErrorText(t, err, `the grants of name="writes" changed`)
	}
	requireNoError(t, getError(transactions["all"].Commit(ctx)))
	admin := testNode{KeyValueClient: parakvv1.NewKeyValueClient(cluster.dialGRPC(t, cluster.issueConfig(certs.RoleAdmin))), t: t}
	admin.requireValue(key, "")
	admin.requireValue([]byte("own/writes"), "")
}

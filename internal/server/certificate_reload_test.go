package server_test

import (
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

func writeAuthorities(t *testing.T, directories []string, authorities ...*certstest.Authority) {
	var bundle []byte
	for _, authority := range authorities {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Certificate.Raw})...)
	}
	for _, directory := range directories {
		requireNoError(t, os.WriteFile(filepath.Join(directory, certs.CAFile), bundle, 0o600))
	}
}

// waitForTrust waits until every node has a certificate of serverAuthority and
// accepts, or rejects, a client of clientAuthority.
func (c tlsCluster) waitForTrust(t *testing.T, serverAuthority, clientAuthority *certstest.Authority, isAccepted bool) {
	t.Helper()
	config := serverAuthority.NewClientConfig(clientAuthority.IssueIdentity(certs.RoleReader))
	for _, address := range c.Endpoints {
		waitUntil(t, func() error {
			stream := directClient{t: t, socket: dialProtocol(t, address, config, parakvv1.DirectStreamPreface)}
			defer stream.socket.Close()
			err := stream.Send(&parakvv1.RequestFrame{})
			if err == nil {
				_, err = stream.Recv()
			}
			if (err == nil) != isAccepted {
				return fmt.Errorf("address=%s has error=%w, expected is_accepted=%t", address, err, isAccepted)
			}
			return nil
		})
	}
}

func TestCARotationNeedsNoRestartAndFailsNoCommit(t *testing.T) {
	cluster := startTLSCluster(t)
	previous, next := cluster.authority, certstest.CreateAuthority(t)
	clientDirectory := previous.IssueIdentity(certs.RoleWriter)
	directories := []string{clientDirectory, cluster.nodeDirectory}
	db, key := cluster.connectClient(t, client.Config{TLSDirectory: clientDirectory}), []byte("counter")
	abandoned := directClient{t: t, socket: dialProtocol(t, cluster.Endpoints[0], cluster.issueConfig(certs.RoleWriter), parakvv1.DirectStreamPreface)}
	abandoned.requirePingResponse()

	var load errgroup.Group
	var committedCount atomic.Int64
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	increment := func() error { return getError(db.CommitBatch(t.Context(), client.Add(key, 1).CreateIfAbsent())) }
	load.Go(func() error {
		for ; !isStopped.Load(); committedCount.Add(1) {
			if err := increment(); err != nil {
				return err
			}
		}
		return nil
	})

	writeAuthorities(t, directories, previous, next)
	cluster.waitForTrust(t, previous, next, true)
	next.ReplaceIdentity(clientDirectory, certs.RoleWriter, certs.DefaultLifetime)
	next.ReplaceIdentity(cluster.nodeDirectory, certs.RoleNode, certs.DefaultLifetime)
	cluster.waitForTrust(t, next, previous, true)
	abandoned.requirePingResponse()
	writeAuthorities(t, directories, next)
	cluster.waitForTrust(t, next, previous, false)
	waitUntilStreamEnds(t, abandoned)
	cluster.waitForTrust(t, next, next, true)

	isStopped.Store(true)
	requireNoError(t, load.Wait())
	requireNoError(t, increment())
	if row, err := db.Get(t.Context(), key); err != nil || string(row.Value) != strconv.FormatInt(committedCount.Load()+1, 10) {
		t.Fatalf("value=%q error=%v, expected %d", row.Value, err, committedCount.Load()+1)
	}
}

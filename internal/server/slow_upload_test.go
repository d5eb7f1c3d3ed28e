package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// startSlowUplink returns the address of a proxy that forwards at most 200 kB/s per connection to endpoint.
func startSlowUplink(t *testing.T, endpoint string) (address string, forwardedBytes *atomic.Int64) {
	return startSlowProxy(t, endpoint, true)
}

// startSlowProxy slows and counts one direction.
func startSlowProxy(t *testing.T, endpoint string, isUplinkSlow bool) (address string, forwardedBytes *atomic.Int64) {
	forwardedBytes = new(atomic.Int64)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(socket net.Conn) {
		backend, err := net.Dial("tcp", endpoint)
		if err != nil {
			socket.Close()
			return
		}
		slowSource, slowTarget := socket, backend
		if !isUplinkSlow {
			slowSource, slowTarget = backend, socket
		}
		go func() {
			defer slowTarget.Close()
			buffer := make([]byte, 4000)
			for byteCount, err := slowSource.Read(buffer); err == nil; byteCount, err = slowSource.Read(buffer) {
				_, _ = slowTarget.Write(buffer[:byteCount])
				forwardedBytes.Add(int64(byteCount))
				time.Sleep(20 * time.Millisecond)
			}
		}()
		defer slowSource.Close()
		_, _ = io.Copy(slowSource, slowTarget)
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go forwardConnection(socket)
		}
	}()
	return listener.Addr().String(), forwardedBytes
}

func TestLargeCommitSucceedsOverASlowUplink(t *testing.T) {
	for name, usesGRPC := range map[string]bool{"direct": false, "gRPC": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
			defer cancel()
			address, _ := startSlowUplink(t, sharedCluster.Endpoints[0])
			db, err := client.Connect(ctx, client.Config{Endpoints: []string{address}, DisableDiscovery: true, DisableDirectStream: usesGRPC})
			requireNoError(t, err)
			defer db.Close()
			requireNoError(t, getError(db.Put(ctx, newKeyFactory()("a"), make([]byte, 512<<10))))
		})
	}
}

// The upload takes over 5 s.
func TestUploadOfAStepIsNotIdleTime(t *testing.T) {
	ctx := newTimeoutContext(t, conditionTimeout)
	address, _ := startSlowUplink(t, sharedCluster.Endpoints[0])
	db, err := client.Connect(ctx, client.Config{Endpoints: []string{address}, DisableDiscovery: true, IdleTimeout: 3 * time.Second, TransactionTimeout: conditionTimeout})
	requireNoError(t, err)
	defer db.Close()
	key := newKeyFactory()("a")
	result, err := db.RunTransaction(ctx, func(txn *client.Transaction) error {
		return errors.Join(getError(txn.Get(ctx, key)), txn.Put(ctx, key, make([]byte, parakvv1.MaxValueBytes)))
	})
	requireNoError(t, err)
	if result.AttemptCount != 1 {
		t.Errorf("attempt_count=%d, expected 1", result.AttemptCount)
	}
}

// startLongUpload returns the size of a batch that has begun to arrive. It would take over a minute, and Close aborts it.
func startLongUpload(ctx context.Context, t *testing.T, db *client.DB, upload *sync.WaitGroup, forwardedBytes *atomic.Int64) int64 {
	const valueCount = 15
	puts := slices.Repeat([]client.Operation{client.Put(newKeyFactory()("large"), make([]byte, parakvv1.MaxValueBytes))}, valueCount)
	upload.Go(func() { _, _ = db.CommitBatch(ctx, puts...) })
	waitUntil(t, func() error {
		if byteCount := forwardedBytes.Load(); byteCount < 8<<10 {
			return fmt.Errorf("forwarded_bytes=%d, expected the start of the upload", byteCount)
		}
		return nil
	})
	return valueCount * parakvv1.MaxValueBytes
}

func TestWaiterGetsALockWhoseRollbackIsBehindAnUpload(t *testing.T) {
	endpoint := startClusterWithBlockingLimit(t)
	for name, usesGRPC := range map[string]bool{"direct": false, "gRPC": true} {
		t.Run(name, func(t *testing.T) {
			ctx := newTimeoutContext(t, conditionTimeout)
			address, forwardedBytes := startSlowUplink(t, endpoint)
			db, err := client.Connect(ctx, client.Config{
				Endpoints: []string{address}, DisableDiscovery: true, DisableDirectStream: usesGRPC, TransactionTimeout: parakvv1.MaxTimeout, IdleTimeout: parakvv1.MaxTimeout,
			})
			requireNoError(t, err)
			var upload sync.WaitGroup
			defer upload.Wait()
			defer db.Close()
			key := newKeyFactory()("a")
			var txn *client.Transaction
			waitUntil(t, func() (err error) {
				if txn, err = db.BeginTransaction(t.Context()); err != nil {
					return err
				}
				return errors.Join(txn.Put(ctx, key, []byte("v")), getError(txn.GetForUpdate(ctx, key)))
			})
			uploadBytes := startLongUpload(ctx, t, db, &upload, forwardedBytes)
			txn.Rollback()
			requireNoError(t, getError(db.CommitBatch(ctx, client.PutIfAbsent(key, []byte("w")))))
			if byteCount := forwardedBytes.Load(); byteCount >= uploadBytes {
				t.Errorf("the lock was released only at forwarded_bytes=%d, after the upload", byteCount)
			}
		})
	}
}

func TestSmallCallsOvertakeAnUploadToTheOnlyEndpoint(t *testing.T) {
	for name, usesGRPC := range map[string]bool{"direct": false, "gRPC": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
			defer cancel()
			address, forwardedBytes := startSlowUplink(t, sharedCluster.Endpoints[0])
			db, err := client.Connect(ctx, client.Config{Endpoints: []string{address}, DisableDiscovery: true, DisableDirectStream: usesGRPC, IdleTimeout: conditionTimeout})
			requireNoError(t, err)
			var upload sync.WaitGroup
			defer upload.Wait()
			defer db.Close()
			key := newKeyFactory()
			var earlier *client.Transaction
			waitUntil(t, func() (err error) {
				if earlier, err = db.BeginTransaction(ctx); err != nil {
					return err
				}
				return getError(earlier.Get(ctx, key("1")))
			})
			uploadBytes := startLongUpload(ctx, t, db, &upload, forwardedBytes)
			requireNoError(t, getError(db.CommitBatch(ctx, client.PutIfAbsent(key("a"), []byte("v")))))
			requireNoError(t, getError(db.Get(ctx, key("a"))))
			requireNoError(t, getError(db.RunTransaction(ctx, func(txn *client.Transaction) error { return txn.Put(ctx, key("a"), []byte("w")) })))
			requireNoError(t, getError(earlier.Get(ctx, key("2"))))
			if byteCount := forwardedBytes.Load(); byteCount >= uploadBytes {
				t.Errorf("the small calls ended only at forwarded_bytes=%d, after the upload", byteCount)
			}
		})
	}
}

func TestSmallCallsOvertakeDownloadsFromTheOnlyEndpoint(t *testing.T) {
	for name, test := range map[string]struct {
		usesGRPC             bool
		valueBytes, getCount int
	}{
		"direct": {false, parakvv1.MaxValueBytes, 8}, "gRPC": {true, parakvv1.MaxValueBytes, 8}, "many responses": {false, 10_000, 800},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, key := newTimeoutContext(t, conditionTimeout), newKeyFactory()
			address, forwardedBytes := startSlowProxy(t, sharedCluster.Endpoints[0], false)
			db, err := client.Connect(ctx, client.Config{Endpoints: []string{address}, DisableDiscovery: true, DisableDirectStream: test.usesGRPC})
			requireNoError(t, err)
			var downloads sync.WaitGroup
			defer downloads.Wait()
			defer db.Close()
			requireNoError(t, getError(db.Put(ctx, key("large"), make([]byte, test.valueBytes))))
			for range test.getCount {
				downloads.Go(func() { _, _ = db.Get(ctx, key("large")) })
			}
			waitUntil(t, func() error {
				if byteCount := forwardedBytes.Load(); byteCount < 100_000 {
					return fmt.Errorf("forwarded_bytes=%d", byteCount)
				}
				return nil
			})
			requireNoError(t, getError(db.CommitBatch(ctx, client.PutIfAbsent(key("a"), []byte("v")))))
			requireNoError(t, getError(db.RunTransaction(ctx, func(txn *client.Transaction) error { return getError(txn.Get(ctx, key("a"))) })))
			// All downloads take 40 s.
			if byteCount := forwardedBytes.Load(); byteCount >= int64(test.getCount*test.valueBytes/2) {
				t.Errorf("the small calls ended only at forwarded_bytes=%d", byteCount)
			}
		})
	}
}

func TestUnaryUploadsAreBoundedAcrossConnections(t *testing.T) {
	cluster := startDedicatedCluster(t)
	const maxUploadBytes, connectionCount = 128 << 20, maxBufferedBytes/parakvv1.MaxMessageBytes + 2
	results := make(chan error, connectionCount)
	for range connectionCount {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		request := makeIncompleteCall(t, cluster.Endpoints[0], parakvv1.KeyValue_CommitBatch_FullMethodName)
		go func() { results <- checkUploadRefusal(transport, request) }()
	}
	for range connectionCount - maxUploadBytes/parakvv1.MaxMessageBytes {
		select {
		case err := <-results:
			requireNoError(t, err)
		case <-time.After(conditionTimeout):
			t.Fatalf("the incomplete calls that remain exceed max_upload_bytes=%d", maxUploadBytes)
		}
	}
	connectNode(t, cluster.Endpoints[0]).commitPuts(makePut(newKeyFactory()("a"), "v"))
}

func checkUploadRefusal(transport *http.Transport, request *http.Request) error {
	response, err := transport.RoundTrip(request)
	if err == nil {
		if response.Body.Close(); response.Header.Get("Grpc-Status") != strconv.Itoa(int(codes.ResourceExhausted)) {
			err = fmt.Errorf("header=%v, expected RESOURCE_EXHAUSTED", response.Header)
		}
	}
	return err
}

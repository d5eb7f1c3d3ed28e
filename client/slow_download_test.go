package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func respondWithLargeValues(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
	response := respondWithSuccess(node, request)
	for _, row := range cmp.Or(response.GetGet(), response.GetStep().GetGet()).GetRows() {
		row.Value = make([]byte, map[string]int{string(keyB): 1 << 20, string(keyC): 10_000}[string(row.Key)])
	}
	return response
}

// connectThroughSlowDownlink prefers zone a, from which the value of keyB takes about 20 s to arrive.
func connectThroughSlowDownlink(t *testing.T, cluster *fakeCluster) *DB {
	cluster.setHandler(respondWithLargeValues)
	var endpoints []string
	for _, node := range cluster.nodes {
		balancer := startLoadBalancer(t, cluster)
		if balancer.backend.Store(node); node.address.Zone == "a" {
			balancer.downlinkBytesPerSecond.Store(50_000)
		}
		endpoints = append(endpoints, balancer.address)
	}
	return cluster.connect(t, Config{
		Endpoints: endpoints, Zone: "a", DisableDiscovery: true, SilenceTimeout: defaultSilenceTimeout, IdleTimeout: parakvv1.DefaultIdleTimeout,
	})
}

// startSlowDownload returns once the response is arriving. After one more frame, the fake node stops reading that stream.
func startSlowDownload(t *testing.T, db *DB) <-chan error {
	result := make(chan error, 1)
	go func() { result <- dropValue(db.Get(t.Context(), keyB)) }()
	time.Sleep(time.Second)
	return result
}

// checkCommitBehindDownload returns an error if a successful commit returns late.
func checkCommitBehindDownload(t *testing.T, startDownload func(*testing.T, *DB) <-chan error, zones ...string) (violation error) {
	const timeout = time.Second
	cluster := startFakeCluster(t, zones...)
	db := connectThroughSlowDownlink(t, cluster)
	download, startedAt := startDownload(t, db), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	testcheck.RequireNoError(t, dropValue(db.Put(ctx, keyA, someValue)))
	if elapsed := time.Since(startedAt); elapsed > timeout+maxResponseOverrun+defaultSilenceTimeout {
		violation = fmt.Errorf("a commit with timeout=%v returned after elapsed=%v", timeout, elapsed)
	}
	testcheck.RequireNoError(t, <-download)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
	requireEqual(t, "zone of the coordinator", cluster.listRequests(isCommit)[0].node.address.Zone, "a")
	return violation
}

func TestOverdueCommitBehindADownloadAsksAnotherNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		testcheck.RequireNoError(t, checkCommitBehindDownload(t, startSlowDownload, "a", "b"))
	})
}

func TestCommitOvertakesADownloadFromTheOnlyEndpoint(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		testcheck.ExpectFailure(t, "Go calls wait behind a slow download", checkCommitBehindDownload(t, startSlowDownload, "a"))
	})
}

func TestOverdueCommitKeepsItsResponseWhileAllConnectionsDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		db := connectThroughSlowDownlink(t, startFakeCluster(t, "a", "a"))
		for _, address := range db.config.Endpoints {
			// Four values outlast MaxCommitOverrun.
			get := &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: slices.Repeat([][]byte{keyB}, 4)}}}
			testcheck.RequireNoError(t, dropValue(findConnection(db, address).startCall(get)))
		}
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testcheck.RequireNoError(t, dropValue(db.Put(ctx, keyA, someValue)))
	})
}

func TestOverdueCommitBehindManySmallResponsesAsksAnotherNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		// The fake cluster time stands still, like that of frames in a socket buffer.
		violation := checkCommitBehindDownload(t, func(t *testing.T, db *DB) <-chan error {
			const getCount = 75
			results := make(chan error, getCount)
			for range getCount {
				go func() { results <- dropValue(db.Get(t.Context(), keyC)) }()
				time.Sleep(10 * time.Millisecond)
			}
			return results
		}, "a", "b")
		testcheck.ExpectFailure(t, "Go calls wait behind a slow download", violation)
	})
}

func TestOverdueCommitLeavesAZoneWhoseConnectionsAllDownload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		violation := checkCommitBehindDownload(t, func(t *testing.T, db *DB) <-chan error {
			results := make(chan error, 2)
			for _, address := range db.config.Endpoints[:2] {
				get := &parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: [][]byte{keyB}}}}
				go func() { results <- dropValue(findConnection(db, address).roundTrip(t.Context(), get)) }()
			}
			time.Sleep(time.Second)
			return results
		}, "a", "a", "b")
		testcheck.ExpectFailure(t, "Go calls wait behind a slow download", violation)
	})
}

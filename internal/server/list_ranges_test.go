package server_test

import (
	"fmt"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

func TestPagesOfRangesDoNotDependOnHiddenBoundaries(t *testing.T) {
	cluster := startClusterWithGrants(t)
	admin := cluster.dialGRPC(t, cluster.issueConfig(certs.RoleAdmin))
	listStarts := func(bulk parakvv1.BulkClient, start string) (starts []string) {
		page, err := bulk.ListRanges(t.Context(), &parakvv1.ListRangesRequest{Start: []byte(start)})
		requireNoError(t, err)
		for _, keyRange := range page.Ranges {
			starts = append(starts, string(keyRange.Start))
		}
		return starts
	}
	waitUntil(t, func() error {
		_, err := parakvv1.NewPlacementClient(admin).SplitRanges(t.Context(), &parakvv1.SplitRangesRequest{Keys: [][]byte{[]byte("card/5"), []byte("own/5"), []byte("secret/5")}})
		if err == nil && !slices.Contains(listStarts(parakvv1.NewBulkClient(admin), ""), "secret/5") {
			err = fmt.Errorf("endpoint=%s lacks the new ranges", admin.Target())
		}
		return err
	})
	reader := parakvv1.NewBulkClient(cluster.dialGRPC(t, cluster.issueNamedConfig(t, certs.RoleReader, "reads")))
	for start, expected := range map[string][]string{
		"": {"", "own/5"}, "card/4": {"", "own/5"}, "card/6": {"", "own/5"}, "own/5": {"own/5"}, "secret/4": {"own/5"}, "secret/6": {"own/5"},
	} {
		if starts := listStarts(reader, start); !slices.Equal(starts, expected) {
			t.Errorf("start=%q has range_starts=%q, expected %q", start, starts, expected)
		}
	}
}

package server_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// listFilesWithSecret searches for each half, because a checksum or a block boundary may split the other.
func listFilesWithSecret(nodes *servertest.Cluster, secret []byte) (paths []string) {
	for index := range nodes.Endpoints {
		// A file that was removed during the walk has no content.
		_ = filepath.WalkDir(nodes.GetConfig(index).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path)
			if bytes.Contains(content, secret[:len(secret)/2]) || bytes.Contains(content, secret[len(secret)/2:]) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func TestOneDeletedValueLeavesEveryFileOfAnIdleCluster(t *testing.T) {
	nodes := servertest.StartCluster(t, servertest.Options{HistoryRetention: 200 * time.Millisecond})
	db, err := client.Connect(t.Context(), client.Config{Endpoints: nodes.Endpoints})
	testcheck.RequireNoError(t, err)
	defer db.Close()
	secret := make([]byte, 32)
	rand.Read(secret)
	puts := []client.Operation{client.Put([]byte("row/5/secret"), secret)}
	for index := range 5000 {
		puts = append(puts, client.Put(fmt.Appendf(nil, "row/%d", index), []byte(rand.Text())))
	}
	_, err = db.CommitBatch(t.Context(), puts...)
	testcheck.RequireNoError(t, err)
	waitForFiles := func(description string, isExpected func(paths []string) bool) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
			if paths := listFilesWithSecret(nodes, secret); isExpected(paths) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("files=%q have the value, expected %s", paths, description)
			}
		}
	}
	waitForFiles("a table", func(paths []string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") })
	})

	_, err = db.DeleteSpan(t.Context(), client.RowSelection{Prefix: []byte("row/5/")})
	testcheck.RequireNoError(t, err)
	waitForFiles("none", func(paths []string) bool { return len(paths) == 0 })
}

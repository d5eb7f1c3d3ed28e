package cli

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
)

func TestCommandsPassAFailedBackendOfALoadBalancer(t *testing.T) {
	shell := startDataShell(t)
	stdout, _ := shell.runCommand(exitSuccess, "", "put", "a", "1", "--json")
	var commit map[string]string
	testcheck.RequireNoError(t, json.Unmarshal([]byte(stdout), &commit))
	killed := nettest.OpenListener(t, "127.0.0.1:0")
	go func() {
		for socket, err := killed.Accept(); err == nil; socket, err = killed.Accept() {
			socket.Close()
		}
	}()
	healthy, _, _ := strings.Cut(shell.endpoints, ",")
	for fault, failed := range map[string]string{"killed": killed.Addr().String(), "paused": nettest.OpenListener(t, "127.0.0.1:0").Addr().String()} {
		for _, arguments := range [][]string{
			{"export"}, {"import"}, {"backup", filepath.Join(t.TempDir(), "backup")}, {"status", "--window=0"}, {"inspect", commit["transaction_id"]},
		} {
			t.Run(fault+"/"+arguments[0], func(t *testing.T) {
				var stderr strings.Builder
				input := strings.NewReader(`{"key":"` + fault + `","value":"1"}`)
				arguments := append(arguments, "--endpoints", nettest.StartBalancer(t, failed, failed, healthy))
				if code := runCommand(t.Context(), arguments, input, io.Discard, &stderr); code != exitSuccess {
					t.Errorf("exit_code=%d stderr=%q, expected success", code, &stderr)
				}
			})
		}
	}
}

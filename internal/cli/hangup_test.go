package cli

import (
	"bufio"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestHangupIsLoggedAndDoesNotEndTheProcess(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	ignoreHangups(t.Context(), slog.New(slog.NewTextHandler(writer, nil)))
	testcheck.RequireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	line, err := bufio.NewReader(reader).ReadString('\n')
	if err != nil || !strings.Contains(line, "ignored SIGHUP") {
		t.Fatalf("line=%q error=%v, expected a line about SIGHUP", line, err)
	}
}

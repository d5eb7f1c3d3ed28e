package cli

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestSignalAfterTheCommandKeepsItsExitCode(t *testing.T) {
	const childVariable = "PARAKV_TEST_SIGNAL_CHILD"
	if os.Getenv(childVariable) != "" {
		os.Args = []string{"parakv", "version"}
		RunMain()
		testcheck.RequireNoError(t, syscall.Kill(os.Getpid(), syscall.SIGTERM))
		time.Sleep(100 * time.Millisecond)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("error=%v output=%q, expected exit code 0", err, output)
	}
}

func TestClosedOutputPipeGivesADocumentedExitCode(t *testing.T) {
	const childVariable = "PARAKV_TEST_PIPE_CHILD"
	if os.Getenv(childVariable) != "" {
		os.Args = []string{"parakv", "version"}
		os.Exit(RunMain())
	}
	reader, writer, err := os.Pipe()
	testcheck.RequireNoError(t, err)
	defer writer.Close()
	reader.Close()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), childVariable+"=1"), writer
	if err := child.Run(); child.ProcessState.ExitCode() != int(exitFailure) {
		t.Errorf("error=%v, expected exit code %d", err, exitFailure)
	}
}

package main

import (
	"io"
	"net"
	"net/rpc"
	"os"
)

// submitCommand is the first argument with which `go test -exec` starts this program.
const submitCommand = "submit"

// TestBinary is a process that `go test` would start.
type TestBinary struct {
	Path      string
	Arguments []string
	// Directory is the absolute path of the package.
	Directory string
}

// submitTestBinary has the runner at socketPath run a test binary, and returns an error unless its tests pass.
func submitTestBinary(socketPath, binaryPath string, arguments []string) error {
	directory, err := os.Getwd()
	if err != nil {
		return err
	}
	client, err := rpc.Dial("unix", socketPath)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Call("Runner.RunTestBinary", TestBinary{Path: binaryPath, Arguments: arguments, Directory: directory}, &struct{}{})
}

// submissionHandler runs the tests of a binary. Each submission calls it on its own goroutine.
type submissionHandler func(TestBinary) error

// RunTestBinary has the signature that net/rpc requires.
func (handle submissionHandler) RunTestBinary(binary TestBinary, _ *struct{}) error {
	return handle(binary)
}

// serveSubmissions accepts calls of submitTestBinary until the result is closed.
// socketPath must be in a directory that only this user can access.
func serveSubmissions(socketPath string, handler submissionHandler) (io.Closer, error) {
	server := rpc.NewServer()
	err := server.RegisterName("Runner", handler)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return nil, err
	}
	go func() {
		defer listener.Close()
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go server.ServeConn(connection)
		}
	}()
	return listener, nil
}

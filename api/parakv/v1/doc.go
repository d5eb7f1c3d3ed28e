// Package parakvv1 is the public gRPC API of parakv: the generated messages and
// stubs, the limits, and the formats that clients and nodes share. Its functions
// are safe for concurrent use.
package parakvv1

//go:generate go tool -modfile=../../../tools/go.mod buf generate ../.. --template ../../buf.gen.yaml --output ../..

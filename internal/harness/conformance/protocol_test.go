package conformance

import "encoding/base64"

// A driver process gets a driverConfig as its last argument. It reads one request per line from its standard
// input, runs them concurrently, and writes one response per line. Integers above 32 bits are decimal strings.
// If its client refuses the configuration, that error is the response to every request.
type driverConfig struct {
	Endpoints           []string `json:"endpoints"`
	TLSDirectory        string   `json:"tls_directory"`
	TimeoutMilliseconds int64    `json:"timeout_milliseconds"`
	// DisablesDiscovery keeps the Go client from bypassing proxies. The others have no discovery.
	DisablesDiscovery bool `json:"-"`
	// MayFailToConnect makes the error of the Go client's Connect the response to every request. It otherwise fails the test.
	MayFailToConnect bool `json:"-"`
}

// binary is a key or a value, which is base64 in JSON.
type binary string

func (b binary) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(b)), nil
}

func (b *binary) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	*b = binary(decoded)
	return err
}

type operation struct {
	// Type is put, put_if_absent, delete, check_value, check_exists, check_absent or add.
	Type           string `json:"type"`
	Key            binary `json:"key"`
	Value          binary `json:"value"`
	Delta          string `json:"delta"`
	Minimum        string `json:"minimum,omitempty"`
	Maximum        string `json:"maximum,omitempty"`
	AllowNegative  bool   `json:"allow_negative"`
	CreateIfAbsent bool   `json:"create_if_absent"`
	WithResult     bool   `json:"with_result"`
	IsWide         bool   `json:"is_wide"`
}

type request struct {
	ID int `json:"id"`
	// Call is batch, transaction, get, scan, snapshot, outcome, changes, load, close, burst, which puts all Keys at
	// once in a batch each, generator_transaction, whose callback is a generator function, or one of signals_test.go.
	Call       string      `json:"call"`
	Operations []operation `json:"operations"`
	// Steps are the body of a transaction. Their Call is batch, get (for update), get_ignoring_error, scan,
	// increment, which reads Keys[0] and puts its successor, fail, which raises an error in the callback, or
	// invalid_ignoring_error, which passes an invalid operation. In TypeScript it may also be get_without_waiting, or
	// late_oversized_get, which runs after DurationMilliseconds and is not awaited.
	Steps []request `json:"steps"`
	// Keys are those to read. A feed stops after a change of one, and a load transfers between them.
	Keys    []binary `json:"keys,omitempty"`
	Start   binary   `json:"start"`
	End     binary   `json:"end"`
	Reverse bool     `json:"reverse"`
	Limit   int      `json:"limit,omitempty"`
	// Timestamp is that of a read, or the position of a feed.
	Timestamp            uint64 `json:"timestamp,string"`
	Until                uint64 `json:"until,string"`
	TransactionID        binary `json:"transaction_id"`
	WorkerCount          int    `json:"worker_count"`
	DurationMilliseconds int64  `json:"duration_milliseconds"`
	// OverwritesArguments makes a batch, a scan or a feed overwrite its arguments as soon as the client has taken them.
	OverwritesArguments bool `json:"overwrites_arguments"`
}

type row struct {
	Key       binary `json:"key"`
	Value     binary `json:"value"`
	Exists    bool   `json:"exists"`
	Timestamp uint64 `json:"timestamp,string"`
}

type callError struct {
	// Kind is an ErrorReason in lowercase, "callback", or the text of an untyped error. It is empty on success.
	Kind           string `json:"kind"`
	Key            binary `json:"key"`
	OperationIndex int    `json:"operation_index"`
	Failure        int32  `json:"failure"`
	CurrentValue   binary `json:"current_value"`
	LimitName      string `json:"limit_name"`
	TransactionID  binary `json:"transaction_id"`
}

type response struct {
	ID                  int       `json:"id"`
	Error               callError `json:"error"`
	Timestamp           uint64    `json:"timestamp,string"`
	Balances            []string  `json:"balances"`
	Rows                []row     `json:"rows"`
	Transactions        [][]row   `json:"transactions"`
	LatencyMilliseconds []float64 `json:"latency_milliseconds"`
	// Errors has the result of each call of a burst.
	Errors []callError `json:"errors"`
}

// driver runs a request on one client. It is safe for concurrent use.
type driver func(request) response

func makePut(key, value binary) operation {
	return operation{Type: "put", Key: key, Value: value}
}

// makeAdd returns an add that creates its key and returns its balance.
func makeAdd(key binary, delta string) operation {
	return operation{Type: "add", Key: key, Delta: delta, CreateIfAbsent: true, WithResult: true}
}

func makeBatch(operations ...operation) request {
	return request{Call: "batch", Operations: operations}
}

func makeTransaction(steps ...request) request {
	return request{Call: "transaction", Steps: steps}
}

func makeGet(keys ...binary) request {
	return request{Call: "get", Keys: keys}
}

// makeCommit returns a request that applies the operations with call, which is batch or transaction.
func makeCommit(call string, operations ...operation) request {
	if call == "transaction" {
		return makeTransaction(makeBatch(operations...))
	}
	return makeBatch(operations...)
}

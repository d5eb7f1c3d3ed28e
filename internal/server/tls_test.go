package server_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var allRoles = []certs.Role{certs.RoleMonitor, certs.RoleReader, certs.RoleWriter, certs.RoleAdmin, certs.RoleNode}

type tlsCluster struct {
	*servertest.Cluster
	authority     *certstest.Authority
	nodeDirectory string
}

func startTLSCluster(t *testing.T) tlsCluster {
	c := tlsCluster{authority: certstest.CreateAuthority(t)}
	c.nodeDirectory = c.authority.IssueIdentity(certs.RoleNode)
	c.Cluster = servertest.StartCluster(t, servertest.Options{
		TLSDirectory: c.nodeDirectory, Configure: func(_ int, config *server.Config) { config.HTTPTLS = true },
	})
	return c
}

func (c tlsCluster) issueConfig(role certs.Role) *tls.Config {
	return c.authority.NewClientConfig(c.authority.IssueIdentity(role))
}

// dialGRPC, dialProtocol and getHTTP use plaintext if config is nil.
func (c tlsCluster) dialGRPC(t *testing.T, config *tls.Config) *grpc.ClientConn {
	return dialGRPCAt(t, c.Endpoints[0], config)
}

func dialGRPCAt(t *testing.T, address string, config *tls.Config) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+address, append(certs.NewDialOptions(func() *tls.Config { return config }, nil), grpc.WithNoProxy())...)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func dialProtocol(t *testing.T, address string, config *tls.Config, protocol string) net.Conn {
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	requireNoError(t, socket.SetDeadline(time.Now().Add(conditionTimeout)))
	if config == nil {
		requireNoError(t, getError(io.WriteString(socket, protocol)))
		return socket
	}
	return tls.Client(socket, certs.BindConfig(config, address, protocol))
}

func (c tlsCluster) getHTTP(config *tls.Config, path string) error {
	scheme := "https://"
	if config == nil {
		scheme = "http://"
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := httpClient.Get(scheme + c.GetHTTPAddress(0) + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

// exchangeRequest sends one request on a Multiplex or direct stream.
func exchangeRequest(stream parakvv1.KeyValue_MultiplexClient, request *parakvv1.Request) error {
	sendErr := stream.Send(&parakvv1.RequestFrame{Requests: []*parakvv1.Request{request}})
	frame, err := stream.Recv()
	if err != nil {
		return errors.Join(err, sendErr)
	}
	if failure := frame.Responses[0].GetError(); failure != nil {
		return fmt.Errorf("reason=%v: %s", failure.Reason, failure.Message)
	}
	return nil
}

func (n testNode) makeCommitRequest(key []byte) *parakvv1.Request {
	return n.makeBatchRequest(0, makePut(key, "written"))
}

// connectionKind is one way to reach a node. If isWrite is set, use writes key.
type connectionKind struct {
	requiredRole certs.Role
	isWrite      bool
	use          func(t *testing.T, config *tls.Config, key []byte) error
}

// listConnectionKinds takes the client that creates transaction IDs.
func (c tlsCluster) listConnectionKinds(writer testNode) map[string]connectionKind {
	return map[string]connectionKind{
		"unary commit": {certs.RoleWriter, true, func(t *testing.T, config *tls.Config, key []byte) error {
			batch := makeBatch(makePut(key, "written"))
			batch.TransactionId = writer.createTransactionID(key)
			return getError(parakvv1.NewKeyValueClient(c.dialGRPC(t, config)).CommitBatch(t.Context(), batch))
		}},
		"Transact": {certs.RoleWriter, true, func(t *testing.T, config *tls.Config, key []byte) error {
			stream, err := parakvv1.NewKeyValueClient(c.dialGRPC(t, config)).Transact(t.Context())
			if err != nil {
				return err
			}
			// After a failed send, the receive returns the status of the stream.
			_ = stream.Send(&parakvv1.TransactionStep{
				TransactionId: writer.createTransactionID(key),
				StepNumber:    1, Operations: []*parakvv1.Operation{makePut(key, "written")}, Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}},
			})
			return getError(stream.Recv())
		}},
		"Multiplex": {certs.RoleWriter, true, func(t *testing.T, config *tls.Config, key []byte) error {
			stream, err := parakvv1.NewKeyValueClient(c.dialGRPC(t, config)).Multiplex(t.Context())
			if err != nil {
				return err
			}
			return exchangeRequest(stream, writer.makeCommitRequest(key))
		}},
		"direct stream": {certs.RoleWriter, true, func(t *testing.T, config *tls.Config, key []byte) error {
			return exchangeRequest(directClient{t: t, socket: dialProtocol(t, c.Endpoints[0], config, parakvv1.DirectStreamPreface)}, writer.makeCommitRequest(key))
		}},
		"Admin": {certs.RoleAdmin, false, func(t *testing.T, config *tls.Config, _ []byte) error {
			return getError(parakvv1.NewAdminClient(c.dialGRPC(t, config)).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{}))
		}},
		"Membership": {certs.RoleNode, false, func(t *testing.T, config *tls.Config, _ []byte) error {
			return getError(parakvv1.NewMembershipClient(c.dialGRPC(t, config)).Probe(t.Context(), &parakvv1.ProbeRequest{}))
		}},
		// The transport responds to any hello with its own, which is longer than an alert.
		"peer": {certs.RoleNode, false, func(t *testing.T, config *tls.Config, _ []byte) error {
			socket := dialProtocol(t, c.Endpoints[0], config, transport.Magic)
			return errors.Join(getError(socket.Write(make([]byte, 64))), getError(io.ReadFull(socket, make([]byte, len(certs.PlaintextRejection)+1))))
		}},
		"metrics": {certs.RoleMonitor, false, func(_ *testing.T, config *tls.Config, _ []byte) error { return c.getHTTP(config, "/metrics") }},
		"pprof":   {certs.RoleAdmin, false, func(_ *testing.T, config *tls.Config, _ []byte) error { return c.getHTTP(config, "/debug/pprof/") }},
	}
}

// listInvalidConfigs returns, by name, the clients that no role can admit.
func (c tlsCluster) listInvalidConfigs(t *testing.T) map[string]*tls.Config {
	expiredDirectory, oldVersion := t.TempDir(), c.issueConfig(certs.RoleNode)
	c.authority.ReplaceIdentity(expiredDirectory, certs.RoleNode, -time.Minute)
	oldVersion.MaxVersion = tls.VersionTLS12
	return map[string]*tls.Config{
		"plaintext":      nil,
		"no certificate": c.authority.NewClientConfig(""),
		"another CA":     c.authority.NewClientConfig(certstest.CreateAuthority(t).IssueIdentity(certs.RoleNode)),
		"expired":        c.authority.NewClientConfig(expiredDirectory),
		"no role":        c.issueConfig(certs.RoleNone),
		"TLS 1.2":        oldVersion,
	}
}

func TestTLSCluster(t *testing.T) {
	cluster := startTLSCluster(t)
	t.Run("each kind of connection needs a valid certificate with its role", cluster.testConnectionKinds)
	t.Run("each method needs its role", cluster.testMethodRoles)
	t.Run("the Go client reports a refusal at once", cluster.testClientRejections)
	t.Run("a reader reads, and neither writes nor locks", cluster.testReaderClient)
	t.Run("large values pass through the direct stream and the peers", cluster.testLargeValues)
	t.Run("an open connection ends when its certificate expires", cluster.testExpiry)
}

func (c tlsCluster) testConnectionKinds(t *testing.T) {
	configs, roles := c.listInvalidConfigs(t), map[string]certs.Role{}
	for _, role := range allRoles {
		configs[role.String()], roles[role.String()] = c.issueConfig(role), role
	}
	reader := testNode{KeyValueClient: parakvv1.NewKeyValueClient(c.dialGRPC(t, configs["reader"])), t: t}
	writer := testNode{KeyValueClient: parakvv1.NewKeyValueClient(c.dialGRPC(t, configs["writer"])), t: t}
	for kindName, kind := range c.listConnectionKinds(writer) {
		for configName, config := range configs {
			key, isPermitted := []byte(kindName+"/"+configName), roles[configName] >= kind.requiredRole
			if isPermitted {
				// A lease that moves can fail an attempt.
				waitUntil(t, func() error { return kind.use(t, config, key) })
			} else if kind.use(t, config, key) == nil {
				t.Errorf("kind=%q accepted client=%q", kindName, configName)
			}
			if isPermitted && kind.isWrite {
				reader.requireValue(key, "written")
			} else {
				reader.requireValue(key, "")
			}
		}
	}
}

// documentedRoles is the table of docs/guide/security.md, by service or by method.
var documentedRoles = map[certs.Role][]string{
	certs.RoleMonitor: {
		"Health", "ServerReflection", "Tracing", "Transactions.ListTransactions", "Monitoring.SampleNode", "Monitoring.ListGroups",
		"Cluster.GetSettings", "Bulk.GetRestore", "KeyValue.GetCluster", "KeyValue.Multiplex",
	},
	certs.RoleReader: {
		"Expiry.ListExpiryRules", "Expiry.CountRows", "ChangeFeed", "Monitoring.InspectTransaction", "Monitoring.ListLocks",
		"Bulk.ListRanges", "Bulk.HoldHistory", "KeyValue.Get", "KeyValue.Scan", "KeyValue.OpenSnapshot",
	},
	certs.RoleWriter: {"KeyValue.CreateTransactionId", "KeyValue.CommitBatch", "KeyValue.GetOutcome", "KeyValue.Transact"},
	certs.RoleNode:   {"Membership"},
}

func getExpectedRole(method protoreflect.MethodDescriptor) certs.Role {
	service := string(method.Parent().Name())
	for role, names := range documentedRoles {
		if slices.Contains(names, service) || slices.Contains(names, service+"."+string(method.Name())) {
			return role
		}
	}
	return certs.RoleAdmin
}

// testMethodRoles ends each call without a request, so a permitted one has no effect.
func (c tlsCluster) testMethodRoles(t *testing.T) {
	expectedRoles := map[string]certs.Role{"/parakv.v1.KeyValue/Unclassified": certs.RoleAdmin, "/parakv.v1.Unclassified/Get": certs.RoleAdmin}
	for _, packageName := range []protoreflect.FullName{"parakv.v1", "grpc.health.v1", "grpc.reflection.v1", "grpc.reflection.v1alpha"} {
		protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
			for serviceIndex := range file.Services().Len() {
				methods := file.Services().Get(serviceIndex).Methods()
				for index := range methods.Len() {
					method := methods.Get(index)
					expectedRoles[fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name())] = getExpectedRole(method)
				}
			}
			return true
		})
	}
	expectedRoles["parakv.v1.Membership/Probe"] = certs.RoleNode
	for _, role := range allRoles {
		connection := c.dialGRPC(t, c.issueConfig(role))
		for method, expected := range expectedRoles {
			stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
			requireNoError(t, err)
			if method == parakvv1.KeyValue_CommitBatch_FullMethodName {
				// Its refusal follows the request, and gRPC itself fails a unary call without one.
				requireNoError(t, stream.SendMsg(makeBatch()))
			}
			requireNoError(t, stream.CloseSend())
			err = stream.RecvMsg(&parakvv1.ResponseFrame{})
			expectedCode := codes.PermissionDenied
			if strings.HasPrefix(method, "/parakv.v1.KeyValue/") {
				expectedCode = codes.InvalidArgument
			}
			isDenied := getFailure(err).GetReason() == parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED && status.Code(err) == expectedCode
			if isDenied != (role < expected) {
				t.Errorf("method=%s with role=%v has error=%v, expected a refusal only below role=%v", method, role, err, expected)
			}
		}
	}
}

func (c tlsCluster) connectClient(t *testing.T, config client.Config) *client.DB {
	config.Endpoints, config.RequestTimeout = c.Endpoints, conditionTimeout
	db, err := client.Connect(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

// requirePermissionDenied also rejects an error that a timeout ended.
func requirePermissionDenied(t *testing.T, err error, expected string) {
	t.Helper()
	if !errors.Is(err, client.ErrPermissionDenied) || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "deadline") {
		t.Errorf("error=%v, expected ErrPermissionDenied with %q", err, expected)
	}
}

func (c tlsCluster) testClientRejections(t *testing.T) {
	connect := func(config client.Config) error {
		config.RequestTimeout = conditionTimeout
		return getError(client.Connect(t.Context(), config))
	}
	configs, otherHost := c.listInvalidConfigs(t), c.issueConfig(certs.RoleWriter)
	otherHost.ServerName, configs["another host"] = "other.example", otherHost
	for name, expected := range map[string]string{
		"plaintext": "requires TLS", "no certificate": "certificate required", "another CA": "unknown certificate authority",
		"expired": "expired certificate", "no role": "bad certificate", "another host": "other.example",
	} {
		requirePermissionDenied(t, connect(client.Config{Endpoints: c.Endpoints, TLS: configs[name]}), expected)
	}
	otherDirectory := certstest.CreateAuthority(t).IssueIdentity(certs.RoleWriter)
	requirePermissionDenied(t, connect(client.Config{Endpoints: c.Endpoints, TLSDirectory: otherDirectory}), "the node's certificate is not trusted")
	requirePermissionDenied(t, connect(client.Config{Endpoints: sharedCluster.Endpoints, TLSDirectory: otherDirectory}), "the node does not use TLS")
}

func (c tlsCluster) testReaderClient(t *testing.T) {
	ctx, key := t.Context(), []byte("reader-client")
	committed, err := c.connectClient(t, client.Config{TLSDirectory: c.authority.IssueIdentity(certs.RoleWriter)}).Put(ctx, key, []byte("original"))
	requireNoError(t, err)
	for _, disableDirectStream := range []bool{false, true} {
		db := c.connectClient(t, client.Config{TLSDirectory: c.authority.IssueIdentity(certs.RoleReader), DisableDirectStream: disableDirectStream})
		result, err := db.Put(ctx, key, []byte("changed"))
		if requirePermissionDenied(t, err, "a commit needs role=writer, but the certificate has role=reader"); result.AttemptCount != 1 {
			t.Errorf("attempt_count=%d, expected 1", result.AttemptCount)
		}
		requirePermissionDenied(t, getError(db.RunTransaction(ctx, func(txn *client.Transaction) error { return txn.Delete(ctx, key) })), "a transaction needs")
		requirePermissionDenied(t, getError(db.RunTransaction(ctx, func(txn *client.Transaction) error { return getError(txn.GetForUpdate(ctx, key)) })), "a transaction needs")
		requirePermissionDenied(t, getError(db.GetOutcome(ctx, committed.TransactionID)), "an outcome query needs")
		requireNoError(t, getError(db.OpenSnapshot(ctx, nil)))
		if row, err := db.Get(ctx, key); err != nil || string(row.Value) != "original" {
			t.Errorf("value=%q error=%v, expected the original value", row.Value, err)
		}
	}
}

func (c tlsCluster) testLargeValues(t *testing.T) {
	db := c.connectClient(t, client.Config{TLSDirectory: c.authority.IssueIdentity(certs.RoleWriter), SilenceTimeout: 10 * time.Second})
	var operations []client.Operation
	var keys, values [][]byte
	for index := range 8 {
		keys = append(keys, []byte{byte(32 * index), 'k'})
		values = append(values, bytes.Repeat([]byte{1, 2, byte(index)}, parakvv1.MaxValueBytes/3))
		operations = append(operations, client.Put(keys[index], values[index]))
	}
	requireNoError(t, getError(db.CommitBatch(t.Context(), operations...)))
	rows, err := db.GetMany(t.Context(), keys...)
	requireNoError(t, err)
	for index, value := range values {
		if !bytes.Equal(rows[index].Value, value) {
			t.Errorf("the value of key=%q differs", keys[index])
		}
	}
	// The node aborts a transaction whose small steps overtake the large ones that it decodes beside its loop.
	result, err := db.RunTransaction(t.Context(), func(txn *client.Transaction) (err error) {
		for index, key := range keys {
			err = errors.Join(err, txn.Put(t.Context(), key, values[index]), txn.Put(t.Context(), key, key))
		}
		return err
	})
	if err != nil || result.AttemptCount != 1 {
		t.Errorf("error=%v after attempt_count=%d, expected none after 1", err, result.AttemptCount)
	}
}

func (c tlsCluster) testExpiry(t *testing.T) {
	read := makeGetRequest([]byte("key"))
	var streams []parakvv1.KeyValue_MultiplexClient
	// On a stalled machine, the certificate may expire before its first use.
	waitUntil(t, func() error {
		directory := t.TempDir()
		c.authority.ReplaceIdentity(directory, certs.RoleReader, 2*time.Second)
		config := c.authority.NewClientConfig(directory)
		multiplexed, err := parakvv1.NewKeyValueClient(c.dialGRPC(t, config)).Multiplex(t.Context())
		if err != nil {
			return err
		}
		streams = append(streams[:0], multiplexed, directClient{t: t, socket: dialProtocol(t, c.Endpoints[0], config, parakvv1.DirectStreamPreface)})
		return errors.Join(exchangeRequest(streams[0], read), exchangeRequest(streams[1], read))
	})
	for _, stream := range streams {
		waitUntilStreamEnds(t, stream)
	}
}

func waitUntilStreamEnds(t *testing.T, stream parakvv1.KeyValue_MultiplexClient) {
	t.Helper()
	start := time.Now()
	waitUntil(t, func() error {
		// Half of conditionTimeout is before the deadline of a socket from dialProtocol.
		if time.Since(start) > conditionTimeout/2 {
			t.Fatal("the stream still responds to pings")
		}
		if stream.Send(&parakvv1.RequestFrame{}) == nil && getError(stream.Recv()) == nil {
			return errors.New("the stream is open")
		}
		return nil
	})
}

func TestPlaintextHTTPRejectsForeignHostNames(t *testing.T) {
	for host, expected := range map[string]int{"localhost:8080": http.StatusOK, "[::1]:8080": http.StatusOK, "other.example": http.StatusForbidden} {
		request, err := http.NewRequest(http.MethodGet, "http://"+sharedCluster.GetHTTPAddress(0)+"/metrics", nil)
		requireNoError(t, err)
		request.Host = host
		response, err := new(http.Transport).RoundTrip(request)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("host=%q has status=%d, expected %d", host, response.StatusCode, expected)
		}
	}
}

func TestNodeRejectsUnsafeTLSSettings(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	nodeDirectory := authority.IssueIdentity(certs.RoleNode)
	for expected, config := range map[string]server.Config{
		"--http-tls needs --tls-directory":      {HTTPTLS: true},
		"pass --tls-directory and --http-tls":   {TLSDirectory: nodeDirectory, HTTPListenAddress: "0.0.0.0:0"},
		"has role=admin, expected role=node":    {TLSDirectory: authority.IssueIdentity(certs.RoleAdmin)},
		"is valid for 127.0.0.1, not 127.0.0.9": {TLSDirectory: nodeDirectory, AdvertiseAddress: "127.0.0.9:7400"},
	} {
		config.DataDirectory, config.Zone, config.ListenAddress = t.TempDir(), "a", "127.0.0.1:0"
		if _, err := server.Listen(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected %q", err, expected)
		}
	}
}

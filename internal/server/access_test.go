package server_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const testGrants = `
writes: {write: [own/]}
reads: {read: [own/]}
part: {write: [own/other]}
all: {write: [""]}
`

// grantLevel is what a name of testGrants may do with the key own/key and the prefix own/.
type grantLevel int

const (
	grantsNothing grantLevel = iota
	grantsReads
	grantsWrites
)

var grantLevelsByName = map[string]grantLevel{"unlisted": grantsNothing, "part": grantsNothing, "reads": grantsReads, "writes": grantsWrites, "all": grantsWrites}

func writeGrants(t *testing.T, directory, content string) {
	requireNoError(t, os.WriteFile(filepath.Join(directory, access.GrantsFile), []byte(content), 0o600))
}

func startClusterWithGrants(t *testing.T) tlsCluster {
	c := tlsCluster{authority: certstest.CreateAuthority(t)}
	c.nodeDirectory = c.authority.IssueIdentity(certs.RoleNode)
	writeGrants(t, c.nodeDirectory, testGrants)
	c.Cluster = servertest.StartCluster(t, servertest.Options{TLSDirectory: c.nodeDirectory, Configure: func(_ int, config *server.Config) { config.HTTPTLS = true }})
	admin := c.dialGRPC(t, c.issueConfig(certs.RoleAdmin))
	settings := &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: proto.Uint64(uint64(time.Hour.Microseconds()))}
	waitUntil(t, func() error {
		return getError(parakvv1.NewClusterClient(admin).SetSettings(t.Context(), &parakvv1.SetSettingsRequest{Settings: settings}))
	})
	return c
}

func (c tlsCluster) issueNamedIdentity(t *testing.T, role certs.Role, name string) string {
	directory := t.TempDir()
	requireNoError(t, getError(c.authority.IssueCertificate(directory, certs.Request{Role: role, Name: name, ExpiresAt: time.Now().Add(time.Hour)})))
	return directory
}

func (c tlsCluster) issueNamedConfig(t *testing.T, role certs.Role, name string) *tls.Config {
	return c.authority.NewClientConfig(c.issueNamedIdentity(t, role, name))
}

func TestAccessControl(t *testing.T) {
	cluster := startClusterWithGrants(t)
	t.Run("each call needs its role and its grant on each interface", cluster.testEachRoleAndGrant)
	t.Run("a denied step aborts its transaction", cluster.testDeniedStep)
	t.Run("monitoring hides keys and transaction IDs", cluster.testRedactedMonitoring)
	t.Run("the audit log has actions and denials", cluster.testAuditLog)
	t.Run("an action that cannot be logged does not run", cluster.testFailingAuditLog)
	t.Run("a revocation ends the connections of one certificate", cluster.testRevocation)
	t.Run("new grants apply to open streams", cluster.testChangedGrants)
}

// keyedRequest uses own/key or the prefix own/.
type keyedRequest struct {
	role  certs.Role
	level grantLevel
	build func(transactionID []byte) *parakvv1.Request
}

func listKeyedRequests() map[string]keyedRequest {
	key, span := []byte("own/key"), &parakvv1.Span{Start: []byte("own/"), End: []byte("own0")}
	makeStep := func(level grantLevel, step *parakvv1.TransactionStep) keyedRequest {
		return keyedRequest{certs.RoleWriter, level, func(transactionID []byte) *parakvv1.Request {
			first := proto.CloneOf(step)
			first.TransactionId, first.Begin, first.StepNumber = transactionID, &parakvv1.BeginTransaction{}, 1
			return &parakvv1.Request{Body: &parakvv1.Request_Step{Step: first}}
		}}
	}
	requests := map[string]keyedRequest{
		"get": {certs.RoleReader, grantsReads, func([]byte) *parakvv1.Request { return makeGetRequest(key) }},
		"scan": {certs.RoleReader, grantsReads, func([]byte) *parakvv1.Request {
			return &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: &parakvv1.ScanRequest{Span: span}}}
		}},
		"snapshot": {certs.RoleReader, grantsNothing, func([]byte) *parakvv1.Request {
			return &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: &parakvv1.OpenSnapshotRequest{Spans: []*parakvv1.Span{span}}}}
		}},
		"outcome": {certs.RoleWriter, grantsNothing, func(transactionID []byte) *parakvv1.Request {
			return &parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: transactionID}}}
		}},
		"step with a put": makeStep(grantsWrites, makeCommitStep(makePut(key, "1"))),
	}
	for level, forUpdate := range map[grantLevel]bool{grantsReads: false, grantsWrites: true} {
		get, scan := &parakvv1.GetRequest{Keys: [][]byte{key}, ForUpdate: forUpdate}, &parakvv1.ScanRequest{Span: span, ForUpdate: forUpdate}
		requests[fmt.Sprint("step with a get, for_update=", forUpdate)] = makeStep(level, &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Get{Get: get}})
		requests[fmt.Sprint("step with a scan, for_update=", forUpdate)] = makeStep(level, &parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: scan}})
	}
	for number, name := range parakvv1.OperationType_name {
		level := grantsWrites
		if strings.Contains(name, "CHECK") {
			level = grantsReads
		}
		requests["batch with "+name] = keyedRequest{certs.RoleWriter, level, func(transactionID []byte) *parakvv1.Request {
			batch := makeBatch(&parakvv1.Operation{Type: parakvv1.OperationType(number), Key: key})
			batch.TransactionId = transactionID
			return &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
		}}
	}
	return requests
}

// callMethod sends request through the gRPC method for its kind.
func callMethod(ctx context.Context, node parakvv1.KeyValueClient, request *parakvv1.Request) error {
	switch body := request.Body.(type) {
	case *parakvv1.Request_Get:
		return getError(node.Get(ctx, body.Get))
	case *parakvv1.Request_Scan:
		return getError(node.Scan(ctx, body.Scan))
	case *parakvv1.Request_OpenSnapshot:
		return getError(node.OpenSnapshot(ctx, body.OpenSnapshot))
	case *parakvv1.Request_GetOutcome:
		return getError(node.GetOutcome(ctx, body.GetOutcome))
	case *parakvv1.Request_CommitBatch:
		return getError(node.CommitBatch(ctx, body.CommitBatch))
	}
	stream, err := node.Transact(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(request.GetStep()) // After a failed send, the receive returns the status of the stream.
	return getError(stream.Recv())
}

func isDenial(err error) bool {
	const reason = parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED
	return err != nil && (getFailure(err).GetReason() == reason || strings.HasPrefix(err.Error(), "reason="+reason.String()))
}

func (c tlsCluster) testEachRoleAndGrant(t *testing.T) {
	admin := testNode{KeyValueClient: parakvv1.NewKeyValueClient(c.dialGRPC(t, c.issueConfig(certs.RoleAdmin))), t: t}
	position, span := admin.commitPuts(makePut([]byte("own/key"), "1")), &parakvv1.Span{Start: []byte("own/"), End: []byte("own0")}
	for _, role := range []certs.Role{certs.RoleMonitor, certs.RoleReader, certs.RoleWriter, certs.RoleAdmin} {
		for name, level := range grantLevelsByName {
			config := c.issueNamedConfig(t, role, name)
			connection := c.dialGRPC(t, config)
			node := parakvv1.NewKeyValueClient(connection)
			// Each call ends its stream, which rolls back an open transaction.
			check := func(description string, isPermitted bool, call func(context.Context) error) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if err := call(ctx); isDenial(err) == (isPermitted || role == certs.RoleAdmin) {
					t.Errorf("%s with role=%v name=%s has error=%v", description, role, name, err)
				}
			}
			for description, keyed := range listKeyedRequests() {
				isPermitted := role >= keyed.role && level >= keyed.level
				build := func() *parakvv1.Request { return keyed.build(admin.createTransactionID([]byte("own/key"))) }
				check(description+" through its method", isPermitted, func(ctx context.Context) error { return callMethod(ctx, node, build()) })
				check(description+" on Multiplex", isPermitted, func(ctx context.Context) error {
					stream, err := node.Multiplex(ctx)
					requireNoError(t, err)
					return exchangeRequest(stream, build())
				})
				check(description+" on the direct stream", isPermitted, func(context.Context) error {
					socket := dialProtocol(t, c.Endpoints[0], config, parakvv1.DirectStreamPreface)
					defer socket.Close()
					return exchangeRequest(directClient{t: t, socket: socket}, build())
				})
			}
			readFeed := func(spans ...*parakvv1.Span) func(context.Context) error {
				return func(ctx context.Context) error {
					stream, err := parakvv1.NewChangeFeedClient(connection).ReadChanges(ctx, &parakvv1.ReadChangesRequest{Spans: spans, AfterTimestamp: position})
					requireNoError(t, err)
					return getError(stream.Recv())
				}
			}
			mayRead, mayReadAll := role >= certs.RoleReader && level >= grantsReads, role >= certs.RoleReader && name == "all"
			check("the feed", mayRead, readFeed(span))
			check("the feed of two spans", mayReadAll, readFeed(span, &parakvv1.Span{Start: []byte("secret")}))
			check("the feed of all keys", mayReadAll, readFeed())
			check("a scan of all keys", mayReadAll, func(ctx context.Context) error { return getError(node.Scan(ctx, &parakvv1.ScanRequest{})) })
			check("a count", mayRead, func(ctx context.Context) error {
				stream, err := parakvv1.NewExpiryClient(connection).CountRows(ctx, &parakvv1.RowSelection{Prefix: []byte("own/")})
				requireNoError(t, err)
				return getError(stream.Recv())
			})
		}
	}
}

func (c tlsCluster) testDeniedStep(t *testing.T) {
	ctx, ownKey, otherKey := t.Context(), []byte("own/aborted"), []byte("secret/aborted")
	for _, disableDirectStream := range []bool{false, true} {
		db := c.connectClient(t, client.Config{TLSDirectory: c.issueNamedIdentity(t, certs.RoleWriter, "writes"), DisableDirectStream: disableDirectStream})
		err := getError(db.RunTransaction(ctx, func(txn *client.Transaction) error {
			if err := errors.Join(txn.Put(ctx, ownKey, []byte("1")), getError(txn.Get(ctx, []byte("own/key")))); err != nil {
				return err
			}
			_ = txn.Put(ctx, otherKey, []byte("1")) // The commit must fail even so.
			return nil
		}))
		requirePermissionDenied(t, err, `a transaction needs a write grant for key="secret/aborted", but name="writes" has none`)
		requirePermissionDenied(t, getError(db.CommitBatch(ctx, client.Put(ownKey, nil), client.Put(otherKey, nil))), "a commit needs a write grant")
	}
	admin := testNode{KeyValueClient: parakvv1.NewKeyValueClient(c.dialGRPC(t, c.issueConfig(certs.RoleAdmin))), t: t}
	admin.requireValue(ownKey, "")
	admin.requireValue(otherKey, "")
}

func (c tlsCluster) testRedactedMonitoring(t *testing.T) {
	ctx, secret := t.Context(), []byte("secret/")
	admin := c.dialGRPC(t, c.issueConfig(certs.RoleAdmin))
	rule := &parakvv1.ExpiryRule{Prefix: secret, AgeMicroseconds: uint64(time.Hour.Microseconds())}
	waitUntil(t, func() error {
		return errors.Join(getError(parakvv1.NewExpiryClient(admin).SetExpiryRule(ctx, &parakvv1.SetExpiryRuleRequest{Rule: rule})),
			getError(parakvv1.NewPlacementClient(admin).SplitRanges(ctx, &parakvv1.SplitRangesRequest{Keys: [][]byte{[]byte("secret/boundary")}})))
	})
	holder := testNode{KeyValueClient: parakvv1.NewKeyValueClient(admin), t: t}.openTransact(ctx)
	step := makeGetStep([]byte("secret/locked"))
	step.GetGet().ForUpdate, step.Begin = true, makeLongBegin()
	requireNoError(t, holder.Send(step))
	requireNoError(t, getError(holder.Recv()))

	// collect returns the encoded responses of all nodes to each call that the role permits.
	collect := func(config *tls.Config) map[string][]byte {
		responses := map[string][]byte{}
		for _, endpoint := range c.Endpoints {
			connection := dialGRPCAt(t, endpoint, config)
			add := func(name string) func(proto.Message, error) {
				return func(response proto.Message, err error) {
					if !isDenial(err) {
						requireNoError(t, err)
						responses[name], err = proto.MarshalOptions{}.MarshalAppend(responses[name], response)
						requireNoError(t, err)
					}
				}
			}
			add("sample")(parakvv1.NewMonitoringClient(connection).SampleNode(ctx, &parakvv1.SampleNodeRequest{}))
			add("transactions")(parakvv1.NewTransactionsClient(connection).ListTransactions(ctx, &parakvv1.ListTransactionsRequest{Limit: 10}))
			add("locks")(parakvv1.NewMonitoringClient(connection).ListLocks(ctx, &parakvv1.ListLocksRequest{}))
			add("ranges")(parakvv1.NewBulkClient(connection).ListRanges(ctx, &parakvv1.ListRangesRequest{}))
			add("rules")(parakvv1.NewExpiryClient(connection).ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{}))
		}
		return responses
	}
	unrestricted := c.issueNamedConfig(t, certs.RoleReader, "all")
	waitUntil(t, func() error {
		for name, response := range collect(unrestricted) {
			if !bytes.Contains(response, secret) {
				return fmt.Errorf("call=%s shows no key to a reader of all keys", name)
			}
		}
		return nil
	})
	for role, expectedCallCount := range map[certs.Role]int{certs.RoleMonitor: 2, certs.RoleReader: 5} {
		name := map[certs.Role]string{certs.RoleMonitor: "all", certs.RoleReader: "reads"}[role]
		responses := collect(c.issueNamedConfig(t, role, name))
		if len(responses) != expectedCallCount {
			t.Errorf("role=%v has call_count=%d, expected %d", role, len(responses), expectedCallCount)
		}
		for call, response := range responses {
			if bytes.Contains(response, secret) {
				t.Errorf("call=%s shows a key to role=%v: %q", call, role, response)
			}
		}
	}
}

func (c tlsCluster) getAuditLogPath() string {
	return filepath.Join(c.GetConfig(0).DataDirectory, "audit.log")
}

// waitForAuditLine returns the first line of node 0 that matches.
func (c tlsCluster) waitForAuditLine(t *testing.T, isMatch func(auditlog.Line) bool) (line auditlog.Line) {
	t.Helper()
	waitUntil(t, func() error {
		content, err := os.ReadFile(c.getAuditLogPath())
		for decoder := json.NewDecoder(bytes.NewReader(content)); err == nil; {
			line = auditlog.Line{}
			err = decoder.Decode(&line)
			if err == nil && isMatch(line) {
				return nil
			}
		}
		return fmt.Errorf("no line of the audit log matches: %w", err)
	})
	return line
}

func (c tlsCluster) testAuditLog(t *testing.T) {
	request := &parakvv1.RemoveExpiryRuleRequest{}
	operator := parakvv1.NewExpiryClient(c.dialGRPC(t, c.issueNamedConfig(t, certs.RoleAdmin, "operator")))
	if getError(operator.RemoveExpiryRule(t.Context(), request)) == nil {
		t.Fatal("the node accepted an empty prefix")
	}
	action := c.waitForAuditLine(t, func(line auditlog.Line) bool { return line.Event == "action" && line.Name == "operator" })
	result := c.waitForAuditLine(t, func(line auditlog.Line) bool {
		return line.Event == "result" && line.ActionNumber == action.ActionNumber
	})
	if action.Action != parakvv1.Expiry_RemoveExpiryRule_FullMethodName || action.Role != "admin" || action.Serial == "" || action.Address == "" || result.Error == "" {
		t.Errorf("action=%+v result=%+v, expected the operator's failed call", action, result)
	}
	deletion, err := operator.DeleteSpan(t.Context(), &parakvv1.RowSelection{Prefix: []byte("none"), BeforeTimestamp: 1})
	for err == nil {
		_, err = deletion.Recv()
	}
	c.waitForAuditLine(t, func(line auditlog.Line) bool {
		return line.Action == parakvv1.Expiry_DeleteSpan_FullMethodName && string(line.Request) == `{"prefix":"bm9uZQ==","before_timestamp":"1"}`
	})

	// The wait for the result above has flushed the denials of the earlier tests.
	intruder := c.issueNamedConfig(t, certs.RoleReader, "intruder")
	connection, stranger := c.dialGRPC(t, intruder), c.listInvalidConfigs(t)["another CA"]
	for expectedText, call := range map[string]func() error{
		"RemoveExpiryRule needs role=admin": func() error {
			return getError(parakvv1.NewExpiryClient(connection).RemoveExpiryRule(t.Context(), request))
		},
		`name="intruder" has none`: func() error {
			return callMethod(t.Context(), parakvv1.NewKeyValueClient(connection), makeGetRequest([]byte("secret")))
		},
		`path="/debug/pprof/" needs role=admin`: func() error { return c.getHTTP(intruder, "/debug/pprof/") },
		"unknown authority": func() error {
			return getError(io.ReadAll(dialProtocol(t, c.Endpoints[0], stranger, parakvv1.DirectStreamPreface)))
		},
	} {
		if call() == nil {
			t.Fatalf("the call for %q succeeded", expectedText)
		}
		c.waitForAuditLine(t, func(line auditlog.Line) bool {
			return line.Event == "denial" && line.Count == 1 && strings.Contains(line.Error, expectedText)
		})
	}
}

func (c tlsCluster) testFailingAuditLog(t *testing.T) {
	admin := parakvv1.NewExpiryClient(c.dialGRPC(t, c.issueConfig(certs.RoleAdmin)))
	request := &parakvv1.SetExpiryRuleRequest{Rule: &parakvv1.ExpiryRule{Prefix: []byte("unlogged/"), AgeMicroseconds: uint64(time.Hour.Microseconds())}}
	// A flush between the two steps creates the file again.
	waitUntil(t, func() error { return errors.Join(os.Remove(c.getAuditLogPath()), os.Mkdir(c.getAuditLogPath(), 0o700)) })
	if err := getError(admin.SetExpiryRule(t.Context(), request)); err == nil || !strings.Contains(err.Error(), "write the audit log") {
		t.Errorf("error=%v, expected a refusal that names the audit log", err)
	}
	waitUntil(t, func() error {
		rules, err := admin.ListExpiryRules(t.Context(), &parakvv1.ListExpiryRulesRequest{})
		if slices.ContainsFunc(rules.GetRules(), func(rule *parakvv1.ExpiryRule) bool { return proto.Equal(rule, request.Rule) }) {
			t.Error("the refused action has run")
		}
		return err
	})
	requireNoError(t, os.Remove(c.getAuditLogPath()))
	c.waitForAuditLine(t, func(line auditlog.Line) bool {
		return line.Event == "result" && strings.Contains(line.Error, "write the audit log")
	})
	waitUntil(t, func() error { return getError(admin.SetExpiryRule(t.Context(), request)) })
}

func (c tlsCluster) testRevocation(t *testing.T) {
	revokedDirectory := c.issueNamedIdentity(t, certs.RoleWriter, "writes")
	revoked, other := c.authority.NewClientConfig(revokedDirectory), c.issueNamedConfig(t, certs.RoleWriter, "writes")
	direct := directClient{t: t, socket: dialProtocol(t, c.Endpoints[0], revoked, parakvv1.DirectStreamPreface)}
	direct.requirePingResponse()
	multiplex := testNode{KeyValueClient: parakvv1.NewKeyValueClient(c.dialGRPC(t, revoked)), t: t}.openMultiplex(t.Context())
	kept := directClient{t: t, socket: dialProtocol(t, c.Endpoints[0], other, parakvv1.DirectStreamPreface)}
	kept.requirePingResponse()
	feed := c.openFeed(t, revoked)

	serial, err := c.authority.ReadSerial(filepath.Join(revokedDirectory, certs.CertificateFile))
	requireNoError(t, err)
	requireNoError(t, getError(c.authority.RevokeCertificate(serial)))
	requireNoError(t, os.Link(filepath.Join(c.authority.Directory, certs.RevocationFile), filepath.Join(c.nodeDirectory, certs.RevocationFile)))

	for err == nil {
		_, err = feed.Recv()
	}
	waitUntilStreamEnds(t, direct)
	waitUntilStreamEnds(t, multiplex)
	kept.requirePingResponse()
	if c.getHTTP(revoked, "/metrics") == nil {
		t.Error("the revoked certificate read the metrics")
	}
	requirePermissionDenied(t, getError(client.Connect(t.Context(), client.Config{Endpoints: c.Endpoints[:1], TLS: revoked})), "refused the client's certificate")
	c.waitForAuditLine(t, func(line auditlog.Line) bool {
		return line.Serial == certs.FormatSerial(serial) && strings.Contains(line.Error, "is revoked")
	})
}

// openFeed returns a feed of own/ after its first response.
func (c tlsCluster) openFeed(t *testing.T, config *tls.Config) parakvv1.ChangeFeed_ReadChangesClient {
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout/4) // It ends before the keepalive of the node would.
	t.Cleanup(func() {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.Error("the feed ended only at its timeout")
		}
		cancel()
	})
	connection := c.dialGRPC(t, config)
	position := testNode{KeyValueClient: parakvv1.NewKeyValueClient(connection), t: t}.commitPuts(makePut([]byte("own/key"), "1"))
	feed, err := parakvv1.NewChangeFeedClient(connection).ReadChanges(ctx, &parakvv1.ReadChangesRequest{
		Spans: []*parakvv1.Span{{Start: []byte("own/"), End: []byte("own0")}}, AfterTimestamp: position,
	})
	requireNoError(t, err)
	requireNoError(t, getError(feed.Recv()))
	return feed
}

func (c tlsCluster) testChangedGrants(t *testing.T) {
	config := c.issueNamedConfig(t, certs.RoleWriter, "writes")
	feed, direct := c.openFeed(t, config), directClient{t: t, socket: dialProtocol(t, c.Endpoints[0], config, parakvv1.DirectStreamPreface)}
	direct.requirePingResponse()
	writeGrants(t, c.nodeDirectory, "{}")
	var err error
	for err == nil {
		_, err = feed.Recv()
	}
	if readErr := exchangeRequest(direct, makeGetRequest([]byte("own/key"))); !isDenial(err) || !isDenial(readErr) {
		t.Errorf("feed_error=%v read_error=%v, expected denials", err, readErr)
	}
}

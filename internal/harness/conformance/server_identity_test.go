package conformance

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// serverSerial has its highest bit set, so that its encoding has a leading zero.
const serverSerial = 0x8001

// serverIdentity describes the certificate of a server, and the client's list.
type serverIdentity struct {
	role, address string
	// lifetime is an hour if it is zero.
	lifetime time.Duration
	// isCAIntermediate makes the client trust a CA whose own issuer it does not have.
	isCAIntermediate bool
	// otherNodeCount certificates with other serial numbers take turns with the server's, as behind a load balancer.
	otherNodeCount int64
	// turns, if set, has the certificate index of each handshake, and its last entry repeats. The server's is 0.
	turns []int64
	// makeList returns the content of the client's ca.crl.
	makeList func(issuer *x509.Certificate) []byte
}

func TestClientsAcceptOnlyUnrevokedNodes(t *testing.T) {
	const node, address = "parakv-node", "127.0.0.1"
	revoke := func(serial int64, change func(*revocationList)) func(*x509.Certificate) []byte {
		return func(issuer *x509.Certificate) []byte { return encodeRevocationList(t, issuer, serial, change) }
	}
	keepList := func(*revocationList) {}
	renameIssuer := func(rename func(string) string) func(*revocationList) {
		return func(list *revocationList) {
			name := &list.Issuer[0][0]
			name.Value = asn1.RawValue{Tag: asn1.TagUTF8String, Bytes: []byte(rename(name.Value.(string)))}
		}
	}
	markAsDelta := func(list *revocationList) {
		list.Extensions = []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 27}, Critical: true, Value: []byte{2, 1, 1}}}
	}
	truncateList := func(issuer *x509.Certificate) []byte {
		list := encodeRevocationList(t, issuer, 1, keepList)
		return append(list, list[:len(list)/2]...)
	}
	cases := map[string]conformanceCase{}
	for name, identity := range map[string]serverIdentity{
		"node":           {role: node, address: address},
		"intermediateCA": {role: node, address: address, isCAIntermediate: true},
		"manyNodes":      {role: node, address: address, otherNodeCount: 7},
		"anotherSerial":  {role: node, address: address, makeList: revoke(1, keepList)},
		"anotherIssuer":  {role: node, address: address, makeList: revoke(serverSerial, renameIssuer(func(string) string { return "other" }))},
	} {
		cases["accepts/"+name] = func(e environment) {
			config, _ := e.startServer(identity, callTimeout)
			e.writeLargeRows(e.subject.startDriver(e, config))
		}
	}
	for name, identity := range map[string]serverIdentity{
		"writer":          {role: "parakv-writer", address: address},
		"anotherHost":     {role: node, address: "127.0.0.2"},
		"revoked":         {role: node, address: address, makeList: revoke(serverSerial, keepList)},
		"version1":        {role: node, address: address, makeList: revoke(serverSerial, func(list *revocationList) { list.Version = 0 })},
		"reencodedIssuer": {role: node, address: address, makeList: revoke(serverSerial, renameIssuer(strings.ToUpper))},
		"deltaList":       {role: node, address: address, makeList: revoke(1, markAsDelta)},
		"truncatedList":   {role: node, address: address, makeList: truncateList},
	} {
		cases["refuses/"+name] = func(e environment) { checkRefusedServer(e, identity) }
	}
	cases["revokedWhileConnected"] = func(e environment) {
		// A TypeScript client has no directory to read again.
		e.requireLanguage("go", "python")
		var list []byte
		config, _ := e.startServer(serverIdentity{role: node, address: address, makeList: func(issuer *x509.Certificate) []byte {
			list = encodeRevocationList(e, issuer, serverSerial, keepList)
			return encodeRevocationList(e, issuer, 1, keepList)
		}}, outageTimeout)
		run := e.subject.startDriver(e, config)
		e.waitForSuccess(run, makeGet(e.prefix))
		checkNoError(e, os.WriteFile(filepath.Join(config.TLSDirectory, certs.RevocationFile), list, 0o600))
		e.waitForFailure(run, makeGet(e.prefix))
	}
	cases["revokedAfterOtherNodes"] = func(e environment) {
		// Only the Python client verifies a server on another connection than it uses.
		e.requireLanguage("python")
		checkRefusedServer(e, serverIdentity{role: node, address: address, makeList: revoke(serverSerial, keepList), otherNodeCount: 1, turns: []int64{1, 1, 0}})
	}
	cases["recordsBypassTheInterpreter"] = func(e environment) {
		e.requireLanguage("python")
		rows := e.writeLargeRows(e.connectDirectly())
		config, _ := e.startServer(serverIdentity{role: node, address: address}, callTimeout)
		scan := request{Call: "scan_with_profile", Start: e.prefix, End: e.prefix + "z"}
		e.checkEqual("the scan", e.runRequest(e.subject.startDriver(e, config), scan).Rows, rows)
	}
	connectByName := func(e environment) driver {
		config, _ := e.startServer(serverIdentity{role: node, address: "localhost"}, callTimeout)
		config.Endpoints[0] = strings.Replace(config.Endpoints[0], address, "localhost", 1)
		return e.subject.startDriver(e, config)
	}
	cases["accepts/hostName"] = func(e environment) { e.runRequest(connectByName(e), makeGet(e.prefix)) }
	for name, host := range map[string]string{"compressedIPv6": "::1", "uncompressedIPv6": "0:0:0:0:0:0:0:1"} {
		cases["accepts/"+name] = func(e environment) {
			listener, err := net.Listen("tcp", "[::1]:0")
			if err != nil {
				e.Skipf("the case needs the loopback address ::1: %v", err)
			}
			listener.Close()
			config, _ := e.startServer(serverIdentity{role: node, address: "::1"}, callTimeout)
			config.Endpoints[0] = strings.Replace(config.Endpoints[0], "::1", host, 1)
			e.runRequest(e.subject.startDriver(e, config), makeGet(e.prefix))
		}
	}
	for name, call := range map[string]string{"silentAddressesOfAHostName": "pass_silent_addresses", "failedAddressOfAHostName": "leave_failed_address"} {
		cases[name] = func(e environment) {
			e.requireLanguage("python")
			if runtime.GOOS != "linux" {
				e.Skip("the case needs the loopback addresses 127.0.0.2 and 127.0.0.3")
			}
			e.runRequest(connectByName(e), request{Call: call})
		}
	}
	cases["expiresWhileConnected"] = func(e environment) {
		config, _ := e.startServer(serverIdentity{role: node, address: address, lifetime: 4 * time.Second}, 2*time.Second)
		// On a busy machine, the certificate may expire first.
		config.MayFailToConnect = true
		e.waitForFailure(e.subject.startDriver(e, config), makeGet(e.prefix))
	}
	runCases(t, cases)
}

func (e environment) waitForFailure(run driver, sent request) {
	e.Helper()
	for deadline := time.Now().Add(reconnectTimeout); run(sent).Error.Kind == ""; time.Sleep(10 * time.Millisecond) {
		e.checkEqual("whether the server still answers after the timeout", time.Now().After(deadline), false)
	}
}

// checkRefusedServer repeats its commit until the client has refused its files or a handshake, so that a mere timeout does not pass.
func checkRefusedServer(e environment, identity serverIdentity) {
	config, proxy := e.startServer(identity, time.Second)
	config.MayFailToConnect = true
	for isRefused := false; !isRefused; {
		kind := e.subject.startDriver(e, config)(makeBatch(makePut(e.prefix, "secret"))).Error.Kind
		e.checkEqual("whether the server has received data", proxy.hasForwarded.Load(), false)
		isRefused = kind != "unavailable" || proxy.hasEndedConnection.Load()
	}
}

// revocationList is the signed part of a list.
type revocationList struct {
	Version    int `asn1:"optional,default:0"`
	Signature  pkix.AlgorithmIdentifier
	Issuer     pkix.RDNSequence
	ThisUpdate time.Time
	Entries    []pkix.RevokedCertificate
	Extensions []pkix.Extension `asn1:"tag:0,optional,explicit"`
}

// encodeRevocationList returns a list with an invalid signature, which clients do not check.
func encodeRevocationList(t testing.TB, issuer *x509.Certificate, serial int64, change func(*revocationList)) []byte {
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 10045, 4, 3, 2}}
	now := time.Now().UTC()
	list := revocationList{1, algorithm, issuer.Subject.ToRDNSequence(), now, []pkix.RevokedCertificate{{SerialNumber: big.NewInt(serial), RevocationTime: now}}, nil}
	change(&list)
	encoded, err := asn1.Marshal([]any{list, algorithm, asn1.BitString{Bytes: []byte{0}, BitLength: 8}})
	checkNoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded})
}

// startServer starts a proxy of the cluster that has identity, and returns the configuration of its client.
func (e environment) startServer(identity serverIdentity, timeout time.Duration) (driverConfig, *tcpProxy) {
	authorityDirectory, clientDirectory, expiresAt := e.TempDir(), e.TempDir(), time.Now().Add(time.Hour)
	authority, err := certs.CreateAuthority(authorityDirectory, expiresAt)
	checkNoError(e, err)
	_, err = authority.IssueCertificate(clientDirectory, certs.Request{Role: certs.RoleWriter, ExpiresAt: expiresAt})
	checkNoError(e, err)
	if identity.makeList != nil {
		checkNoError(e, os.WriteFile(filepath.Join(clientDirectory, certs.RevocationFile), identity.makeList(authority.Certificate), 0o600))
	}
	// The command `cert issue` gives host names only to nodes. The server reuses the CA's key.
	pair, err := tls.LoadX509KeyPair(filepath.Join(authorityDirectory, certs.CAFile), filepath.Join(authorityDirectory, certs.CAKeyFile))
	checkNoError(e, err)
	key := pair.PrivateKey.(crypto.Signer)
	if identity.isCAIntermediate {
		intermediate, err := x509.CreateCertificate(rand.Reader, authority.Certificate, &x509.Certificate{Subject: pkix.Name{CommonName: "root"}}, key.Public(), key)
		checkNoError(e, err)
		checkNoError(e, os.WriteFile(filepath.Join(clientDirectory, certs.CAFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: intermediate}), 0o600))
	}
	var handshakeCount atomic.Int64
	notAfter := time.Now().Add(cmp.Or(identity.lifetime, time.Hour))
	var names []string
	var addresses []net.IP
	if address := net.ParseIP(identity.address); address != nil {
		addresses = append(addresses, address)
	} else {
		names = append(names, identity.address)
	}
	var certificates []*tls.Certificate
	for index := range identity.otherNodeCount + 1 {
		certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
			DNSNames:     names,
			SerialNumber: big.NewInt(serverSerial + index), Subject: pkix.Name{CommonName: "server", OrganizationalUnit: []string{identity.role}},
			NotBefore: authority.Certificate.NotBefore, NotAfter: notAfter, IPAddresses: addresses,
		}, authority.Certificate, key.Public(), key)
		checkNoError(e, err)
		certificates = append(certificates, &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key})
	}
	proxy := &tcpProxy{TLS: &tls.Config{NextProtos: []string{"h2"}, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		// A load balancer may route by this name.
		if len(names) > 0 && hello.ServerName != identity.address {
			return nil, fmt.Errorf("server_name=%q, expected %q", hello.ServerName, identity.address)
		}
		// Node.js 26 refuses to send that.
		if e.subject.name == "typescript" && net.ParseIP(hello.ServerName) != nil {
			return nil, fmt.Errorf("server_name=%q is an IP address", hello.ServerName)
		}
		handshakeIndex := handshakeCount.Add(1) - 1
		if len(identity.turns) > 0 {
			handshakeIndex = identity.turns[min(handshakeIndex, int64(len(identity.turns)-1))]
		}
		return certificates[handshakeIndex%int64(len(certificates))], nil
	}}}
	if identity.address == "::1" {
		proxy.ListenAddress = "[::1]:0"
	}
	address := proxy.start(e, makeConfig(e.cluster).Endpoints[0])
	return driverConfig{Endpoints: []string{address}, TLSDirectory: clientDirectory, TimeoutMilliseconds: timeout.Milliseconds()}, proxy
}

package tcpdial

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"
)

// refreshTimeout is how long after the start of a lookup dials prefer to wait for it, rather than use the last good answer.
const refreshTimeout = 50 * time.Millisecond

type nameKey struct {
	resolver *net.Resolver
	host     string
}

// names maps each nameKey that the process has dialed to its *nameState.
var names sync.Map

// nameState runs at most one lookup of a name at a time. A lookup outlives the dial that
// started it, so a name server that is slower than every caller's timeout still gives an answer.
type nameState struct {
	nameKey
	mutex sync.Mutex
	// firstLookup is nil before the first use, and runningLookup between lookups.
	firstLookup, runningLookup *lookup
	// ips is the last good answer, and lastError the result of the latest lookup.
	ips       []string
	lastError error
}

type lookup struct {
	startedAt time.Time
	finished  chan struct{}
}

// findName returns nil if host needs no lookup.
func findName(resolver *net.Resolver, host string) *nameState {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return nil
	}
	key := nameKey{resolver, host}
	state, _ := names.LoadOrStore(key, &nameState{nameKey: key})
	return state.(*nameState)
}

// startLookup requires mutex. It returns the running lookup if there is one.
func (n *nameState) startLookup() *lookup {
	if n.runningLookup != nil {
		return n.runningLookup
	}
	started := &lookup{startedAt: time.Now(), finished: make(chan struct{})}
	n.runningLookup = started
	if n.firstLookup == nil {
		n.firstLookup = started
	}
	go func() {
		defer close(started.finished)
		// The timeouts of the resolver's own configuration end the lookup.
		ips, err := n.resolver.LookupHost(context.Background(), n.host)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.runningLookup, n.lastError = nil, err
		if err == nil {
			n.ips = ips
		}
	}()
	return started
}

// lookUpHost returns at least one address, in a slice that the caller owns.
func lookUpHost(ctx context.Context, resolver *net.Resolver, host string) ([]string, error) {
	n := findName(resolver, host)
	if n == nil {
		return []string{host}, nil
	}
	n.mutex.Lock()
	running := n.startLookup()
	var refreshExpired <-chan time.Time
	if len(n.ips) > 0 {
		refreshExpired = time.After(time.Until(running.startedAt.Add(refreshTimeout)))
	}
	n.mutex.Unlock()
	select {
	case <-running.finished:
	case <-refreshExpired:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no name server has responded yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.ips) == 0 {
		return nil, n.lastError
	}
	return slices.Clone(n.ips), nil
}

// WaitForNames returns once the process's first lookup of each host name in addresses has ended, or ctx has. A
// caller with a timeout for a node's response calls it before that timeout starts. The dial reports a failed lookup.
func WaitForNames(ctx context.Context, resolver *net.Resolver, addresses ...string) {
	var lookups []*lookup
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if n := findName(resolver, host); n != nil {
			n.mutex.Lock()
			if n.firstLookup == nil {
				n.startLookup()
			}
			lookups = append(lookups, n.firstLookup)
			n.mutex.Unlock()
		}
	}
	for _, first := range lookups {
		select {
		case <-first.finished:
		case <-ctx.Done():
		}
	}
}

// FormatGRPCTarget returns the target, which gRPC parses as a URL, that passes address unchanged to a channel's dialer.
func FormatGRPCTarget(address string) string {
	return (&url.URL{Scheme: "passthrough", Path: "/" + address}).String()
}

package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
)

// portRange is the ports from First to Last, inclusive.
type portRange struct {
	First int `json:"first"`
	Last  int `json:"last"`
}

func (r portRange) hasOverlap(other portRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// checkAvailable returns an error if any port cannot be bound on loopback.
func (r portRange) checkAvailable() error {
	for port := r.First; port <= r.Last; port++ {
		listener, err := net.Listen("tcp", formatLoopbackAddress(port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// getEphemeralPorts returns the source ports of outgoing connections. Such a
// connection could take the port of a node while the node is down.
func getEphemeralPorts() portRange {
	var ports portRange
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(content), &ports.First, &ports.Last); err != nil {
		// The union of the Linux and macOS defaults.
		return portRange{First: 32768, Last: 65535}
	}
	return ports
}

// reservePorts returns the base port of a new cluster. Binding a port does not
// prove that it is unused, because it may belong to a node that is down or has
// not started yet. So each user has a registry, in which a cluster keeps its
// ports for as long as its directory exists.
func reservePorts(directory string, options Options) (int, error) {
	path := filepath.Join(os.TempDir(), fmt.Sprintf("parakv-ports-%d", os.Getuid()))
	lock, err := lockFile(path + ".lock")
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	var registry map[string]portRange
	if readJSON(path+".json", &registry) != nil || registry == nil {
		registry = map[string]portRange{}
	}
	var reserved []portRange
	for owner, ports := range registry {
		if _, err := os.Stat(filepath.Join(owner, lockFileName)); err != nil || owner == directory {
			delete(registry, owner)
		} else {
			reserved = append(reserved, ports)
		}
	}
	ports := options.getPorts()
	if options.BasePort == 0 {
		ports, err = findFreePorts(options.countPorts(), append(reserved, getEphemeralPorts()))
	} else if err = ports.checkAvailable(); err != nil {
		err = fmt.Errorf("base-port=%d needs ports %d to %d: %w", options.BasePort, ports.First, ports.Last, err)
	}
	if err != nil {
		return 0, err
	}
	registry[directory] = ports
	return ports.First, writeJSON(path+".json", registry)
}

// findFreePorts searches in random order, which makes a collision with another
// user's cluster unlikely.
func findFreePorts(portCount int, excluded []portRange) (portRange, error) {
	const firstPort, lastPort = 10000, 65535
candidates:
	for _, index := range rand.Perm((lastPort - firstPort + 1) / portCount) {
		ports := portRange{First: firstPort + index*portCount, Last: firstPort + (index+1)*portCount - 1}
		for _, other := range excluded {
			if ports.hasOverlap(other) {
				continue candidates
			}
		}
		if ports.checkAvailable() == nil {
			return ports, nil
		}
	}
	return portRange{}, fmt.Errorf("found no %d consecutive free ports outside the ephemeral range: set base-port", portCount)
}

package membership

import (
	"maps"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/hlc"
)

// sightingLifetime is how long a probe vouches for the address of a store.
const sightingLifetime = 30 * time.Second

// sightings holds the address at which each store last took part in a probe.
// The zero value is ready for use.
type sightings struct {
	mutex   sync.Mutex
	byStore map[uint64]sighting
}

type sighting struct {
	address string
	expiry  time.Time
}

func (s sighting) isExpired() bool { return time.Now().After(s.expiry) }

func (s *sightings) addAddress(storeID uint64, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byStore == nil {
		s.byStore = map[uint64]sighting{}
	}
	if _, found := s.byStore[storeID]; !found {
		maps.DeleteFunc(s.byStore, func(_ uint64, seen sighting) bool { return seen.isExpired() })
		if len(s.byStore) >= hlc.MaxNodeID {
			return
		}
	}
	s.byStore[storeID] = sighting{address: address, expiry: time.Now().Add(sightingLifetime)}
}

func (s *sightings) findAddress(storeID uint64) (address string, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	seen := s.byStore[storeID]
	return seen.address, !seen.isExpired()
}

func (s *sightings) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var addresses []string
	for _, seen := range s.byStore {
		if !seen.isExpired() {
			addresses = append(addresses, seen.address)
		}
	}
	return addresses
}

package membership

import (
	"maps"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// addressLifetime is how long the address of a store stays valid after a probe.
const addressLifetime = 30 * time.Second

// addressCache holds the address at which each store last took part in a probe.
// The zero value is ready for use.
type addressCache struct {
	mutex   sync.Mutex
	byStore map[uint64]cachedAddress
}

type cachedAddress struct {
	address string
	expiry  time.Time
}

func (a cachedAddress) isExpired() bool { return time.Now().After(a.expiry) }

func (c *addressCache) addAddress(storeID uint64, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byStore == nil {
		c.byStore = map[uint64]cachedAddress{}
	}
	if _, found := c.byStore[storeID]; !found {
		maps.DeleteFunc(c.byStore, func(_ uint64, entry cachedAddress) bool { return entry.isExpired() })
		if len(c.byStore) >= hlc.MaxNodeID {
			return
		}
	}
	c.byStore[storeID] = cachedAddress{address: address, expiry: time.Now().Add(addressLifetime)}
}

func (c *addressCache) findAddress(storeID uint64) (address string, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.byStore[storeID]
	return entry.address, !entry.isExpired()
}

func (c *addressCache) listAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var addresses []string
	for _, entry := range c.byStore {
		if !entry.isExpired() {
			addresses = append(addresses, entry.address)
		}
	}
	return addresses
}

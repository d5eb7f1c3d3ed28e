package membership

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const recordVersion = 1

// record is the durable state of a Member.
type record struct {
	storeID uint64
	// clusterID is the existing cluster that the store belongs to or is joining.
	clusterID uint64
	// An initial member keeps its reservation until its node has started.
	reservation *reservation
}

// reservation commits a store to one attempt to create a cluster. It is immutable.
type reservation struct {
	initiatorStoreID uint64
	initiatorAddress string
	directory        directory.Directory
}

// Code implements codec.Value.
func (r *record) Code(c *codec.Codec) {
	c.Version("membership record", recordVersion)
	codec.Fixed(c, &r.storeID)
	codec.Fixed(c, &r.clusterID)
	codec.Optional(c, &r.reservation, func(r *reservation, c *codec.Codec) {
		codec.Fixed(c, &r.initiatorStoreID)
		c.String(&r.initiatorAddress)
		r.directory.Code(c)
	})
}

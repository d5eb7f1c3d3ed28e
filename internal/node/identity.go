package node

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	identityKey           = "node/identity"
	identityFormatVersion = 1
	// nodeRecordTag is the first byte of a nodeRecord. It differs from replica.LogRecordTag.
	nodeRecordTag = 0x41
)

// identity is the node's row in the store.
type identity struct {
	id          kv.NodeID
	incarnation uint32
	// generation counts checkpoints, and logPosition is a durable position of the
	// log. With nodeRecord.generation they expose a store and a log that do not match.
	generation         uint64
	logPosition        raftlog.Position
	truncationPosition raftlog.Position
}

func (i *identity) Code(c *codec.Codec) {
	c.Version("node identity", identityFormatVersion)
	codec.Uint(c, &i.id)
	codec.Uint(c, &i.incarnation)
	codec.Uint(c, &i.generation)
	codec.Uint(c, &i.logPosition)
	codec.Uint(c, &i.truncationPosition)
}

// nodeRecord is the node's own record in the shared log. The last one counts.
type nodeRecord struct {
	generation uint64
	liveness   liveness.State
	// segmentFile exposes a log that was restored from a copy of its files.
	segmentFile raftlog.SegmentFile
}

func (r *nodeRecord) Code(c *codec.Codec) {
	c.Version("log record", nodeRecordTag)
	codec.Uint(c, &r.generation)
	r.liveness.Code(c)
	// The first format ends here.
	if !c.IsDecoding() || len(c.Buffer()) > 0 {
		codec.Uint(c, &r.segmentFile.Number)
		codec.Fixed(c, &r.segmentFile.FileID)
	}
	r.liveness.CodeLaterFields(c)
}

// Bootstrap durably gives an empty store its node ID, its first directory and,
// for a founding node, its replicas.
func Bootstrap(store *mvcc.Store, id kv.NodeID, d *directory.Directory) error {
	if d.FindNode(id) == nil {
		return fmt.Errorf("directory version=%d has no node %d", d.Version, id)
	}
	session := store.NewSession()
	defer session.Close()
	replica.WriteInitialCheckpoints(session, id, d)
	control.WriteInitialDirectory(session, d)
	if d.Version > 1 {
		session.PutMetadata([]byte(zoneCheckKey), []byte{1})
	}
	session.PutMetadata([]byte(identityKey), codec.Append(nil, &identity{id: id}))
	session.Commit()
	return store.Flush()
}

// IsBootstrapped reports whether Bootstrap has completed on the store.
func IsBootstrapped(store *mvcc.Store) (bool, error) {
	_, found, err := store.GetMetadata([]byte(identityKey))
	return found, err
}

// Registration is the ID and the directory of a node that is not open.
type Registration struct {
	id        kv.NodeID
	directory *directory.Directory
}

// GetID returns the node's ID.
func (r Registration) GetID() kv.NodeID { return r.id }

// GetDirectory returns the directory with which the node would start.
func (r Registration) GetDirectory() *directory.Directory { return r.directory }

// ReadRegistration writes nothing, unlike Open.
func ReadRegistration(store *mvcc.Store) (Registration, error) {
	stored, err := readIdentity(store)
	if err != nil {
		return Registration{}, err
	}
	storedDirectory, err := control.ReadDirectory(store)
	if err != nil {
		return Registration{}, err
	}
	return Registration{stored.id, storedDirectory.GetCommitted()}, nil
}

func readIdentity(store *mvcc.Store) (stored identity, err error) {
	encoded, found, err := store.GetMetadata([]byte(identityKey))
	if err != nil {
		return stored, err
	}
	if !found {
		return stored, fmt.Errorf("the store has no %q: it is not bootstrapped", identityKey)
	}
	err = codec.Decode(encoded, &stored)
	return stored, err
}

func (c *controlLoop) writeIdentity() {
	c.identity.logPosition = raftlog.Position(c.node.durablePosition.Load())
	c.session.PutMetadata([]byte(identityKey), codec.Append(nil, &c.identity))
	c.session.Commit()
}

package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// The quarantined store of a log-only node can take the space that its rebuild needs. The leaseholders approved
// the replacement while both other voters of each group were current, so the store has no commit that those lack.
// It is removed if the disk is full and those voters still have their rows. No other quarantine is ever removed,
// nor one with a replica that was uncompared or had a difference, because those voters may have lost its rows.

const (
	replacementFileName     = "REPLACED"
	quarantineCheckInterval = time.Second
	peerCheckTimeout        = 10 * time.Second
)

// replacementRecord marks the quarantine of an approved replacement.
type replacementRecord struct {
	ClusterID uint64 `json:"cluster_id"`
	// PeerIDs are the nodes that could have a replica at the approval.
	PeerIDs []kv.NodeID `json:"peer_ids"`
}

func writeReplacementRecord(quarantinePath string, approved *directory.Directory, replacedID kv.NodeID) error {
	record := replacementRecord{ClusterID: approved.ClusterID}
	for _, peer := range approved.Nodes {
		if !peer.Retired && peer.ID != replacedID {
			record.PeerIDs = append(record.PeerIDs, peer.ID)
		}
	}
	return replaceJSONFile(vfs.Default, filepath.Join(quarantinePath, replacementFileName), func(string) replacementRecord { return record })
}

// readReplacementRecords returns the readable records by the path of their quarantine.
func (d dataDirectory) readReplacementRecords() map[string]replacementRecord {
	records := map[string]replacementRecord{}
	entries, _ := os.ReadDir(string(d))
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), quarantinePrefix) {
			continue
		}
		var record replacementRecord
		path := d.getPath(entry.Name())
		if content, err := os.ReadFile(filepath.Join(path, replacementFileName)); err == nil && json.Unmarshal(content, &record) == nil {
			records[path] = record
		}
	}
	return records
}

// reclaimQuarantineSpace runs until the node stops or has no such quarantine.
func (s *Server) reclaimQuarantineSpace(d *driver) {
	pool := &adminclient.Pool{Credentials: s.credentials}
	defer pool.Close()
	isReported := map[string]bool{}
	for records := s.dataDirectory.readReplacementRecords(); len(records) > 0 && d.sleep(quarantineCheckInterval); {
		if status, err := s.collectNodeStatus(d.ctx); err != nil || !status.IsDiskFull || status.HasLostRows {
			continue
		}
		for path, record := range records {
			err := record.checkPeers(d.ctx, pool, d.node.GetDirectory(), d.node.GetID())
			if err == nil {
				err = removeQuarantine(path)
			}
			if err == nil {
				delete(records, path)
				s.config.Logger.Warn("the disk is full; removed a replaced store whose rows two other replicas have", "directory", path)
			} else if !isReported[path] {
				isReported[path] = true
				s.config.Logger.Warn("the disk is full; keeping a replaced store for now", "directory", path, "cause", err)
			}
		}
	}
}

// removeQuarantine removes the record last, so that the next start finishes an interrupted removal.
func removeQuarantine(path string) error {
	if err := errors.Join(os.RemoveAll(dataDirectory(path).getStorePath()), os.RemoveAll(dataDirectory(path).getLogPath())); err != nil {
		return err
	}
	return os.RemoveAll(path)
}

// checkPeers returns nil if all nodes of the record are still members, and all other members run with intact data.
// A node keeps its ID only with its store, and a store never regains lost rows.
func (r replacementRecord) checkPeers(ctx context.Context, pool *adminclient.Pool, current *directory.Directory, ownID kv.NodeID) error {
	for _, id := range r.PeerIDs {
		if peer := current.FindNode(id); peer == nil || !peer.HasAddress() || id == ownID {
			return fmt.Errorf("node_id=%d is no longer a peer", id)
		}
	}
	var ids []kv.NodeID
	var addresses []string
	for _, peer := range current.Nodes {
		if peer.HasAddress() && peer.ID != ownID {
			ids, addresses = append(ids, peer.ID), append(addresses, peer.Address)
		}
	}
	ctx, cancel := pool.StartTimeout(ctx, peerCheckTimeout, addresses...)
	defer cancel()
	return errors.Join(pool.CallEach(addresses, func(index int, connection *grpc.ClientConn) error {
		sample, err := parakvv1.NewMonitoringClient(connection).SampleNode(ctx, &parakvv1.SampleNodeRequest{})
		if err != nil {
			return err
		}
		return r.checkSample(sample, ids[index])
	})...)
}

func (r replacementRecord) checkSample(sample *parakvv1.SampleNodeResponse, id kv.NodeID) error {
	switch status := sample.GetStatus(); {
	case status.GetClusterId() != r.ClusterID || status.GetNodeId() != uint32(id):
		return fmt.Errorf("node_id=%d of cluster_id=%016x responded, expected %d of %016x", status.GetNodeId(), status.GetClusterId(), id, r.ClusterID)
	case status.GetHasLostRows():
		return fmt.Errorf("node_id=%d has lost rows", id)
	case sample.IsCatchingUp || sample.IsStalled || sample.IsAwaitingAcceptance || len(sample.ContradictedGroupIds) > 0:
		return fmt.Errorf("node_id=%d has is_catching_up=%t, is_stalled=%t, is_awaiting_acceptance=%t and contradicted_group_ids=%v",
			id, sample.IsCatchingUp, sample.IsStalled, sample.IsAwaitingAcceptance, sample.ContradictedGroupIds)
	default:
		return nil
	}
}

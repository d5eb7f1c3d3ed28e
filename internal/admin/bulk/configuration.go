package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

const (
	// configurationEditTimeout includes the wait until every group records its changes.
	configurationEditTimeout = 10 * time.Second
	// releaseCheckTimeout is what a silent node adds to a promotion.
	releaseCheckTimeout = 2 * time.Second
	// MaxClockSkew bounds the difference of two nodes' cluster times, unless one has yet to observe a clock step.
	MaxClockSkew = time.Second
)

// ErrFilteredRules is the error for a certificate that sees only some of the expiry rules.
var ErrFilteredRules = fmt.Errorf("%w: the certificate needs a read grant for all keys", client.ErrPermissionDenied)

// Configuration is the settings and expiry rules of a cluster.
type Configuration struct {
	Settings *parakvv1.ClusterSettings
	Rules    []*parakvv1.ExpiryRule
}

// ReadConfiguration needs the system group's majority. It reads state last, from a node whose clock has reached minClusterTime.
func (c *Cluster) ReadConfiguration(ctx context.Context, minClusterTime client.Timestamp) (configuration Configuration, state *parakvv1.GetRestoreResponse, err error) {
	var once sync.Once
	err = c.callAnyConnectionWithHedges(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		readConfiguration, readState, err := readNodeConfiguration(ctx, connection, minClusterTime)
		if err == nil {
			once.Do(func() { configuration, state = readConfiguration, readState })
		}
		return err
	})
	return configuration, state, err
}

func readNodeConfiguration(ctx context.Context, connection *grpc.ClientConn, minClusterTime client.Timestamp) (configuration Configuration, state *parakvv1.GetRestoreResponse, err error) {
	configuration.Settings, err = parakvv1.NewClusterClient(connection).GetSettings(ctx, &parakvv1.GetSettingsRequest{})
	if err == nil {
		configuration.Rules, err = listAllRules(ctx, connection)
	}
	if err == nil {
		state, err = parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
	}
	if clusterTime := client.Timestamp(state.GetClusterTime()); err == nil && clusterTime != 0 && minClusterTime.ToTime().Sub(clusterTime.ToTime()) > MaxClockSkew {
		err = status.Errorf(codes.Unavailable, "cluster_time=%d has not reached timestamp=%d", clusterTime, minClusterTime)
	}
	return configuration, state, err
}

func listAllRules(ctx context.Context, connection *grpc.ClientConn) ([]*parakvv1.ExpiryRule, error) {
	listed, err := parakvv1.NewExpiryClient(connection).ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{})
	if listed.GetIsFiltered() {
		return nil, ErrFilteredRules
	}
	return listed.GetRules(), err
}

// ReplaceConfiguration applies expected to a cluster that is closed for restoreID. Each edit carries a directory
// version from before its call of checkPrecondition, which may be nil. The cluster refuses that edit once
// it has opened, or another process has made a later one, so a paused process changes nothing.
func (c *Cluster) ReplaceConfiguration(ctx context.Context, restoreID uint64, expected Configuration, checkPrecondition func(context.Context) error) error {
	if len(expected.Rules) > 0 {
		if err := c.checkNodesKeepAges(ctx); err != nil {
			return err
		}
	}
	runEdit := func(edit func(ctx context.Context, connection *grpc.ClientConn, version uint64) error) error {
		return c.callAnyConnection(ctx, configurationEditTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
			state, err := parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
			if err == nil && state.RestoreId != restoreID {
				return fmt.Errorf("the cluster is no longer closed for restore_id=%016x", restoreID)
			}
			if err == nil && checkPrecondition != nil {
				err = checkPrecondition(ctx)
			}
			if errors.Is(err, client.ErrUnavailable) {
				return status.Error(codes.Unavailable, err.Error())
			} else if err != nil {
				return err
			}
			return edit(ctx, connection, state.DirectoryVersion)
		})
	}
	err := runEdit(func(ctx context.Context, connection *grpc.ClientConn, version uint64) error {
		_, err := parakvv1.NewClusterClient(connection).SetSettings(ctx, &parakvv1.SetSettingsRequest{Settings: expected.Settings, ObservedDirectoryVersion: version})
		return err
	})
	for isEqual := false; err == nil && !isEqual; {
		err = runEdit(func(ctx context.Context, connection *grpc.ClientConn, version uint64) (err error) {
			isEqual, err = editOneRule(ctx, connection, version, expected.Rules)
			return err
		})
	}
	return err
}

// checkNodesKeepAges fails if a node that responds would count the time before the opening as the age of a restored row.
func (c *Cluster) checkNodesKeepAges(ctx context.Context) error {
	var group errgroup.Group
	for _, address := range c.listAddresses() {
		group.Go(func() error {
			var state *parakvv1.GetRestoreResponse
			err := c.callNode(ctx, releaseCheckTimeout, address, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
				state, err = parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
				return err
			})
			if err == nil && state.ClusterTime == 0 {
				return fmt.Errorf("the node at address=%s runs v0.1.1 or earlier, whose expiry rules would delete restored rows early; "+
					"upgrade it and repeat the command, or pass --skip-settings", address)
			}
			return nil
		})
	}
	return group.Wait()
}

// editOneRule removes one difference from expected. If there is none, it sends an edit
// without effect, which supersedes the delayed edits of other processes.
func editOneRule(ctx context.Context, connection *grpc.ClientConn, version uint64, expected []*parakvv1.ExpiryRule) (isEqual bool, err error) {
	current, err := listAllRules(ctx, connection)
	if err != nil {
		return false, err
	}
	service := parakvv1.NewExpiryClient(connection)
	removeRule := func(prefix []byte) error {
		_, err := service.RemoveExpiryRule(ctx, &parakvv1.RemoveExpiryRuleRequest{Prefix: prefix, ObservedDirectoryVersion: version})
		return err
	}
	setRule := func(rule *parakvv1.ExpiryRule) error {
		_, err := service.SetExpiryRule(ctx, &parakvv1.SetExpiryRuleRequest{Rule: rule, ObservedDirectoryVersion: version})
		return err
	}
	// Removals come first, because prefixes must not overlap.
	for _, rule := range current {
		if !slices.ContainsFunc(expected, func(other *parakvv1.ExpiryRule) bool { return bytes.Equal(other.Prefix, rule.Prefix) }) {
			return false, removeRule(rule.Prefix)
		}
	}
	for _, rule := range expected {
		if !slices.ContainsFunc(current, func(other *parakvv1.ExpiryRule) bool { return proto.Equal(other, rule) }) {
			return false, setRule(rule)
		}
	}
	if len(expected) == 0 {
		return true, removeRule([]byte{0xff})
	}
	return true, setRule(expected[0])
}

package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
)

const (
	// configurationEditTimeout includes the wait until every group records its changes.
	configurationEditTimeout = 10 * time.Second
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
	runEdit := func(edit func(ctx context.Context, connection *grpc.ClientConn, version uint64) error) error {
		return c.callAnyConnection(ctx, configurationEditTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
			state, err := parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
			if err == nil && state.RestoreId != restoreID {
				return fmt.Errorf("the cluster is no longer closed for restore_id=%016x", restoreID)
			}
			if err == nil {
				err = CheckRulesAreRestorable(state, len(expected.Rules))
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

// CheckRulesAreRestorable fails if the cluster with state has a node of v0.1.1, or can return to that release.
func CheckRulesAreRestorable(state *parakvv1.GetRestoreResponse, ruleCount int) error {
	if version := clusterversion.Version(state.ActiveClusterVersion); ruleCount == 0 || version.HasGate(clusterversion.HistoryTimes) {
		return nil
	}
	return fmt.Errorf("rule_count=%d expiry rules need cluster version %d, because v0.1.1 would delete the restored rows early; "+
		"upgrade every node and run 'parakv upgrade finalize' on this cluster, or pass --skip-settings", ruleCount, clusterversion.HistoryTimes)
}

// CheckOwnRules is CheckRulesAreRestorable for an opening that keeps the rules of the cluster.
func (c *Cluster) CheckOwnRules(ctx context.Context) error {
	state, err := c.GetRestoreState(ctx)
	if err != nil || clusterversion.Version(state.ActiveClusterVersion).HasGate(clusterversion.HistoryTimes) {
		return err
	}
	var rules []*parakvv1.ExpiryRule
	err = c.callAnyConnection(ctx, configurationEditTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		listed, err := parakvv1.NewExpiryClient(connection).ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{})
		rules = listed.GetRules()
		return err
	})
	if err != nil || len(rules) == 0 {
		return err
	}
	return fmt.Errorf("the cluster's own expiry rule with prefix=%q needs cluster version %d, because v0.1.1 would delete the restored rows early; "+
		"upgrade every node and run 'parakv upgrade finalize', or run 'parakv expiry remove', and repeat the command", rules[0].Prefix, clusterversion.HistoryTimes)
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

package backup

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// Configuration is what a backup keeps besides rows. It has only expiry rules that are known to have held at its timestamp.
type Configuration struct {
	Settings    *parakvv1.ClusterSettings `json:"settings"`
	ExpiryRules []ExpiryRule              `json:"expiry_rules,omitempty"`
}

// ExpiryRule is a client.ExpiryRule in a manifest.
type ExpiryRule struct {
	Prefix          []byte `json:"prefix"`
	AgeMicroseconds int64  `json:"age_microseconds"`
}

func (r ExpiryRule) getAge() time.Duration {
	return time.Duration(r.AgeMicroseconds) * time.Microsecond
}

// IsEqual reports whether both have the same settings and rules.
func (c *Configuration) IsEqual(other *Configuration) bool {
	return proto.Equal(c.Settings, other.Settings) && reflect.DeepEqual(c.ExpiryRules, other.ExpiryRules)
}

// DescribeRules lists the expiry rules for an operator.
func (c *Configuration) DescribeRules() string {
	if len(c.ExpiryRules) == 0 {
		return "none"
	}
	var texts []string
	for _, rule := range c.ExpiryRules {
		texts = append(texts, fmt.Sprintf("%q after %v", rule.Prefix, rule.getAge()))
	}
	return strings.Join(texts, ", ")
}

// getMaxRetention returns how long the nodes remember a clock step.
func (c *Configuration) getMaxRetention() time.Duration {
	s := c.Settings
	retention := time.Duration(max(s.GetHistoryRetentionMicroseconds(), s.GetOutcomeRetentionMicroseconds(), s.GetChangeRetentionMicroseconds())) * time.Microsecond
	for _, rule := range c.ExpiryRules {
		retention = max(retention, rule.getAge())
	}
	return retention
}

// intersectRules returns the rules that delete no more than either list: those of both, with the larger age.
func intersectRules(left, right []ExpiryRule) (common []ExpiryRule) {
	for _, rule := range left {
		if index := slices.IndexFunc(right, func(other ExpiryRule) bool { return bytes.Equal(other.Prefix, rule.Prefix) }); index >= 0 {
			common = append(common, ExpiryRule{Prefix: rule.Prefix, AgeMicroseconds: max(rule.AgeMicroseconds, right[index].AgeMicroseconds)})
		}
	}
	return common
}

// ApplyTo is bulk.Cluster.ReplaceConfiguration, and may be repeated. A restore
// calls it after the last row, so that the rows do not enter the change feed.
func (c *Configuration) ApplyTo(ctx context.Context, cluster *bulk.Cluster, restoreID ID, checkPrecondition func(context.Context) error) error {
	if c == nil {
		return nil
	}
	expected := bulk.Configuration{Settings: c.Settings}
	for _, rule := range c.ExpiryRules {
		expected.Rules = append(expected.Rules, &parakvv1.ExpiryRule{Prefix: rule.Prefix, AgeMicroseconds: uint64(rule.AgeMicroseconds)})
	}
	if err := cluster.ReplaceConfiguration(ctx, uint64(restoreID), expected, checkPrecondition); err != nil {
		return fmt.Errorf("restore the settings and expiry rules: %w", err)
	}
	return nil
}

// compareWithCluster fails unless ApplyTo would change nothing.
func (c *Configuration) compareWithCluster(ctx context.Context, cluster *bulk.Cluster) error {
	if c == nil {
		return nil
	}
	actual, err := ReadConfiguration(ctx, cluster)
	if err != nil {
		return err
	}
	// The backup of an earlier release lacks some settings.
	expected := Configuration{Settings: proto.CloneOf(actual.Settings), ExpiryRules: c.ExpiryRules}
	proto.Merge(expected.Settings, c.Settings)
	if !expected.IsEqual(actual) {
		return fmt.Errorf("the cluster is open with the rows of the backup, but with other settings or expiry rules, as after `parakv restore --abandon`; "+
			"restore into a new cluster, or set them yourself: settings={%v} expiry_rules=[%s]", c.Settings, c.DescribeRules())
	}
	return nil
}

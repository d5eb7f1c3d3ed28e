package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// Configuration is what a backup keeps besides rows, as of the start of its first command.
type Configuration struct {
	Settings    *parakvv1.ClusterSettings `json:"settings"`
	ExpiryRules []ExpiryRule              `json:"expiry_rules,omitempty"`
}

// ExpiryRule is a client.ExpiryRule in a manifest.
type ExpiryRule struct {
	Prefix          []byte `json:"prefix"`
	AgeMicroseconds int64  `json:"age_microseconds"`
}

// ReadConfiguration needs the system group's majority.
func ReadConfiguration(ctx context.Context, cluster *bulk.Cluster) (*Configuration, error) {
	settings, err := cluster.NewPlacement().GetClusterSettings(ctx)
	if err != nil {
		return nil, err
	}
	rules, err := cluster.DB.ListExpiryRules(ctx)
	if err != nil {
		return nil, err
	}
	configuration := &Configuration{Settings: settings}
	for _, rule := range rules {
		configuration.ExpiryRules = append(configuration.ExpiryRules, ExpiryRule{Prefix: rule.Prefix, AgeMicroseconds: rule.Age.Microseconds()})
	}
	return configuration, nil
}

// ApplyTo may be repeated. A restore calls it after the last row, so that the rows do not enter the change feed.
func (c *Configuration) ApplyTo(ctx context.Context, cluster *bulk.Cluster) error {
	if c == nil {
		return nil
	}
	if _, err := cluster.NewPlacement().SetClusterSettings(ctx, c.Settings); err != nil {
		return fmt.Errorf("restore the settings: %w", err)
	}
	if err := c.removeOtherRules(ctx, cluster); err != nil {
		return err
	}
	for _, rule := range c.ExpiryRules {
		if err := cluster.DB.SetExpiryRule(ctx, client.ExpiryRule{Prefix: rule.Prefix, Age: time.Duration(rule.AgeMicroseconds) * time.Microsecond}); err != nil {
			return fmt.Errorf("restore the expiry rule with prefix=%q: %w", rule.Prefix, err)
		}
	}
	return nil
}

// removeOtherRules removes the rules that the source cluster lacked, which would delete restored rows.
func (c *Configuration) removeOtherRules(ctx context.Context, cluster *bulk.Cluster) error {
	rules, err := cluster.DB.ListExpiryRules(ctx)
	if err != nil {
		return fmt.Errorf("list the expiry rules: %w", err)
	}
	for _, rule := range rules {
		if slices.ContainsFunc(c.ExpiryRules, func(kept ExpiryRule) bool { return bytes.Equal(kept.Prefix, rule.Prefix) }) {
			continue
		}
		if err := cluster.DB.RemoveExpiryRule(ctx, rule.Prefix); err != nil {
			return fmt.Errorf("remove the expiry rule with prefix=%q: %w", rule.Prefix, err)
		}
	}
	return nil
}

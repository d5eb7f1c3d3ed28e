package backup

import (
	"context"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// readingTimeout bounds the wait for a system group without a majority.
const readingTimeout = 15 * time.Second

// Reading is the configuration that a cluster had at some moment after StartedAt. A cluster
// keeps no earlier ones, so its methods derive the expiry rules that held before that moment.
type Reading struct {
	Configuration
	StartedAt client.Timestamp
	state     *parakvv1.GetRestoreResponse
}

// TakeReading needs the system group's majority, and a read grant for all keys.
func TakeReading(ctx context.Context, cluster *bulk.Cluster) (*Reading, error) {
	startedAt, err := ChooseTimestamp(ctx, cluster, 0)
	if err != nil {
		return nil, err
	}
	return takeReadingAfter(ctx, cluster, startedAt)
}

func takeReadingAfter(ctx context.Context, cluster *bulk.Cluster, startedAt client.Timestamp) (*Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	current, state, err := cluster.ReadConfiguration(ctx, startedAt)
	if err != nil {
		return nil, fmt.Errorf("read the settings and expiry rules: %w", err)
	}
	r := &Reading{Configuration: Configuration{Settings: current.Settings}, StartedAt: startedAt, state: state}
	for _, rule := range current.Rules {
		r.ExpiryRules = append(r.ExpiryRules, ExpiryRule{Prefix: rule.Prefix, AgeMicroseconds: int64(rule.AgeMicroseconds)})
	}
	return r, nil
}

// ReadConfiguration returns the present configuration, also of a closed cluster.
func ReadConfiguration(ctx context.Context, cluster *bulk.Cluster) (*Configuration, error) {
	r, err := takeReadingAfter(ctx, cluster, 0)
	if err != nil {
		return nil, err
	}
	return &r.Configuration, nil
}

// GetRulesStart returns a timestamp from which the rules of the reading are known to have held, if the node has reported one.
func (r *Reading) GetRulesStart() (start client.Timestamp, isKnown bool) {
	lastChange := hlc.Timestamp(r.state.LastRuleChangeTimestamp)
	return client.Timestamp(lastChange.Add(bulk.MaxClockSkew)), lastChange != 0
}

// ListRulesSince returns the rules that held at every moment from timestamp, when the cluster had earlierRules, to the reading.
func (r *Reading) ListRulesSince(timestamp client.Timestamp, earlierRules []ExpiryRule) []ExpiryRule {
	if start, isKnown := r.GetRulesStart(); isKnown && start <= timestamp {
		return r.ExpiryRules
	}
	if client.Timestamp(r.state.PreviousRuleChangeTimestamp) > timestamp {
		// Nothing is known about the rules between the last two changes.
		return nil
	}
	return intersectRules(earlierRules, r.ExpiryRules)
}

// ReadConfigurationAt is ChooseTimestamp that also returns the configuration and the clock steps of that timestamp.
// If only those cannot be read, it returns the timestamp with the error.
func ReadConfigurationAt(ctx context.Context, cluster *bulk.Cluster, requested client.Timestamp) (client.Timestamp, *Configuration, *ClockSteps, error) {
	earlier, readErr := &Configuration{}, error(nil)
	if requested == 0 {
		earlier, readErr = ReadConfiguration(ctx, cluster)
	}
	timestamp, err := ChooseTimestamp(ctx, cluster, requested)
	if err != nil {
		return 0, nil, nil, err
	} else if readErr != nil {
		return timestamp, nil, nil, readErr
	}
	later, err := takeReadingAfter(ctx, cluster, timestamp)
	if err != nil {
		return timestamp, nil, nil, err
	}
	configuration := &Configuration{Settings: later.Settings, ExpiryRules: later.ListRulesSince(timestamp, earlier.ExpiryRules)}
	if !configuration.IsEqual(&later.Configuration) {
		cluster.ReportWarning(fmt.Errorf("the expiry rules may have changed since timestamp=%d, so a restore to it gets expiry_rules=[%s] instead of the present [%s]",
			timestamp, configuration.DescribeRules(), later.DescribeRules()))
	}
	return timestamp, configuration, later.AddClockSteps(nil), nil
}

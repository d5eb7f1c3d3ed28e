package backup

import (
	"context"
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// Configuration is what a backup keeps besides rows, as of the start of its first command.
type Configuration struct {
	Settings *parakvv1.ClusterSettings `json:"settings"`
}

// readConfiguration needs the system group's majority.
func readConfiguration(ctx context.Context, cluster *bulk.Cluster) (*Configuration, error) {
	settings, err := cluster.NewPlacement().GetClusterSettings(ctx)
	if err != nil {
		return nil, err
	}
	return &Configuration{Settings: settings}, nil
}

// applyTo may be repeated. A restore calls it after the last row, so that the rows do not enter the change feed.
func (c *Configuration) applyTo(ctx context.Context, cluster *bulk.Cluster) error {
	if c == nil {
		return nil
	}
	if _, err := cluster.NewPlacement().SetClusterSettings(ctx, c.Settings); err != nil {
		return fmt.Errorf("restore the settings: %w", err)
	}
	return nil
}

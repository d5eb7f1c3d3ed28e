package adminclient

import (
	"context"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// GetClusterSettings returns the settings after every change that has completed.
func (p *Placement) GetClusterSettings(ctx context.Context) (settings *parakvv1.ClusterSettings, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) (err error) {
		settings, err = service.GetSettings(ctx, &parakvv1.GetSettingsRequest{})
		return err
	})
	return settings, err
}

// SetClusterSettings returns all settings after the changes.
func (p *Placement) SetClusterSettings(ctx context.Context, changes *parakvv1.ClusterSettings) (settings *parakvv1.ClusterSettings, err error) {
	err = p.callWithVersion(ctx, func(ctx context.Context, service directoryServices, version uint64) (err error) {
		settings, err = service.SetSettings(ctx, &parakvv1.SetSettingsRequest{Settings: changes, ObservedDirectoryVersion: version})
		return err
	})
	return settings, err
}

package adminclient

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// GetClusterSettings returns the settings after every change that has completed.
func (p *Placement) GetClusterSettings(ctx context.Context) (settings *parakvv1.ClusterSettings, err error) {
	err = p.call(ctx, func(ctx context.Context, service directoryServices) (err error) {
		settings, err = service.GetSettings(ctx, &parakvv1.GetSettingsRequest{})
		return err
	})
	return settings, err
}

// SetClusterSettings returns all settings after the changes. An attempt takes no effect after its timeout.
func (p *Placement) SetClusterSettings(ctx context.Context, changes *parakvv1.ClusterSettings) (settings *parakvv1.ClusterSettings, err error) {
	mayHaveEffect := false
	err = p.callWithVersion(ctx, func(ctx context.Context, service directoryServices, version uint64) error {
		cluster, err := p.pool.fetchCluster(ctx, service.connection)
		if err != nil {
			return err
		}
		deadline, _ := ctx.Deadline()
		settings, err = service.SetSettings(ctx, &parakvv1.SetSettingsRequest{
			Settings: changes, ObservedDirectoryVersion: version,
			DeadlineMicroseconds: hlc.Timestamp(cluster.ClusterTime).Add(parakvv1.GetMinClusterDuration(time.Until(deadline))).Microseconds(),
		})
		mayHaveEffect = mayHaveEffect || (status.Code(err) != codes.InvalidArgument && !IsDenied(err))
		return err
	})
	if err != nil && mayHaveEffect {
		err = fmt.Errorf("%w; the settings may have changed, or may change within %v, so check 'parakv settings show' then", err, placementCallTimeout)
	}
	return settings, err
}

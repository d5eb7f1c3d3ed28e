package frontend

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"weak"

	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// clientActivities lets the connections of one client share their activity, so that all transactions of a silent client
// share one blocking limit. An entry lasts while a request or a transaction refers to it. Any goroutine may use it.
type clientActivities struct {
	// pointerByID has values of the type weak.Pointer[clientActivity].
	pointerByID sync.Map
}

type clientActivity struct {
	connection coordinator.Connection
	id         string
}

// findActivity returns the activity of the client that the call's metadata names, or nil without a valid ID.
func (c *clientActivities) findActivity(ctx context.Context) *coordinator.Connection {
	ids := metadata.ValueFromIncomingContext(ctx, parakvv1.ClientIDMetadataKey)
	if len(ids) != 1 || len(ids[0]) != parakvv1.ClientIDLength {
		return nil
	}
	for {
		stored, found := c.pointerByID.Load(ids[0])
		if found {
			if activity := stored.(weak.Pointer[clientActivity]).Value(); activity != nil {
				return &activity.connection
			}
			c.pointerByID.CompareAndDelete(ids[0], stored)
		}
		activity := &clientActivity{id: strings.Clone(ids[0])}
		pointer := weak.Make(activity)
		_, hasOther := c.pointerByID.LoadOrStore(activity.id, pointer)
		if !hasOther {
			runtime.AddCleanup(activity, func(id string) { c.pointerByID.CompareAndDelete(id, pointer) }, activity.id)
			return &activity.connection
		}
	}
}

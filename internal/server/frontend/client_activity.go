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
	connections weakMap[activityKey, coordinator.Connection]
	clients     weakMap[string, coordinator.Connection]
}

// activityKey has both parts, because one connection of a gRPC proxy carries the calls of many clients.
type activityKey struct {
	id         string
	connection *coordinator.Connection
}

// findActivity returns the activity on connection of the client that the call's metadata names, or connection without a valid ID.
func (c *clientActivities) findActivity(ctx context.Context, connection *coordinator.Connection) *coordinator.Connection {
	ids := metadata.ValueFromIncomingContext(ctx, parakvv1.ClientIDMetadataKey)
	if len(ids) != 1 || len(ids[0]) != parakvv1.ClientIDLength {
		return connection
	}
	id := strings.Clone(ids[0])
	return c.connections.loadOrCreate(activityKey{id, connection}, func() *coordinator.Connection {
		return &coordinator.Connection{Shared: c.clients.loadOrCreate(id, func() *coordinator.Connection { return &coordinator.Connection{} })}
	})
}

// weakMap keeps an entry while something else refers to its value.
type weakMap[K comparable, V any] struct{ pointerByKey sync.Map }

func (m *weakMap[K, V]) loadOrCreate(key K, create func() *V) *V {
	for {
		if stored, found := m.pointerByKey.Load(key); found {
			if value := stored.(weak.Pointer[V]).Value(); value != nil {
				return value
			}
			m.pointerByKey.CompareAndDelete(key, stored)
		}
		value := create()
		pointer := weak.Make(value)
		if _, hasOther := m.pointerByKey.LoadOrStore(key, pointer); !hasOther {
			runtime.AddCleanup(value, func(key K) { m.pointerByKey.CompareAndDelete(key, pointer) }, key)
			return value
		}
	}
}

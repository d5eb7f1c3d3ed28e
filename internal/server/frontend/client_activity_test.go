package frontend

import (
	"context"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

func TestCallsWithOneClientIDShareTheirActivityWhileItIsInUse(t *testing.T) {
	makeContext := func(id string) context.Context {
		return metadata.NewIncomingContext(t.Context(), metadata.Pairs(parakvv1.ClientIDMetadataKey, id))
	}
	firstID, secondID := strings.Repeat("1", parakvv1.ClientIDLength), strings.Repeat("2", parakvv1.ClientIDLength)
	var activities clientActivities
	var connection, otherConnection coordinator.Connection
	first := activities.findActivity(makeContext(firstID), &connection)
	if second := activities.findActivity(makeContext(secondID), &connection); first == second || first.Shared == second.Shared {
		t.Fatalf("two clients have the activities %p and %p, expected distinct ones", first, second)
	}
	for hasConnection, hasClient := true, true; hasConnection || hasClient; {
		runtime.GC()
		_, hasConnection = activities.connections.pointerByKey.Load(activityKey{secondID, &connection})
		_, hasClient = activities.clients.pointerByKey.Load(secondID)
	}
	if again := activities.findActivity(makeContext(firstID), &connection); again != first {
		t.Errorf("a later call has activity=%p, expected %p", again, first)
	}
	if other := activities.findActivity(makeContext(firstID), &otherConnection); other == first || other.Shared != first.Shared {
		t.Errorf("another connection has activity=%p shared=%p, expected its own activity with shared=%p", other, other.Shared, first.Shared)
	}
	if activities.findActivity(t.Context(), &connection) != &connection || activities.findActivity(makeContext(firstID+"1"), &connection) != &connection {
		t.Error("a call without a valid ID has a shared activity")
	}
}

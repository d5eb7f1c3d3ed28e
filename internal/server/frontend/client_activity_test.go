package frontend

import (
	"context"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestCallsWithOneClientIDShareTheirActivityWhileItIsInUse(t *testing.T) {
	makeContext := func(id string) context.Context {
		return metadata.NewIncomingContext(t.Context(), metadata.Pairs(parakvv1.ClientIDMetadataKey, id))
	}
	firstID, secondID := strings.Repeat("1", parakvv1.ClientIDLength), strings.Repeat("2", parakvv1.ClientIDLength)
	var activities clientActivities
	first := activities.findActivity(makeContext(firstID))
	if second := activities.findActivity(makeContext(secondID)); first == nil || second == nil || first == second {
		t.Fatalf("two clients have the activities %p and %p, expected distinct ones", first, second)
	}
	for isStored := true; isStored; _, isStored = activities.pointerByID.Load(secondID) {
		runtime.GC()
	}
	if again := activities.findActivity(makeContext(firstID)); again != first {
		t.Errorf("a later call has activity=%p, expected %p", again, first)
	}
	if activities.findActivity(t.Context()) != nil || activities.findActivity(makeContext(firstID+"1")) != nil {
		t.Error("a call without a valid ID has a shared activity")
	}
}

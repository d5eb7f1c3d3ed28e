package backup

import (
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestSmallClockStepAddsNoAge(t *testing.T) {
	const offset = 2 * time.Second
	source := startCluster(t, servertest.Options{ToleratesStalls: true})
	for _, endpoint := range source.Client.Endpoints {
		connection, err := source.Pool.GetConnection(endpoint)
		testcheck.RequireNoError(t, err)
		_, err = parakvv1.NewAdminClient(connection).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: offset.Microseconds()})
		testcheck.RequireNoError(t, err)
	}
	var discount time.Duration
	for deadline := time.Now().Add(hangTimeout); discount < offset/2; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("discount=%v, expected about offset=%v", discount, offset)
		}
		reading, err := TakeReading(t.Context(), source.Cluster)
		testcheck.RequireNoError(t, err)
		discount = reading.StartedAt.ToTime().Sub(reading.AddClockSteps(nil).DiscountCorrections(reading.StartedAt, time.Hour).ToTime())
	}
}

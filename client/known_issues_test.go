package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCommitWithContactIsNeverAmbiguous(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var p pool
		var n node
		n.connection.Store(&connection{})
		p.routes.Store(&routeTable{fallback: []*node{&n}})
		ctx, cancel := context.WithTimeout(t.Context(), 2*parakvv1.MaxCommitOverrun)
		defer cancel()
		if err := p.monitorContact(ctx, func() bool { return true }); !errors.Is(err, context.DeadlineExceeded) {
			violation = err
		}
	})
	testcheck.ExpectFailure(t, "A minute without CPU time makes commits ambiguous", violation)
}

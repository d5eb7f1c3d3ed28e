package coordinator

import "testing"

func TestContradictoryTransitionsPanic(t *testing.T) {
	for _, transition := range [][2]state{
		{stateCommitted, stateAborting}, {stateAborting, stateCommitted}, {stateAborted, stateStaged}, {stateOpen, stateCommitted},
		{stateStaged, stateAborted}, {stateAmbiguous, stateAborted}, {stateFree, stateCommitted}, {stateStaged, stateFree},
	} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("state=%v changed to state=%v", transition[0], transition[1])
				}
			}()
			(&transaction{state: transition[0]}).enterState(transition[1])
		}()
	}
}

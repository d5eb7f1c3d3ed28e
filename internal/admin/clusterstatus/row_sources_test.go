package clusterstatus

import (
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestReplicaIsARowSourceOnlyIfItsLogDoesNotSuffice(t *testing.T) {
	for other, expected := range map[*parakvv1.LeaderlessReplica]string{
		{AppliedIndex: 49}: "[]", {AppliedIndex: 48}: "[1]", {AppliedIndex: 60, HasRowGaps: true}: "[1]",
		{AppliedIndex: 40, LastLogIndex: 49, LastLogTerm: 3}: "[]",
		{AppliedIndex: 40, LastLogIndex: 48, LastLogTerm: 3}: "[1]",
		{AppliedIndex: 40, LastLogIndex: 55, LastLogTerm: 2}: "[1]",
	} {
		actual := listRowSources(map[uint32]*parakvv1.LeaderlessReplica{1: {FirstLogIndex: 50, CompactedTerm: 3, AppliedIndex: 60}, 2: other})
		if fmt.Sprint(actual) != expected {
			t.Errorf("other_replica=%v: node_ids=%v, expected %s", other, actual, expected)
		}
	}
}

func TestDestinationOfAMoveMakesNoVoterARowSource(t *testing.T) {
	for destination, expected := range map[*parakvv1.LeaderlessReplica]string{
		{}: "[]",
		{AppliedIndex: 60, HasRowGaps: true, VoterNodeIds: []uint32{1, 2, 3}}: "[]",
		{AppliedIndex: 61, HasRowGaps: true, VoterNodeIds: []uint32{2, 3, 4}}: "[1 2]",
	} {
		voter := &parakvv1.LeaderlessReplica{FirstLogIndex: 50, AppliedIndex: 60, VoterNodeIds: []uint32{1, 2, 3}}
		actual := listRowSources(map[uint32]*parakvv1.LeaderlessReplica{1: voter, 2: voter, 4: destination})
		if fmt.Sprint(actual) != expected {
			t.Errorf("destination=%v: node_ids=%v, expected %s", destination, actual, expected)
		}
	}
}

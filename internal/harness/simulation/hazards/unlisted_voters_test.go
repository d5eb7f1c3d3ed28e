package hazards

import (
	"testing"
	"time"
)

func TestRouterFindsALeaseholderThatNoListedReplicaFollows(t *testing.T) {
	s := startScript(t)
	s.holdMessages(messages{class: replication, key: bob, to: s.rival})
	s.holdMessages(messages{class: replication, key: bob, to: s.observer})
	s.listReplica(s.rival)
	s.listReplica(s.observer)
	s.listReplica(s.coordinator)
	// A restarted node has no route to the group.
	reader := s.cluster.Hosts[1]
	reader.Stop()
	s.restartHosts(reader)
	s.runFor(time.Second)
	s.observer = reader
	s.submitGet(bob).requireRows("bob=100")
}

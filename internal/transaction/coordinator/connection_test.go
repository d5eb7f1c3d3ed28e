package coordinator

import (
	"testing"
	"time"
)

func TestLimitOnOneConnectionMarksThoseOfItsClientWithoutContact(t *testing.T) {
	var group ConnectionGroup
	holder, dead, probing := &Connection{Group: &group}, &Connection{Group: &group}, &Connection{Group: &group}
	for _, connection := range []*Connection{holder, dead, probing} {
		connection.RecordActivity(time.Second)
	}
	dead.RecordContact(2 * time.Second)
	if dead.isMarkedSilent() {
		t.Fatal("a connection is marked before any limit")
	}
	holder.markSilent()
	holder.markGroup(3 * time.Second)
	holder.RecordContact(4 * time.Second)
	probing.RecordContact(4 * time.Second)
	if probing.isMarkedSilent() || !holder.isMarkedSilent() {
		t.Errorf("after a probe, is_marked=%v for another connection and %v for the holder's, expected only the holder's", probing.isMarkedSilent(), holder.isMarkedSilent())
	}
	probing.RecordActivity(5 * time.Second)
	if start := dead.getSilenceStart(); !dead.isMarkedSilent() || start != 2*time.Second {
		t.Errorf("after a request on another connection, the dead one has is_marked=%v since %v, expected a mark since its last contact", dead.isMarkedSilent(), start)
	}
}

package coordinator

import (
	"testing"
	"time"
)

func TestRequestOfAClientUnmarksAllItsConnectionsButOneWithoutContact(t *testing.T) {
	var shared Connection
	// Behind nginx, each waiting call has a connection of its own, which no probe reaches.
	holder, waiter, other := &Connection{Shared: &shared}, &Connection{Shared: &shared}, &Connection{Shared: &shared}
	holder.RecordActivity(time.Second)
	waiter.RecordActivity(2 * time.Second)
	if holder.isMarkedSilent() || waiter.isMarkedSilent() {
		t.Fatal("a connection is marked before any limit")
	}
	holder.markSilent()
	holder.recordLimit(3 * time.Second)
	if waiter.RecordContact(3500 * time.Millisecond); !holder.isMarkedSilent() {
		t.Error("a probe has unmarked a client that sends no request")
	}
	if !waiter.isMarkedSilent() {
		t.Error("the limit has not marked another connection of a silent client")
	}
	other.RecordActivity(4 * time.Second)
	if waiter.isMarkedSilent() {
		t.Error("a request of the client has not unmarked the connection of a waiting call")
	}
	if start := holder.getSilenceStart(); !holder.isMarkedSilent() || start != time.Second {
		t.Errorf("the holder's connection has is_marked=%v since %v, expected a mark since its last contact", holder.isMarkedSilent(), start)
	}
	holder.RecordContact(5 * time.Second)
	if holder.isMarkedSilent() {
		t.Error("a probe has not unmarked the holder's connection")
	}
}

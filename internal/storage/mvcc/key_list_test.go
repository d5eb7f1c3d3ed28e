package mvcc

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// The relay's deletion is just above the deleted version, and so below the receiver's since.
func TestKeyListPassesOnADeletionThatAnEarlierListCaused(t *testing.T) {
	source, relay, receiver := openCollectedStore(t), openCollectedStore(t), openCollectedStore(t)
	for _, s := range []*collectedStore{source, relay, receiver} {
		s.Put([]byte("deleted"), makeVersion(makeTimestamp(1), "value"))
	}
	source.Put([]byte("deleted"), kv.Version{Timestamp: makeTimestamp(4)})
	requireEqual(t, "deleted_count", source.collectAll(10), 2)
	source.flushStore()

	relay.importFrom(source, makeTimestamp(3), 64)
	receiver.importFrom(relay, makeTimestamp(3), 64)
	requireEqual(t, "exists", receiver.Get([]byte("deleted"), hlc.MaxTimestamp).Exists, false)
}

func TestIncompleteSpansAreImportedWholeAndNotListed(t *testing.T) {
	source, receiver := openCollectedStore(t), openCollectedStore(t)
	source.Put([]byte("collected"), kv.Version{Timestamp: makeTimestamp(2)})
	source.collectAll(10)
	source.Put([]byte("deleted by the receiver"), makeVersion(makeTimestamp(1), "value"))
	source.Put([]byte("gained/source"), makeVersion(makeTimestamp(1), "value"))
	source.flushStore()
	receiver.Put([]byte("gained/receiver"), makeVersion(makeTimestamp(1), "value"))
	receiver.Commit()

	gained := kv.MakeSpanSet([]kv.Span{{Start: []byte("gained/")}})
	exporter := source.store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: makeTimestamp(6), IncompleteSpans: gained}, makeWholeRequest(0))
	defer exporter.Close()
	_, err := importChunks(receiver.store, makeWholeRequest(0), ImportTarget{Complete: makeTimestamp(5), IncompleteSpans: gained}, readAllChunks(t, exporter, 1)...)
	requireNoError(t, err)
	for key, exists := range map[string]bool{"deleted by the receiver": false, "gained/source": true, "gained/receiver": true} {
		requireEqual(t, key, receiver.Get([]byte(key), hlc.MaxTimestamp).Exists, exists)
	}
}

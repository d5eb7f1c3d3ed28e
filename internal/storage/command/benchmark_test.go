package command

import (
	"bytes"
	"math"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// listTransferCommands returns the commands of a transfer with two adds and five insertions, each in another group.
func listTransferCommands() (commands []Command) {
	const now, rowCount, addCount = hlc.Timestamp(1 << 62), 7, 2
	key := bytes.Repeat([]byte("k"), 20)
	transaction := Transaction{ID: kv.TransactionID{Deadline: now + 5_000_000<<12, Nonce: math.MaxUint64}, Incarnation: 1, Priority: now, RecordKey: key}
	record := &Record{DirectoryVersion: 1}
	for index := range rowCount {
		lock := &Lock{LockTimestamp: now, Prepare: Prepare{Transaction: transaction, Sequence: Sequence(index + 1)}}
		lock.Prepare.Writes = []kv.Write{{Key: key, Value: make([]byte, 100), Effect: kv.EffectPut, Requires: kv.RequireAbsent}}
		if index >= rowCount-addCount {
			lock.Prepare.Writes[0] = kv.Write{
				Key: key, Effect: kv.EffectAdd, Requires: kv.RequireInteger, Delta: int128.FromInt64(-5000), Minimum: int128.FromInt64(5000), Maximum: int128.FromInt64(math.MaxInt64),
			}
			lock.Bases = []Base{{Value: int128.FromInt64(1e12)}}
		}
		if index == 0 {
			lock.Prepare.Staging = record
			commands = append(commands, lock, &Decide{ID: transaction.ID, RecordKey: key, Decision: MakeCommit(now)}, &Cleanup{ID: transaction.ID})
		} else {
			record.InFlight = append(record.InFlight, InFlightWrite{Key: key, Sequence: lock.Prepare.Sequence})
			commands = append(commands, lock, &Resolve{ID: transaction.ID, Decision: MakeCommit(now)})
		}
	}
	return commands
}

func BenchmarkDecodeTransfer(b *testing.B) {
	var encoded []byte
	for _, command := range listTransferCommands() {
		encoded = append(encoded, Encode(command, clusterversion.Initial)...)
	}
	var decoder Decoder
	for b.Loop() {
		for remaining := encoded; len(remaining) > 0; {
			_, byteCount, err := decoder.DecodeCommand(remaining)
			if err != nil {
				b.Fatal(err)
			}
			remaining = remaining[byteCount:]
		}
	}
}

func BenchmarkEncodeTransfer(b *testing.B) {
	commands := listTransferCommands()
	var builder EntryBuilder
	for b.Loop() {
		for _, command := range commands {
			builder.AddCommand(command)
		}
		builder.Finish(1)
	}
}

// Package command owns the format of a Raft entry: the commands that change a
// group's replicated state. They are stored in logs and checkpoints, so unlike the
// messages of package wire, their encoding must stay readable by later releases.
//
// An EntryBuilder, EntryDecoder or Decoder belongs to one goroutine.
package command

package client

import "context"

type backgroundKey struct{}

// MarkBackground returns a context whose reads and batches are background work, such as a report or
// an import. They yield to the commits of other calls, and run at full speed in an idle cluster.
// The mark has no effect on interactive transactions, whose locks other commits may need.
func MarkBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

func isBackground(ctx context.Context) bool { return ctx.Value(backgroundKey{}) != nil }

package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
)

// Version identifies the content of an object. Equal content may have an equal version.
type Version string

// Absent is the version of an object that does not exist.
const Absent Version = ""

// ErrConflict is the error of a write whose expected version is not the current one.
var ErrConflict = errors.New("another process has created or changed the object")

// Store is a flat set of objects. A name has no slash, and the error for a missing
// object matches fs.ErrNotExist.
type Store interface {
	// OpenObject reads an immutable object of any size.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// ReadObject returns a whole object of at most maxBytes.
	ReadObject(ctx context.Context, name string, maxBytes int) ([]byte, Version, error)
	// PutObject writes the object if its version is expected, and otherwise fails with
	// ErrConflict. After any error, also that one, the write may have taken effect:
	// its response may have been lost before another process changed the object.
	PutObject(ctx context.Context, name string, content []byte, expected Version) (Version, error)
	// ListObjects returns all names in no particular order. They include the remains of
	// interrupted writes, which are the object's name and more, ending in TemporarySuffix.
	ListObjects(ctx context.Context) ([]string, error)
	// DeleteObject also succeeds for a missing object.
	DeleteObject(ctx context.Context, name string) error
	// OpenSubstore returns the subdirectory or deeper prefix with name, and sends no request. Once
	// that has an object, ListObjects returns its name, in S3 with a slash at the end.
	OpenSubstore(name string) Store
	// DeleteSubstore deletes all objects of a substore that has no substore itself, in any order.
	DeleteSubstore(ctx context.Context, name string) error
}

// TemporarySuffix ends the name of a write that is in progress or was interrupted.
const TemporarySuffix = ".partial"

func checkObjectSize(name string, objectBytes int64, maxBytes int) error {
	if objectBytes > int64(maxBytes) {
		return fmt.Errorf("object=%s has object_bytes=%d, which exceeds max_bytes=%d", name, objectBytes, maxBytes)
	}
	return nil
}

// DeleteObjects deletes several objects at a time.
func DeleteObjects(ctx context.Context, store Store, names []string) error {
	const parallelism = 16
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, name := range names {
		if groupContext.Err() == nil {
			group.Go(func() error { return store.DeleteObject(groupContext, name) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

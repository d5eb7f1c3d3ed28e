package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// readChunkBytes is the size of one ranged read. No response stays open while the caller
// works, and a broken connection repeats only one chunk.
const readChunkBytes = 8 << 20

// bucket is a Store below one prefix of an S3 bucket. Each object is a single PUT, which allows
// 5 GB, so a killed process leaves no parts of a multipart upload behind.
type bucket struct {
	client *s3.Client
	// prefix is empty or ends with a slash.
	name, prefix string
	endpoint     string
	retryTimeout time.Duration
}

// chunk is consecutive bytes of an object.
type chunk struct {
	content     []byte
	objectBytes int64
	version     Version
}

// readChunk reads up to maxBytes from offset, reusing buffer.
func (b *bucket) readChunk(ctx context.Context, name string, offset int64, maxBytes int, buffer []byte) (result chunk, err error) {
	input := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(maxBytes)-1))}
	err = b.sendRequest(ctx, "read object="+name, func() error {
		output, err := b.client.GetObject(ctx, input)
		if getErrorCode(err) == "InvalidRange" && offset == 0 {
			// An empty object has no first byte.
			input.Range = nil
			output, err = b.client.GetObject(ctx, input)
		}
		if err != nil {
			return err
		}
		defer output.Body.Close()
		chunkBytes := aws.ToInt64(output.ContentLength)
		result = chunk{objectBytes: chunkBytes, version: Version(aws.ToString(output.ETag))}
		var first, last int64
		if output.ContentRange != nil {
			_, err = fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &first, &last, &result.objectBytes)
		}
		if err != nil || first != offset || chunkBytes < 0 || chunkBytes != min(int64(maxBytes), result.objectBytes-offset) || result.version == Absent {
			return fmt.Errorf("the response has content_length=%d content_range=%q etag=%q, expected an ETag and up to %d bytes from offset=%d",
				chunkBytes, aws.ToString(output.ContentRange), result.version, maxBytes, offset)
		}
		result.content = slices.Grow(buffer[:0], int(chunkBytes))[:chunkBytes]
		if _, err := io.ReadFull(output.Body, result.content); err != nil {
			return fmt.Errorf("%w: %w", errResponseInterrupted, err)
		}
		return nil
	})
	return result, err
}

// ReadObject implements Store.
func (b *bucket) ReadObject(ctx context.Context, name string, maxBytes int) ([]byte, Version, error) {
	result, err := b.readChunk(ctx, name, 0, maxBytes+1, nil)
	if err == nil {
		err = checkObjectSize(name, result.objectBytes, maxBytes)
	}
	if err != nil {
		return nil, Absent, err
	}
	return result.content, result.version, nil
}

// OpenObject implements Store.
func (b *bucket) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	first, err := b.readChunk(ctx, name, 0, readChunkBytes, nil)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(&objectReader{ctx: ctx, bucket: b, name: name, current: first, unread: first.content}), nil
}

type objectReader struct {
	ctx     context.Context
	bucket  *bucket
	name    string
	current chunk
	// unread is the end of current.content, and starts at offset in the object.
	unread []byte
	offset int64
}

func (r *objectReader) Read(output []byte) (int, error) {
	if r.offset == r.current.objectBytes {
		return 0, io.EOF
	}
	if len(r.unread) == 0 {
		next, err := r.bucket.readChunk(r.ctx, r.name, r.offset, readChunkBytes, r.current.content)
		if err != nil {
			return 0, err
		}
		if next.version != r.current.version {
			return 0, fmt.Errorf("read object=%s at offset=%d: %w", r.name, r.offset, ErrConflict)
		}
		r.current, r.unread = next, next.content
	}
	byteCount := copy(output, r.unread)
	r.unread = r.unread[byteCount:]
	r.offset += int64(byteCount)
	return byteCount, nil
}

// PutObject implements Store.
func (b *bucket) PutObject(ctx context.Context, name string, content []byte, expected Version) (version Version, err error) {
	digest := md5.Sum(content)
	input := &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + name), ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:]))}
	if expected == Absent {
		input.IfNoneMatch = new("*")
	} else {
		input.IfMatch = new(string(expected))
	}
	attemptCount := 0
	err = b.sendRequest(ctx, "write object="+name, func() error {
		attemptCount++
		input.Body = bytes.NewReader(content)
		output, err := b.client.PutObject(ctx, input)
		if err == nil {
			version = Version(aws.ToString(output.ETag))
		} else if code := getErrorCode(err); code == "PreconditionFailed" || code == "NoSuchKey" {
			return ErrConflict
		}
		return err
	})
	if !errors.Is(err, ErrConflict) || attemptCount == 1 {
		return version, err
	}
	// The conflict may be with an earlier attempt whose response was lost.
	stored, readErr := b.readChunk(ctx, name, 0, len(content)+1, nil)
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
		return Absent, readErr
	}
	if readErr != nil || !bytes.Equal(stored.content, content) {
		return Absent, err
	}
	return stored.version, nil
}

// ListObjects implements Store. A deeper prefix appears as one name that ends with a slash.
func (b *bucket) ListObjects(ctx context.Context) (names []string, err error) {
	pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, Delimiter: new("/")})
	addKey := func(key *string) {
		// Consoles create an empty object for the prefix itself.
		if name := strings.TrimPrefix(aws.ToString(key), b.prefix); name != "" {
			names = append(names, name)
		}
	}
	for pages.HasMorePages() && err == nil {
		err = b.sendRequest(ctx, "list the objects", func() error {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return err
			}
			for _, object := range page.Contents {
				addKey(object.Key)
			}
			for _, deeper := range page.CommonPrefixes {
				addKey(deeper.Prefix)
			}
			return nil
		})
	}
	return names, err
}

// DeleteObject implements Store.
func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	err := b.sendRequest(ctx, "delete object="+name, func() error {
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + name)})
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// OpenSubstore implements Store.
func (b *bucket) OpenSubstore(name string) Store {
	substore := *b
	substore.prefix += name + "/"
	return &substore
}

// DeleteSubstore implements Store.
func (b *bucket) DeleteSubstore(ctx context.Context, name string) error {
	substore := b.OpenSubstore(name)
	names, err := substore.ListObjects(ctx)
	if err != nil {
		return err
	}
	return DeleteObjects(ctx, substore, names)
}

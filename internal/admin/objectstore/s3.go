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
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// readChunkBytes is the size of one ranged read. No response stays open while the caller
// works, and a broken connection repeats only one chunk.
const readChunkBytes = 8 << 20

const prefixAdvice = "some servers cannot list a prefix with a backslash, a control character or invalid UTF-8"

// bucket is a Store below one prefix of an S3 bucket. Each object is a single PUT, which allows
// 5 GB, so a killed process leaves no parts of a multipart upload behind.
type bucket struct {
	client *s3.Client
	// prefix is empty or ends with a slash.
	name, prefix string
	endpoint     string
	retryTimeout time.Duration
	// credentialsFile is the cache of that file, or nil for static keys.
	credentialsFile *aws.CredentialsCache
	// largeHedges has one slot, which all substores share. More hedges would take a slow link from the first attempts.
	largeHedges chan struct{}
}

// chunk is consecutive bytes of an object.
type chunk struct {
	content     []byte
	objectBytes int64
	version     Version
}

// readChunk reads up to maxBytes from offset, reusing buffer.
func (b *bucket) readChunk(ctx context.Context, name string, offset int64, maxBytes int, buffer []byte) (chunk, error) {
	// Only the first attempt gets the buffer, because two may run at once.
	var isBufferTaken atomic.Bool
	return sendRequest(ctx, b, "read object="+name, min(maxBytes, readChunkBytes), func(ctx context.Context) (result chunk, err error) {
		input := &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + name), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(maxBytes)-1))}
		output, err := b.client.GetObject(ctx, input)
		if getErrorCode(err) == "InvalidRange" && offset == 0 {
			// An empty object has no first byte.
			input.Range = nil
			output, err = b.client.GetObject(ctx, input)
		}
		if err != nil {
			return result, err
		}
		defer output.Body.Close()
		chunkBytes := aws.ToInt64(output.ContentLength)
		result = chunk{objectBytes: chunkBytes, version: Version(aws.ToString(output.ETag))}
		var first, last int64
		if output.ContentRange != nil {
			_, err = fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &first, &last, &result.objectBytes)
		}
		if err != nil || first != offset || chunkBytes < 0 || chunkBytes != min(int64(maxBytes), result.objectBytes-offset) || result.version == Absent {
			return result, fmt.Errorf("the response has content_length=%d content_range=%q etag=%q, expected an ETag and up to %d bytes from offset=%d",
				chunkBytes, aws.ToString(output.ContentRange), result.version, maxBytes, offset)
		}
		if !isBufferTaken.Swap(true) {
			result.content = buffer[:0]
		}
		result.content = slices.Grow(result.content, int(chunkBytes))[:chunkBytes]
		if _, err := io.ReadFull(output.Body, result.content); err != nil {
			return result, fmt.Errorf("%w: %w", errResponseInterrupted, err)
		}
		return result, nil
	})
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
func (b *bucket) PutObject(ctx context.Context, name string, content []byte, expected Version) (Version, error) {
	digest := md5.Sum(content)
	version, err := sendRequest(ctx, b, "write object="+name, len(content), func(ctx context.Context) (Version, error) {
		input := &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + name), ContentMD5: new(base64.StdEncoding.EncodeToString(digest[:])), Body: bytes.NewReader(content)}
		if expected == Absent {
			input.IfNoneMatch = new("*")
		} else {
			input.IfMatch = new(string(expected))
		}
		output, err := b.client.PutObject(ctx, input)
		if err == nil {
			return Version(aws.ToString(output.ETag)), nil
		}
		if code := getErrorCode(err); code == "PreconditionFailed" || code == "NoSuchKey" {
			return Absent, nil
		}
		return Absent, err
	})
	if err != nil || version != Absent {
		return version, err
	}
	// A conflict may be with an earlier attempt, also one of a proxy. A success without an ETag may not come from the store.
	stored, err := b.readChunk(ctx, name, 0, len(content)+1, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Absent, err
	}
	if err != nil || !bytes.Equal(stored.content, content) {
		return Absent, fmt.Errorf("write object=%s at s3_endpoint=%s: %w", name, b.endpoint, ErrConflict)
	}
	return stored.version, nil
}

// ListObjects implements Store. A deeper prefix appears as one name that ends with a slash.
func (b *bucket) ListObjects(ctx context.Context) (names []string, err error) {
	var token *string
	usedTokens := map[string]bool{"": true}
	for {
		page, err := sendRequest(ctx, b, "list the objects", 0, func(ctx context.Context) (*s3.ListObjectsV2Output, error) {
			page, err := b.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, Delimiter: new("/"), ContinuationToken: token})
			// The library decodes an empty body, or a proxy's HTML page, as an empty listing.
			if err == nil && (page.IsTruncated == nil || (*page.IsTruncated && usedTokens[aws.ToString(page.NextContinuationToken)])) {
				err = fmt.Errorf("%w: the listing has neither its end nor a new continuation token", errResponseInterrupted)
			}
			return page, err
		})
		if err != nil {
			return nil, err
		}
		for _, key := range listKeys(page) {
			name, hasPrefix := strings.CutPrefix(key, b.prefix)
			if !hasPrefix {
				return nil, fmt.Errorf("the listing at s3_endpoint=%s has a key outside the location; %s", b.endpoint, prefixAdvice)
			}
			// Consoles create an empty object for the prefix itself.
			if name != "" {
				names = append(names, name)
			}
		}
		if !*page.IsTruncated {
			return names, nil
		}
		token = page.NextContinuationToken
		usedTokens[*token] = true
	}
}

func listKeys(page *s3.ListObjectsV2Output) (keys []string) {
	for _, object := range page.Contents {
		keys = append(keys, aws.ToString(object.Key))
	}
	for _, deeper := range page.CommonPrefixes {
		keys = append(keys, aws.ToString(deeper.Prefix))
	}
	return keys
}

// DeleteObject implements Store.
func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	_, err := sendRequest(ctx, b, "delete object="+name, 0, func(ctx context.Context) (*s3.DeleteObjectOutput, error) {
		return b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + name)})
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

// Package objectstore keeps immutable objects in a directory or an S3 bucket.
//
// The key of an object ends in the SHA-256 hash of its contents, and every read checks it. So two writers
// of one key write the same bytes, and damage is never returned as data. A Bucket is safe for concurrent use.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"strings"

	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// ErrMissing and ErrDamaged are the causes of a failed Read that writing the object again repairs.
var (
	ErrMissing = errors.New("is missing")
	ErrDamaged = errors.New("is damaged")
)

// Bucket is an open object store.
type Bucket struct {
	blobs *blob.Bucket
	// directory is empty for S3.
	directory string
}

// Open opens a directory's path, a file:// URL or an s3:// URL. With mayCreate it creates a missing directory.
func Open(ctx context.Context, location string, mayCreate bool) (*Bucket, error) {
	if !strings.Contains(location, "://") {
		return openDirectory(location, mayCreate)
	}
	switch parsed, err := url.Parse(location); {
	case err != nil:
		return nil, err
	case parsed.Scheme == fileblob.Scheme && (parsed.Host != "" || parsed.RawQuery != "" || parsed.Fragment != ""):
		return nil, fmt.Errorf("%s must be file:// and an absolute path, such as file:///srv/backup", location)
	case parsed.Scheme == fileblob.Scheme:
		return openDirectory(parsed.Path, mayCreate)
	case parsed.Scheme == s3blob.Scheme:
		return openS3(ctx, parsed)
	default:
		return nil, fmt.Errorf("%s has scheme %q, expected a directory, file:// or s3://", location, parsed.Scheme)
	}
}

func openDirectory(directory string, mayCreate bool) (*Bucket, error) {
	if directory == "" {
		return nil, errors.New("the directory's path is empty")
	}
	if mayCreate {
		if err := (vfs.OS{}).MakeDirectory(directory); err != nil {
			return nil, err
		}
	}
	// fileblob does not list a root that is a symbolic link.
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return nil, err
	}
	blobs, err := fileblob.OpenBucket(directory, nil)
	return &Bucket{blobs, directory}, err
}

func openS3(ctx context.Context, location *url.URL) (*Bucket, error) {
	blobs, err := new(s3blob.URLOpener).OpenBucketURL(ctx, location)
	// The opener ignores the URL's path.
	if prefix := strings.Trim(location.Path, "/"); err == nil && prefix != "" {
		blobs = blob.PrefixedBucket(blobs, prefix+"/")
	}
	return &Bucket{blobs: blobs}, err
}

// Close releases the Bucket's connections.
func (b *Bucket) Close() error { return b.blobs.Close() }

// Write durably stores data under keyPrefix and its hash, unless an intact copy is there. It returns the key.
func (b *Bucket) Write(ctx context.Context, keyPrefix string, data []byte) (key string, err error) {
	key = keyPrefix + chain.ComputeHash(data).String()
	if _, err := b.Read(ctx, key); !IsRepairable(err) {
		return key, err
	}
	if b.directory != "" { // fileblob syncs nothing, and its files are readable by all users.
		return key, statefile.Write(vfs.OS{}, filepath.Join(b.directory, key), data)
	}
	return key, b.blobs.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
}

// Read returns the contents of the object key.
func (b *Bucket) Read(ctx context.Context, key string) ([]byte, error) {
	switch data, err := b.blobs.ReadAll(ctx, key); {
	case gcerrors.Code(err) == gcerrors.NotFound:
		return nil, fmt.Errorf("object %s %w", key, ErrMissing)
	case err != nil:
		return nil, fmt.Errorf("read object %s: %w", key, err)
	case !strings.HasSuffix(key, chain.ComputeHash(data).String()):
		return nil, fmt.Errorf("object %s %w: its %d bytes do not have the hash in its name", key, ErrDamaged, len(data))
	default:
		return data, nil
	}
}

// ListKeys returns the keys that begin with keyPrefix, in ascending order. It omits files that are no objects.
func (b *Bucket) ListKeys(ctx context.Context, keyPrefix string) (keys []string, err error) {
	hashLength := len(chain.Hash{}.String())
	for objects := b.blobs.List(&blob.ListOptions{Prefix: keyPrefix}); ; {
		object, err := objects.Next(ctx)
		if errors.Is(err, io.EOF) {
			return keys, nil
		} else if err != nil {
			return nil, fmt.Errorf("list %s: %w", keyPrefix, err)
		}
		if new(chain.Hash).UnmarshalText([]byte(object.Key[max(0, len(object.Key)-hashLength):])) == nil {
			keys = append(keys, object.Key)
		}
	}
}

// IsRepairable reports whether err is ErrMissing or ErrDamaged.
func IsRepairable(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

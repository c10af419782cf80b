// Package objectstore keeps immutable objects in a directory or an S3 bucket.
//
// The key of an object ends in the SHA-256 hash of its contents, and Read checks it. So two writers
// of one key write the same bytes, and damage is never returned as data. A Bucket is safe for concurrent use.
package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/aws/smithy-go"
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

// maxObjectBytes is above the size of the largest table of accounts.
const maxObjectBytes = 8 << 30

// s3Parameters are those of s3blob.URLOpener. None holds a secret.
var s3Parameters = []string{
	"region", "endpoint", "use_path_style", "s3ForcePathStyle", "hostname_immutable", "disable_https", "profile", "anonymous", "dualstack", "fips", "accelerate",
	"role", "role_session_name", "role_duration", "web_identity_token_file", "ssetype", "kmskeyid",
	"rate_limiter_capacity", "request_checksum_calculation", "response_checksum_validation", "awssdk",
}

// Bucket is an open object store.
type Bucket struct {
	blobs *blob.Bucket
	files vfs.FileSystem
	// directory is empty for S3.
	directory string
}

// parseLocation returns the directory of a path or a file:// URL, or else an s3:// URL. No error repeats a URL, which may hold a secret.
func parseLocation(location string) (directory string, bucket *url.URL, err error) {
	switch parsed, err := url.Parse(location); {
	case location == "":
		return "", nil, errors.New("the directory's path is empty")
	case !strings.Contains(location, "://"):
		return location, nil, nil
	case err != nil:
		return "", nil, errors.New("the URL is malformed, expected file:///PATH or s3://BUCKET/PREFIX?region=REGION&endpoint=URL")
	case parsed.Scheme == fileblob.Scheme && (parsed.User != nil || parsed.Host != "" || parsed.Path == "" || parsed.RawQuery != "" || parsed.Fragment != ""):
		return "", nil, errors.New("the URL must be file:// and an absolute path, such as file:///srv/backup")
	case parsed.Scheme == fileblob.Scheme:
		return parsed.Path, nil, nil
	case parsed.Scheme == s3blob.Scheme:
		return "", parsed, checkS3URL(parsed)
	default:
		return "", nil, fmt.Errorf("the URL has scheme %q, expected a directory, file:// or s3://", parsed.Scheme)
	}
}

func checkS3URL(location *url.URL) error {
	const advice = "pass credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in a profile"
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil || location.Host == "" || location.Fragment != "" {
		return errors.New("the URL is malformed, expected s3://BUCKET/PREFIX?region=REGION&endpoint=URL")
	}
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || location.User != nil || location.Port() != "" || strings.Contains(query.Get("endpoint"), "@") || endpoint.RawQuery != "" {
		return errors.New("the URL and its endpoint must have no user, password or token, and the bucket no port: " + advice)
	}
	for name, values := range query {
		if !slices.Contains(s3Parameters, name) || len(values) > 1 {
			return fmt.Errorf("the URL has an unknown or repeated parameter, expected only %s: %s", strings.Join(s3Parameters, ", "), advice)
		}
	}
	return nil
}

// NormalizeLocations returns the URLs of locations of Open, which hold no credential. It fails if two name one store,
// as far as that shows without accessing them.
func NormalizeLocations(locations []string) (urls []string, err error) {
	isNamed := map[string]bool{}
	for index, location := range locations {
		normalized, err := normalizeLocation(location)
		if err != nil {
			return nil, fmt.Errorf("store %d: %w", index+1, err)
		}
		parsed, _ := url.Parse(normalized)
		identity := strings.Join([]string{parsed.Scheme, parsed.Host, parsed.Path, strings.TrimRight(parsed.Query().Get("endpoint"), "/")}, " ")
		if isNamed[identity] {
			return nil, fmt.Errorf("%s is named twice, but counts as one copy", normalized)
		}
		urls, isNamed[identity] = append(urls, normalized), true
	}
	return urls, nil
}

func normalizeLocation(location string) (string, error) {
	directory, bucket, err := parseLocation(location)
	if err != nil {
		return "", err
	} else if bucket != nil {
		bucket.Path, bucket.RawPath = strings.TrimRight(bucket.Path, "/"), ""
		return bucket.String(), nil
	}
	directory, err = filepath.Abs(directory)
	return (&url.URL{Scheme: fileblob.Scheme, Path: directory}).String(), err
}

// Open opens a directory's path, a file:// URL or an s3:// URL. With mayCreate it creates a missing directory.
// Writes to a directory go through files.
func Open(ctx context.Context, files vfs.FileSystem, location string, mayCreate bool) (*Bucket, error) {
	directory, bucket, err := parseLocation(location)
	if err != nil {
		return nil, err
	} else if bucket != nil {
		return openS3(ctx, bucket)
	}
	if mayCreate {
		if err := files.MakeDirectory(directory); err != nil {
			return nil, err
		}
	}
	// fileblob does not list a root that is a symbolic link.
	if directory, err = filepath.EvalSymlinks(directory); err != nil {
		return nil, err
	}
	blobs, err := fileblob.OpenBucket(directory, &fileblob.Options{Metadata: fileblob.MetadataDontWrite})
	return &Bucket{blobs, files, directory}, err
}

func openS3(ctx context.Context, location *url.URL) (*Bucket, error) {
	// The SDK would log a warning for each partial read, which has no checksum. The hash in the key replaces that.
	query := location.Query()
	query.Set("response_checksum_validation", "when_required")
	location.RawQuery = query.Encode()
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
	if err := b.checkObject(ctx, key); !IsRepairable(err) {
		return key, err
	}
	if b.directory != "" { // fileblob syncs nothing, and its files are readable by all users.
		err = statefile.Write(b.files, filepath.Join(b.directory, key), data)
	} else {
		err = b.blobs.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
	}
	return key, b.convertError("write object", key, err)
}

// checkObject is Read in constant memory, without the contents.
func (b *Bucket) checkObject(ctx context.Context, key string) error {
	hasher := sha256.New()
	if err := b.blobs.Download(ctx, key, hasher, nil); err != nil {
		return b.convertError("read object", key, err)
	}
	return checkHash(key, chain.Hash(hasher.Sum(nil)))
}

func checkHash(key string, hash chain.Hash) error {
	if !strings.HasSuffix(key, hash.String()) {
		return fmt.Errorf("object %s %w: its bytes do not have the hash in its name", key, ErrDamaged)
	}
	return nil
}

// Read returns the contents of the object key.
func (b *Bucket) Read(ctx context.Context, key string) ([]byte, error) {
	data, err := b.ReadRange(ctx, key, 0, -1)
	if err == nil {
		err = checkHash(key, chain.ComputeHash(data))
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// ReadRange returns length bytes of the object key from offset on, or all for length -1, with one request. The caller must verify them.
func (b *Bucket) ReadRange(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	reader, err := b.blobs.NewRangeReader(ctx, key, offset, length, nil)
	if err != nil {
		return nil, b.convertError("read object", key, err)
	}
	defer func() { _ = reader.Close() }() // The reads have reported any error.
	if length < 0 {
		length = reader.Size()
	}
	if offset+length > reader.Size() {
		return nil, fmt.Errorf("object %s %w: it has %d bytes, expected at least %d", key, ErrDamaged, reader.Size(), offset+length)
	} else if length > maxObjectBytes {
		return nil, fmt.Errorf("object %s %w: it has %d bytes, expected at most %d", key, ErrDamaged, length, int64(maxObjectBytes))
	}
	data := make([]byte, length)
	_, err = io.ReadFull(reader, data)
	return data, b.convertError("read object", key, err)
}

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
}

// ListObjects returns the objects whose keys begin with keyPrefix, in ascending order. It omits files that are no objects.
func (b *Bucket) ListObjects(ctx context.Context, keyPrefix string) (listed []Object, err error) {
	hashLength := len(chain.Hash{}.String())
	for objects := b.blobs.List(&blob.ListOptions{Prefix: keyPrefix}); ; {
		object, err := objects.Next(ctx)
		if errors.Is(err, io.EOF) {
			return listed, b.checkDirectory()
		} else if err != nil {
			return nil, b.convertError("list", keyPrefix, err)
		}
		if new(chain.Hash).UnmarshalText([]byte(object.Key[max(0, len(object.Key)-hashLength):])) == nil {
			listed = append(listed, Object{object.Key, object.Size})
		}
	}
}

// checkDirectory tells a directory that is gone from an empty one, which fileblob does not.
func (b *Bucket) checkDirectory() (err error) {
	if b.directory != "" {
		_, err = os.Stat(b.directory)
	}
	return err
}

// convertError keeps only the code of a server's error, since its message may repeat the request's credentials.
func (b *Bucket) convertError(action, key string, err error) error {
	serverError, isFromServer := errors.AsType[smithy.APIError](err)
	switch {
	case err == nil:
		return nil
	case isFromServer && serverError.ErrorCode() == "InvalidRange":
		return fmt.Errorf("object %s %w: it is truncated", key, ErrDamaged)
	case gcerrors.Code(err) == gcerrors.NotFound && (!isFromServer || serverError.ErrorCode() != "NoSuchBucket"):
		return cmp.Or(b.checkDirectory(), fmt.Errorf("object %s %w", key, ErrMissing))
	case isFromServer:
		return fmt.Errorf("%s %s: the server answered %.64q", action, key, serverError.ErrorCode())
	}
	return fmt.Errorf("%s %s: %w", action, key, err)
}

// IsRepairable reports whether err is ErrMissing or ErrDamaged.
func IsRepairable(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

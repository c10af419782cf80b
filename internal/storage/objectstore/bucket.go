// Package objectstore keeps immutable objects in a directory or an S3 bucket.
//
// The key of an object ends in the SHA-256 hash of its contents, and Read checks it. So two writers
// of one key write the same bytes, and damage is never returned as data. A Bucket is safe for concurrent use.
// Each of its calls has a timeout, and is repeated after a failure.
package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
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

// abortTimeout bounds the request that deletes the parts of a failed upload.
const abortTimeout = 2 * time.Second

// schemePattern matches a location that begins like a URL.
var schemePattern = regexp.MustCompile(`^(?i:s3|file):|^[A-Za-z][A-Za-z0-9+.-]*:/`)

// s3Parameters are those of s3blob.URLOpener. None holds a secret.
var s3Parameters = []string{
	"region", "endpoint", "use_path_style", "s3ForcePathStyle", "hostname_immutable", "disable_https", "profile", "anonymous", "dualstack", "fips", "accelerate",
	"role", "role_session_name", "role_duration", "web_identity_token_file", "ssetype", "kmskeyid",
	"rate_limiter_capacity", "request_checksum_calculation", "response_checksum_validation", "awssdk",
}

// Bucket is an object store. It holds no resource that needs closing.
type Bucket struct {
	files vfs.FileSystem
	// Either directory or s3URL is set.
	directory string
	s3URL     *url.URL
	// blobs is nil before the first call, and after one that has failed.
	blobs atomic.Pointer[blob.Bucket]
	calls chan struct{}
}

// parseLocation returns the directory of a path or a file:// URL, or else an s3:// URL. No error repeats a URL, which may hold a secret.
func parseLocation(location string) (directory string, bucket *url.URL, err error) {
	switch parsed, err := url.Parse(location); {
	case location == "":
		return "", nil, errors.New("the directory's path is empty")
	case !strings.Contains(location, "://") && !schemePattern.MatchString(location):
		return location, nil, nil
	case err != nil || !strings.Contains(location, "://"):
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

// New returns the Bucket at a directory's path, a file:// URL or an s3:// URL, without accessing it.
// Writes to a directory go through files.
func New(files vfs.FileSystem, location string) (*Bucket, error) {
	directory, s3URL, err := parseLocation(location)
	return &Bucket{files: files, directory: directory, s3URL: s3URL, calls: make(chan struct{}, maxCalls)}, err
}

// Open is New, and fails unless a directory exists. With mayCreate it creates a missing one.
func Open(ctx context.Context, files vfs.FileSystem, location string, mayCreate bool) (*Bucket, error) {
	b, err := New(files, location)
	if err != nil {
		return nil, err
	}
	if mayCreate && b.directory != "" {
		if err := files.MakeDirectory(b.directory); err != nil {
			return nil, err
		}
	}
	_, err = callBucket(ctx, b, func(attempt) (struct{}, error) { return struct{}{}, nil })
	return b, err
}

func (b *Bucket) openBlobs(ctx context.Context) (blobs *blob.Bucket, err error) {
	if blobs = b.blobs.Load(); blobs != nil {
		return blobs, nil
	} else if b.s3URL != nil {
		blobs, err = openS3(ctx, *b.s3URL)
	} else {
		blobs, err = fileblob.OpenBucket(b.directory, &fileblob.Options{Metadata: fileblob.MetadataDontWrite})
	}
	if err == nil {
		b.blobs.Store(blobs)
	}
	return blobs, err
}

func openS3(ctx context.Context, location url.URL) (*blob.Bucket, error) {
	// The SDK would log a warning for each partial read, which has no checksum. The hash in the key replaces that.
	query := location.Query()
	query.Set("response_checksum_validation", "when_required")
	location.RawQuery = query.Encode()
	blobs, err := new(s3blob.URLOpener).OpenBucketURL(ctx, &location)
	// The opener ignores the URL's path.
	if prefix := strings.Trim(location.Path, "/"); err == nil && prefix != "" {
		blobs = blob.PrefixedBucket(blobs, prefix+"/")
	}
	return blobs, err
}

// FormatKey returns the key under which Write stores data.
func FormatKey(keyPrefix string, data []byte) string {
	return keyPrefix + chain.ComputeHash(data).String()
}

// Write durably stores data under keyPrefix and its hash, unless an intact copy is there. It returns the key.
func (b *Bucket) Write(ctx context.Context, keyPrefix string, data []byte) (key string, err error) {
	key = FormatKey(keyPrefix, data)
	_, err = callBucket(ctx, b, func(a attempt) (none struct{}, err error) {
		if err := b.checkObject(a, key); err == nil {
			return none, b.syncObject(key)
		} else if !IsRepairable(err) {
			return none, err
		}
		if a.extendTimeout(time.Duration(len(data)/minWriteBytesPerSecond) * time.Second); b.s3URL != nil {
			err = uploadObject(a, key, data)
		} else { // fileblob syncs nothing, and its files are readable by all users.
			err = statefile.Write(b.files, filepath.Join(b.directory, key), data)
		}
		return none, b.convertError("write object", key, err)
	})
	return key, err
}

// uploadObject replaces the uploader of s3blob, which would send the abort of a multipart upload with the canceled context.
func uploadObject(a attempt, key string, data []byte) error {
	var client *s3.Client
	a.blobs.As(&client)
	return a.blobs.WriteAll(a.ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream", BeforeWrite: func(as func(any) bool) error {
		var uploader *transfermanager.Client
		as(&uploader)
		*uploader = *transfermanager.New(client, func(options *transfermanager.Options) {
			options.RequestChecksumCalculation, options.FailTimeout = client.Options().RequestChecksumCalculation, abortTimeout
		})
		return nil
	}})
}

// Sync makes the object key survive a power loss. A read may find a file whose writer ended before it had synced it.
func (b *Bucket) Sync(ctx context.Context, key string) error {
	_, err := callBucket(ctx, b, func(attempt) (struct{}, error) { return struct{}{}, b.syncObject(key) })
	return err
}

func (b *Bucket) syncObject(key string) error {
	if b.s3URL != nil {
		return nil
	}
	filePath := filepath.Join(b.directory, key)
	file, err := b.files.Open(filePath, vfs.ReadOnly)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), b.files.SyncDirectory(filepath.Dir(filePath)))
}

// ReadFromDisk is Read for a caller that verifies the stored copy. It first evicts a local file from the page cache.
func (b *Bucket) ReadFromDisk(ctx context.Context, key string) ([]byte, error) {
	return b.readChecked(ctx, key, b.s3URL == nil)
}

// evictObject is only advice, so the next read reports any error.
func (b *Bucket) evictObject(key string) {
	if file, err := b.files.Open(filepath.Join(b.directory, key), vfs.ReadOnly); err == nil {
		file.DropCache(maxObjectBytes)
		_ = file.Close()
	}
}

// checkObject is Read in constant memory, without the contents.
func (b *Bucket) checkObject(a attempt, key string) error {
	reader, err := a.blobs.NewReader(a.ctx, key, nil)
	if err != nil {
		return b.convertError("read object", key, err)
	}
	defer func() { _ = reader.Close() }() // The reads have reported any error.
	hasher := sha256.New()
	if _, err := io.Copy(hasher, progressReader{a, reader}); err != nil {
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
	return b.readChecked(ctx, key, false)
}

func (b *Bucket) readChecked(ctx context.Context, key string, evictsFile bool) ([]byte, error) {
	data, err := callBucket(ctx, b, func(a attempt) ([]byte, error) {
		if evictsFile {
			b.evictObject(key)
		}
		return b.readRange(a, key, 0, -1)
	})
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
	return callBucket(ctx, b, func(a attempt) ([]byte, error) { return b.readRange(a, key, offset, length) })
}

func (b *Bucket) readRange(a attempt, key string, offset, length int64) ([]byte, error) {
	reader, err := a.blobs.NewRangeReader(a.ctx, key, offset, length, nil)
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
	_, err = io.ReadFull(progressReader{a, reader}, data)
	return data, b.convertError("read object", key, err)
}

// Object is an entry of a listing.
type Object struct {
	Key  string
	Size int64
}

// ListObjects returns the objects directly below keyPrefix, which ends in a slash, in ascending order. It omits the names
// that do not end in a hash. Those that remain may still be stray files, so the caller must skip a key that it cannot parse.
func (b *Bucket) ListObjects(ctx context.Context, keyPrefix string) ([]Object, error) {
	list := b.listDirectory
	if b.s3URL != nil {
		list = b.listS3
	}
	listed, err := callBucket(ctx, b, func(a attempt) ([]Object, error) { return list(a, keyPrefix) })
	hashLength := len(chain.Hash{}.String())
	return slices.DeleteFunc(listed, func(object Object) bool {
		return new(chain.Hash).UnmarshalText([]byte(object.Key[max(0, len(object.Key)-hashLength):])) != nil
	}), err
}

func (b *Bucket) listS3(a attempt, keyPrefix string) (listed []Object, err error) {
	for objects := a.blobs.List(&blob.ListOptions{Prefix: keyPrefix}); ; a.extendTimeout(0) {
		object, err := objects.Next(a.ctx)
		if errors.Is(err, io.EOF) {
			return listed, nil
		} else if err != nil {
			return nil, b.convertError("list", keyPrefix, err)
		}
		listed = append(listed, Object{object.Key, object.Size})
	}
}

// listDirectory does not use fileblob, whose listing omits whatever it fails to read.
func (b *Bucket) listDirectory(_ attempt, keyPrefix string) (listed []Object, err error) {
	directory := filepath.Join(b.directory, keyPrefix)
	if _, err := os.Lstat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, b.checkDirectory()
	}
	entries, err := b.files.ListFiles(directory)
	for _, entry := range entries {
		listed = append(listed, Object{keyPrefix + entry.Name, entry.Size})
	}
	return listed, err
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

package objectstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore/objectstoretest"
)

func openTestBucket(t *testing.T, location string) *Bucket {
	bucket, err := Open(t.Context(), vfs.OS{}, location, true)
	require.NoError(t, err)
	return bucket
}

func checkBucketContract(t *testing.T, bucket *Bucket) {
	ctx, data := t.Context(), []byte("contents")
	key, err := bucket.Write(ctx, "kind/name-", data)
	require.NoError(t, err)
	require.NoError(t, bucket.blobs.Load().WriteAll(ctx, "kind/.DS_Store", nil, nil))
	keys, err := bucket.ListObjects(ctx, "kind/")
	require.NoError(t, err)
	require.Equal(t, []Object{{key, int64(len(data))}}, keys)
	part, err := bucket.ReadRange(ctx, key, 3, 4)
	require.NoError(t, err)
	require.Equal(t, "tent", string(part))
	for _, offset := range []int64{6, 20} {
		_, err = bucket.ReadRange(ctx, key, offset, 4)
		require.ErrorIs(t, err, ErrDamaged)
	}

	require.NoError(t, bucket.blobs.Load().WriteAll(ctx, key, []byte("Contents"), nil))
	_, err = bucket.Read(ctx, key)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = bucket.Write(ctx, "kind/name-", data)
	require.NoError(t, err)
	repaired, err := bucket.Read(ctx, key)
	require.NoError(t, err)
	require.Equal(t, data, repaired)

	require.NoError(t, bucket.blobs.Load().Delete(ctx, key))
	_, err = bucket.Read(ctx, key)
	require.ErrorIs(t, err, ErrMissing)
}

func TestDirectoryBucket(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	for _, location := range []string{filepath.Join(t.TempDir(), "new", "100% of #1?"), "file://" + t.TempDir(), link} {
		checkBucketContract(t, openTestBucket(t, location))
	}
}

func TestObjectInADirectoryIsPrivate(t *testing.T) {
	directory := t.TempDir()
	key, err := openTestBucket(t, directory).Write(t.Context(), "seed-", []byte("secret"))
	require.NoError(t, err)
	info, err := os.Stat(filepath.Join(directory, key))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestInvalidLocationIsRefused(t *testing.T) {
	for location, expected := range map[string]string{
		"": "empty", "gs://bucket": `scheme "gs"`, "file://relative/path": "absolute path", "s3:/bucket/prefix": "malformed", "s3:bucket": "malformed", "gs:/bucket": "malformed",
		filepath.Join(t.TempDir(), "absent"): "no such file",
	} {
		_, err := Open(t.Context(), vfs.OS{}, location, false)
		require.ErrorContains(t, err, expected)
	}
}

func TestLocationsAreNormalizedAndHoldNoSecret(t *testing.T) {
	urls, err := NormalizeLocations([]string{"/srv/a b/", "s3://bucket/prefix/?region=r", "s3://bucket/prefix?endpoint=http://other"})
	require.NoError(t, err)
	require.Equal(t, []string{"file:///srv/a%20b", "s3://bucket/prefix?region=r", "s3://bucket/prefix?endpoint=http://other"}, urls)
	for _, locations := range [][]string{
		{"/srv/a", "file:///srv/b/../a"}, {"s3://bucket?region=a", "s3://bucket/?region=b"}, {"s3://key:hunter2@bucket"}, {"s3://key:hunter2/x@bucket"},
		{"s3://bucket?endpoint=http://key:hunter2@host"}, {"s3://bucket?secret_key=hunter2"}, {"file://key:hunter2@/srv"}, {"s3://key:123/hunter2@bucket"},
	} {
		_, err := NormalizeLocations(locations)
		require.Error(t, err, "%q", locations)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestS3Bucket(t *testing.T) {
	endpoint := objectstoretest.StartServer(t)
	openPrefix := func(prefix string) *Bucket {
		return openTestBucket(t, fmt.Sprintf("s3://%s/%s?endpoint=%s&use_path_style=true", objectstoretest.BucketName, prefix, endpoint))
	}
	other := openPrefix("other")
	clocktest.WaitUntil(t, time.Minute, "the server stores an object", func() bool {
		_, err := other.Write(t.Context(), "kind/name-", []byte("under another prefix"))
		return err == nil
	})
	checkBucketContract(t, openPrefix("network/daily"))
}

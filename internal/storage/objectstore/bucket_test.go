package objectstore

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/vfs"
)

func openTestBucket(t *testing.T, location string) *Bucket {
	bucket, err := Open(t.Context(), vfs.OS{}, location, true)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bucket.Close()) })
	return bucket
}

func checkBucketContract(t *testing.T, bucket *Bucket) {
	ctx, data := t.Context(), []byte("contents")
	key, err := bucket.Write(ctx, "kind/name-", data)
	require.NoError(t, err)
	require.NoError(t, bucket.blobs.WriteAll(ctx, "kind/.DS_Store", nil, nil))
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

	require.NoError(t, bucket.blobs.WriteAll(ctx, key, []byte("Contents"), nil))
	_, err = bucket.Read(ctx, key)
	require.ErrorIs(t, err, ErrDamaged)
	_, err = bucket.Write(ctx, "kind/name-", data)
	require.NoError(t, err)
	repaired, err := bucket.Read(ctx, key)
	require.NoError(t, err)
	require.Equal(t, data, repaired)

	require.NoError(t, bucket.blobs.Delete(ctx, key))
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
		"": "empty", "gs://bucket": `scheme "gs"`, "file://relative/path": "absolute path", filepath.Join(t.TempDir(), "absent"): "no such file",
	} {
		_, err := Open(t.Context(), vfs.OS{}, location, false)
		require.ErrorContains(t, err, expected)
	}
}

func TestS3Bucket(t *testing.T) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on the PATH")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := listener.Addr().String(), t.TempDir()
	require.NoError(t, listener.Close())
	require.NoError(t, os.Mkdir(filepath.Join(directory, "backups"), 0o700))
	for name, value := range map[string]string{
		"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "test-password", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": t.TempDir(),
		"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "test-password", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, directory)
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.

	openPrefix := func(prefix string) *Bucket {
		return openTestBucket(t, fmt.Sprintf("s3://backups/%s?endpoint=http://%s&use_path_style=true", prefix, address))
	}
	other := openPrefix("other")
	clocktest.WaitUntil(t, time.Minute, "the server stores an object", func() bool {
		_, err := other.Write(t.Context(), "kind/name-", []byte("under another prefix"))
		return err == nil
	})
	checkBucketContract(t, openPrefix("network/daily"))
}

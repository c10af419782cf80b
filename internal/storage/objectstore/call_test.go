package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

// openMockBucket returns a Bucket on handler, and a function that replaces the access key in its credentials file.
func openMockBucket(t *testing.T, handler http.HandlerFunc) (bucket *Bucket, setKeyID func(string)) {
	server, path := httptest.NewServer(handler), filepath.Join(t.TempDir(), "credentials")
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": os.DevNull, "AWS_ACCESS_KEY_ID": "", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	setKeyID = func(id string) {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = secret\n", id), 0o600))
	}
	setKeyID("first")
	return openTestBucket(t, "s3://bucket?region=us-east-1&use_path_style=true&endpoint="+server.URL), setKeyID
}

func TestReadSurvivesACutResponseAndANewKey(t *testing.T) {
	const contents = "contents"
	var isCut atomic.Bool
	bucket, setKeyID := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Authorization"), "Credential=second/") {
			http.Error(writer, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
			return
		}
		body := contents
		if writer.Header().Set("Content-Length", fmt.Sprint(len(body))); isCut.CompareAndSwap(false, true) {
			body = body[:3]
		}
		_, _ = io.WriteString(writer, body)
	})
	setKeyID("second")
	data, err := bucket.Read(t.Context(), FormatKey("name-", []byte(contents)))
	require.NoError(t, err)
	require.Equal(t, contents, string(data))
}

func TestCanceledUploadIsAborted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var isAborted atomic.Bool
	bucket, _ := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.Method {
		case http.MethodGet:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case http.MethodPost:
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case http.MethodPut:
			cancel()
		case http.MethodDelete:
			isAborted.Store(true)
		}
	})
	_, err := bucket.Write(ctx, "name-", make([]byte, 17<<20))
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, isAborted.Load())
}

// observedFiles counts the syncs of directories. Its first hangCount listings never return.
type observedFiles struct {
	vfs.OS
	ctx                  context.Context
	hangCount, syncCount atomic.Int64
}

func (f *observedFiles) ListFiles(directory string) ([]vfs.Entry, error) {
	if f.hangCount.Add(-1) >= 0 {
		<-f.ctx.Done()
	}
	return f.OS.ListFiles(directory)
}

func (f *observedFiles) SyncDirectory(path string) error {
	f.syncCount.Add(1)
	return f.OS.SyncDirectory(path)
}

func TestSilentCallTimesOutAndIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &observedFiles{ctx: t.Context()}
		bucket, err := New(files, t.TempDir())
		require.NoError(t, err)
		_, err = bucket.Write(t.Context(), "kind/", nil)
		require.NoError(t, err)
		files.hangCount.Store(2*maxAttempts - 1)
		startedAt := time.Now()
		_, err = bucket.ListObjects(t.Context(), "kind/")
		require.ErrorContains(t, err, "no answer")
		require.Equal(t, maxAttempts*stallTimeout, time.Since(startedAt))
		listed, err := bucket.ListObjects(t.Context(), "kind/")
		require.NoError(t, err)
		require.Len(t, listed, 1)
	})
}

func TestExistingObjectIsSynced(t *testing.T) {
	files, directory := &observedFiles{}, t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, FormatKey("name-", nil)), nil, 0o600))
	bucket, err := New(files, directory)
	require.NoError(t, err)
	_, err = bucket.Write(t.Context(), "name-", nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, files.syncCount.Load())
}

func TestListingThatFailsIsNotEmpty(t *testing.T) {
	directory, linked := t.TempDir(), filepath.Join(t.TempDir(), "linked")
	bucket := openTestBucket(t, directory)
	require.NoError(t, os.Symlink(linked, filepath.Join(directory, "kind")))
	_, err := bucket.ListObjects(t.Context(), "kind/")
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.Mkdir(linked, 0o700))
	key, err := bucket.Write(t.Context(), "kind/", nil)
	require.NoError(t, err)
	listed, err := bucket.ListObjects(t.Context(), "kind/")
	require.NoError(t, err)
	require.Equal(t, []Object{{Key: key}}, listed)
}

func TestReadFromDiskEvictsTheFileFirst(t *testing.T) {
	files := &evictionCounter{}
	bucket, err := New(files, t.TempDir())
	require.NoError(t, err)
	key, err := bucket.Write(t.Context(), "kind/", []byte("contents"))
	require.NoError(t, err)
	data, err := bucket.ReadFromDisk(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, "contents", string(data))
	require.EqualValues(t, 1, files.evictionCount.Load())
}

type evictionCounter struct {
	vfs.OS
	evictionCount atomic.Int64
}

type countedFile struct {
	vfs.File
	owner *evictionCounter
}

func (c *evictionCounter) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	file, err := c.OS.Open(path, mode)
	return countedFile{file, c}, err
}

func (f countedFile) DropCache(int64) { f.owner.evictionCount.Add(1) }

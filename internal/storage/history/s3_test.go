package history_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore/objectstoretest"
	"rowena.example/snownet/internal/storage/storetest"
)

func TestToolsAskASilentStoreOnce(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	directory, silentURL := t.TempDir(), "s3://bucket?region=us-east-1&anonymous=true&use_path_style=true&endpoint="+server.URL
	a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true, directory)
	for !a.IsOnlyInStores(tieredHeight - 30) {
		a.runUpdates(time.Millisecond)
	}
	a.restart(func() { a.options.Stores.URLs = []string{silentURL, "file://" + directory} })
	intact, err := history.ListIntactRanges(t.Context(), a.directory)
	require.NoError(t, err)
	require.Equal(t, a.ListRanges(), interval.Merge(intact))
	require.EqualValues(t, 1, requestCount.Swap(0))

	a.restart(func() { a.options.Stores.URLs = []string{silentURL} })
	encoded, err := history.ReadHighestRun(t.Context(), a.directory, interval.Range{First: 1, Last: tieredHeight - 30}, 1<<20)
	require.NoError(t, err)
	require.Empty(t, encoded)
	require.LessOrEqual(t, requestCount.Load(), int64(1))
}

func TestListingMarksAnUnreadableObjectAndKeepsTheOthers(t *testing.T) {
	directory := t.TempDir()
	keys := writeObjectsOfEpochs(t, directory, 7, 8)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/bucket/"+keys[0] {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else if !request.URL.Query().Has("list-type") {
			http.StripPrefix("/bucket", http.FileServer(http.Dir(directory))).ServeHTTP(writer, request)
		} else if info, err := os.Stat(filepath.Join(directory, keys[1])); assert.NoError(t, err) {
			const entry = "<Contents><Key>%s</Key><Size>%d</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
			_, _ = fmt.Fprintf(writer, "<ListBucketResult>"+entry+entry+"</ListBucketResult>", keys[0], info.Size(), keys[1], info.Size())
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	listing, err := history.ListStoreObjects(t.Context(), "s3://bucket?region=us-east-1&anonymous=true&use_path_style=true&endpoint="+server.URL, "")
	require.NoError(t, err)
	require.Len(t, listing.Objects, 2)
	require.Equal(t, map[string]uint32{keys[0]: history.UnknownEpoch, keys[1]: 8}, listing.Epochs)
}

func TestLookupTakesOneReadOfS3AndASilentStoreBlocksNothingElse(t *testing.T) {
	endpoint, err := url.Parse(objectstoretest.StartServer(t))
	require.NoError(t, err)
	var requestCount atomic.Int64
	var isSilent atomic.Bool
	silenced, forwarder := make(chan struct{}, 100), httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1); isSilent.Load() {
			silenced <- struct{}{}
			<-request.Context().Done()
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	a := newTieredArchive(t, extendPaymentChain(1, nil, tieredHeight), 1, true)
	a.restart(func() {
		a.options.Stores.URLs = []string{fmt.Sprintf("s3://%s/history?endpoint=%s&use_path_style=true", objectstoretest.BucketName, proxy.URL)}
	})
	for deadline := time.Now().Add(time.Minute); !a.IsOnlyInStores(tieredHeight - 30); a.runUpdates(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%+v", a.ListStoreStatuses())
	}
	requestCount.Store(0)
	for range 2 { // The second look-up finds its block in the cache.
		use, err := a.FindCheckedNonceUse(chain.NonceKey{Nonce: 1<<32 + 50})
		require.NoError(t, err)
		require.True(t, a.IsOnlyInStores(use.Height))
		require.EqualValues(t, 1, requestCount.Load())
	}
	a.requireWhole()

	a.restart(func() { isSilent.Store(true) })
	var reads sync.WaitGroup
	for range 2 { // After the first read has timed out, only one at a time waits for the store.
		reads.Wait()
		reads.Go(func() {
			if _, err := a.ReadBlock(1); err == nil {
				t.Error("a silent store supplied a block")
			}
		})
		<-silenced
		a.blocks = extendPaymentChain(uint64(len(a.blocks)), a.blocks, uint64(len(a.blocks)))
		storetest.AppendBlocks(t, a.opened, a.blocks[len(a.blocks)-1:])
		require.NoError(t, a.Sync())
	}
	_, err = a.ReadBlock(2)
	require.ErrorIs(t, err, storage.ErrStoresUnavailable)
	require.Empty(t, silenced)
	require.ErrorContains(t, a.ListStoreStatuses()[0].Err, "no answer")
	isSilent.Store(false)
	reads.Wait()
	require.NoError(t, a.OpenIndex())
	a.requireWhole()
	require.NoError(t, a.ListStoreStatuses()[0].Err)
}

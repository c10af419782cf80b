package memory

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

const (
	testCachePageCount = 8
	testElementCount   = 20 * testCachePageCount * pageBytes / 8
)

type testArray struct {
	Array[int64]
	t         *testing.T
	logOutput bytes.Buffer
	failures  chan error
}

func newTestArray(t *testing.T, directory string) *testArray {
	array := &testArray{t: t, failures: make(chan error, 1)}
	SetBacking(&Backing{directory, testCachePageCount * pageBytes, slog.New(slog.NewTextHandler(&array.logOutput, nil)), func(err error) {
		array.failures <- err
		runtime.Goexit()
	}})
	defer SetBacking(nil)
	array.Set(0, 0)
	return array
}

func (a *testArray) fillFrom(firstValue int64) {
	for index := range testElementCount {
		a.Set(index, firstValue+int64(index))
	}
}

func (a *testArray) requireFilledFrom(firstValue int64) {
	for index := range testElementCount {
		if actual := a.Get(index); actual != firstValue+int64(index) {
			a.t.Errorf("element %d is %d, expected %d", index, actual, firstValue+int64(index))
			return
		}
	}
}

// waitForWriter returns the number of pages that remain on the heap.
func (a *testArray) waitForWriter() (residentCount int) {
	require.Eventually(a.t, func() bool {
		a.cache.mutex.Lock()
		defer a.cache.mutex.Unlock()
		residentCount = len(a.cache.resident)
		return !a.cache.isWriting
	}, time.Minute, time.Millisecond)
	return residentCount
}

func TestArrayKeepsOnlyItsCacheOnTheHeap(t *testing.T) {
	directory := t.TempDir()
	array := newTestArray(t, directory)
	array.fillFrom(1)
	require.LessOrEqual(t, array.waitForWriter(), testCachePageCount)
	array.requireFilledFrom(1)
	require.Zero(t, array.Get(testElementCount))
	require.LessOrEqual(t, array.waitForWriter(), testCachePageCount)
	require.Empty(t, array.logOutput.String())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestArrayAgreesWithAMapUnderConcurrentUse(t *testing.T) {
	const userCount = 4
	array := newTestArray(t, t.TempDir())
	var users sync.WaitGroup
	for user := range userCount {
		users.Go(func() {
			shared, expected, random := array.Array, map[int]int64{}, rand.New(rand.NewPCG(1, uint64(user)))
			for range 10_000 {
				index := random.IntN(testElementCount/userCount)*userCount + user
				if actual := shared.Get(index); actual != expected[index] {
					t.Errorf("element %d is %d, expected %d", index, actual, expected[index])
					return
				}
				expected[index] = random.Int64()
				shared.Set(index, expected[index])
			}
		})
	}
	users.Wait()
	array.waitForWriter()
}

func TestArrayGrowsOnTheHeapUntilItsFileCanBeCreated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	array := newTestArray(t, directory)
	array.fillFrom(1)
	require.Equal(t, testElementCount*8/pageBytes, array.waitForWriter())
	require.Equal(t, 1, bytes.Count(array.logOutput.Bytes(), []byte("no such file or directory")))
	array.requireFilledFrom(1)

	require.NoError(t, os.Mkdir(directory, 0o700))
	for index := testElementCount; index < 2*testElementCount; index++ {
		array.Set(index, 1)
	}
	require.LessOrEqual(t, array.waitForWriter(), testCachePageCount)
	array.requireFilledFrom(1)
	array.waitForWriter()
}

func TestArrayReturnsNothingFromADamagedFile(t *testing.T) {
	for name, damageFile := range map[string]func(file *os.File, earlierPage []byte) error{
		"flipped bit": func(file *os.File, _ []byte) error { _, err := file.WriteAt([]byte{1}, 7); return err },
		"lost write":  func(file *os.File, earlierPage []byte) error { _, err := file.WriteAt(earlierPage, 0); return err },
		"zeroed page": func(file *os.File, _ []byte) error { _, err := file.WriteAt(make([]byte, pageBytes), 0); return err },
		"truncation":  func(file *os.File, _ []byte) error { return file.Truncate(0) },
	} {
		array, earlierPage := newTestArray(t, t.TempDir()), make([]byte, pageBytes)
		array.fillFrom(1)
		array.waitForWriter()
		_, err := array.cache.file.ReadAt(earlierPage, 0)
		require.NoError(t, err)
		array.fillFrom(2)
		array.waitForWriter()
		require.NoError(t, damageFile(array.cache.file.(*os.File), earlierPage))
		var reader sync.WaitGroup
		reader.Go(func() { t.Errorf("%s: element 0 was read as %d", name, array.Get(0)) })
		reader.Wait()
		require.Len(t, array.failures, 1, name)
		require.ErrorContains(t, <-array.failures, "read page 0 of a temporary file", name)
		array.waitForWriter()
	}
}

// fullFile fails every write like a full disk.
type fullFile struct{ pageFile }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func TestArrayKeepsOnlyItsCacheOnTheHeapWhileTheDiskIsFull(t *testing.T) {
	array := newTestArray(t, t.TempDir())
	array.cache.file = fullFile{}
	array.fillFrom(1)
	array.requireFilledFrom(1)
	var violation error
	if residentCount := array.waitForWriter(); residentCount > testCachePageCount {
		violation = fmt.Errorf("%d pages are on the heap, expected at most %d", residentCount, testCachePageCount)
	}
	knownissue.ExpectFailure(t, "key-table-on-full-disk", violation)
}

// hungFile blocks every write until resumed is closed.
type hungFile struct {
	pageFile
	resumed chan struct{}
}

func (f hungFile) WriteAt(data []byte, offset int64) (int, error) {
	<-f.resumed
	return f.pageFile.WriteAt(data, offset)
}

func TestHungDiskBlocksNoUserOfAnArray(t *testing.T) {
	array, resumed := newTestArray(t, t.TempDir()), make(chan struct{})
	array.fillFrom(1)
	array.waitForWriter()
	array.cache.file = hungFile{array.cache.file, resumed}
	array.fillFrom(2)
	array.requireFilledFrom(2)
	close(resumed)
	require.LessOrEqual(t, array.waitForWriter(), testCachePageCount+1)
	array.requireFilledFrom(2)
	array.waitForWriter()
}

package label

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/wal"
)

const dataDirectory = "/data"

var (
	ownLabel = Label{GenesisHash: chain.Hash{1}, NodeName: "n0", Instance: chain.InstanceID{1}, Owner: vfs.FileID{Inode: 1}}
	keyPath  = filepath.Join(dataDirectory, storage.LogDirectoryName, wal.IdentityFileName)
)

func changeLabel(change func(*Label)) *Label {
	changed := ownLabel
	change(&changed)
	return &changed
}

func TestOnePartDecidesForTheWholeDirectory(t *testing.T) {
	otherInstance, otherOwner := changeLabel(func(l *Label) { l.Instance[0]++ }), changeLabel(func(l *Label) { l.Owner.Inode++ })
	for name, test := range map[string]struct {
		part                             Part
		reason                           Reason
		isEmpty, isErasable, isAdoptable bool
	}{
		"erased":             {Part{Label: &ownLabel}, Available, true, true, true},
		"in use":             {Part{Label: &ownLabel, HasFiles: true, IsLinked: true}, Available, false, true, true},
		"copied":             {Part{Label: otherOwner, HasFiles: true}, Available, false, true, true},
		"released link":      {Part{Label: changeLabel(func(l *Label) { l.Owner = vfs.FileID{} }), IsLinked: true}, Available, true, true, true},
		"unmounted":          {Part{}, Missing, false, true, true},
		"unlabeled":          {Part{HasFiles: true}, Unlabeled, false, false, true},
		"interrupted format": {Part{Label: otherInstance}, OtherInstance, false, true, true},
		"old backup":         {Part{Label: otherInstance, HasFiles: true}, OtherInstance, false, false, true},
		"shared link":        {Part{Label: otherOwner, IsLinked: true}, OtherOwner, false, false, false},
		"other node":         {Part{Label: changeLabel(func(l *Label) { l.NodeName = "n1" })}, OtherNode, false, false, false},
		"other network":      {Part{Label: changeLabel(func(l *Label) { l.GenesisHash[0]++ })}, OtherNetwork, false, false, false},
		"I/O error":          {Part{Label: &ownLabel, Err: syscall.EIO}, Unreadable, false, false, false},
	} {
		for index := range storage.ListLabeledDirectories(dataDirectory) {
			observed := Observation{{Label: &ownLabel}, {Label: &ownLabel}, {Label: &ownLabel}, {Label: &ownLabel}}
			observed[index] = test.part
			result := Classify(ownLabel, observed)
			require.Equal(t, test.reason, result.Reason, name)
			require.Equal(t, test.isEmpty, result.IsEmpty, name)
			require.Equal(t, test.reason == Available, result.Err() == nil, name)
			require.Equal(t, test.isErasable, CheckErasable(ownLabel, observed) == nil, name)
			require.Equal(t, test.isAdoptable, CheckAdoptable(ownLabel, observed) == nil, name)
		}
	}
}

func TestPartsMustShareAnInstanceEvenIfAnyIsAcceptable(t *testing.T) {
	expected := *changeLabel(func(l *Label) { l.Instance = chain.InstanceID{} })
	require.Equal(t, Classification{Reason: Available, Instance: ownLabel.Instance, IsEmpty: true}, Classify(expected, Observation{{Label: &ownLabel}, {Label: &ownLabel}}))
	require.Equal(t, OtherInstance, Classify(expected, Observation{{Label: &ownLabel}, {Label: changeLabel(func(l *Label) { l.Instance[0]++ })}}).Reason)
	require.False(t, Classify(expected, nil).IsAvailable())
}

func TestPowerLossDuringAdoptionNeverLeavesTheOldKeyInTheNewInstance(t *testing.T) {
	adopted, random := New(ownLabel.GenesisHash, ownLabel.NodeName), rand.New(rand.NewPCG(1, 1))
	for operationLimit, isComplete := 0, false; !isComplete; operationLimit++ {
		files, operationCount := vfs.NewMemory(), 0
		require.NoError(t, Format(files, dataDirectory, ownLabel))
		require.NoError(t, vfs.WriteAtomically(files, keyPath, []byte("key")))
		files.SetFault(func(vfs.Operation, string) error {
			if operationCount++; operationCount > operationLimit {
				return syscall.EIO
			}
			return nil
		})
		isComplete = Adopt(files, dataDirectory, adopted) == nil
		for _, survival := range []float64{0, 0.5, 1} {
			crashed := files.CutPower(random, survival)
			isAdopted := Classify(adopted, Observe(crashed, dataDirectory)).IsAvailable()
			_, keyErr := vfs.ReadFile(crashed, keyPath)
			require.False(t, isAdopted && keyErr == nil, "after %d operations", operationLimit)
			require.True(t, isAdopted || !isComplete)
			require.NoError(t, Adopt(crashed, dataDirectory, adopted))
			require.True(t, Classify(adopted, Observe(crashed, dataDirectory)).IsEmpty)
		}
	}
}

func TestDirectoryInUseIsNotAdopted(t *testing.T) {
	files := vfs.NewMemory()
	_, err := files.Lock(filepath.Join(dataDirectory, storage.LockFileName))
	require.NoError(t, err)
	require.ErrorIs(t, Adopt(files, dataDirectory, ownLabel), vfs.ErrLocked)
}

func TestDamagedLabelIsUnreadable(t *testing.T) {
	for _, contents := range []string{"", "{}", `{"version": 1}`, `{"version": 2, "instance": "01000000000000000000000000000000"}`} {
		files := vfs.NewMemory()
		require.NoError(t, Format(files, dataDirectory, ownLabel))
		require.NoError(t, vfs.WriteAtomically(files, filepath.Join(dataDirectory, storage.LabelFileName), []byte(contents)))
		require.Equal(t, Unreadable, Classify(ownLabel, Observe(files, dataDirectory)).Reason, contents)
	}
}

func BenchmarkInspect(b *testing.B) {
	directory := b.TempDir()
	require.NoError(b, Format(vfs.OS{}, directory, ownLabel))
	for b.Loop() {
		require.NoError(b, Classify(ownLabel, Observe(vfs.OS{}, directory)).Err())
	}
}

func BenchmarkFormat(b *testing.B) {
	directory := b.TempDir()
	for b.Loop() {
		require.NoError(b, Format(vfs.OS{}, directory, ownLabel))
	}
}

func TestNoFlippedBitMakesALabelAnotherOne(t *testing.T) {
	files, path := vfs.NewMemory(), filepath.Join(dataDirectory, storage.LabelFileName)
	require.NoError(t, Format(files, dataDirectory, ownLabel))
	contents, err := vfs.ReadFile(files, path)
	require.NoError(t, err)
	for bit := range 8 * len(contents) {
		damaged := slices.Clone(contents)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, vfs.WriteAtomically(files, path, damaged))
		require.Contains(t, []Reason{Available, Unreadable}, Classify(ownLabel, Observe(files, dataDirectory)).Reason, "%s", damaged)
	}
}

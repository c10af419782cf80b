package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// pagedAccountCount ends within a page of the third segment.
const pagedAccountCount = 2*segmentLength + 3*pageLength + 7

// applyRandomTransfers opens and closes gaps in accounts below accountLimit.
func applyRandomTransfers(ledger *Ledger, random *rand.Rand, count int, accountLimit uint32) {
	transfers := make([]chain.Transfer, count)
	for index := range transfers {
		transfers[index] = buildTransfer(random.Uint32N(accountLimit), random.Uint32N(accountLimit), random.Uint64N(500), random.Uint64N(6))
	}
	ledger.Apply(transfers)
}

func writePages(t testing.TB, snapshot *Snapshot) []byte {
	var pages bytes.Buffer
	require.NoError(t, snapshot.WritePages(&pages))
	return pages.Bytes()
}

// Each Snapshot is compared with a Clone, which has neither an undo log nor cached hashes.
func TestSnapshotsKeepTheirContentsWhileTheLedgerChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ledger := buildLedger(slices.Repeat([]uint64{1000}, pagedAccountCount)...)
	var readers sync.WaitGroup
	var checks []func()
	for round := range 24 {
		snapshot, expected := ledger.TakeSnapshot(), ledger.Clone()
		check := func() {
			if snapshot.ComputeCommitment() != expected.TakeSnapshot().ComputeCommitment() || !bytes.Equal(snapshot.Restore().AppendEncoded(nil), expected.AppendEncoded(nil)) {
				t.Errorf("the snapshot of round %d differs from the clone", round)
			}
		}
		if checks = append(checks, check); round%3 == 0 {
			readers.Go(check)
		} else if round%3 == 1 {
			check()
		}
		for range 4 {
			applyRandomTransfers(ledger, random, []int{1, 30, 1500}[random.IntN(3)], []uint32{5, pagedAccountCount}[random.IntN(2)])
		}
	}
	readers.Wait()
	for _, index := range random.Perm(len(checks)) {
		checks[index]()
	}
}

func TestPagesDecodeToAnEqualLedger(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 1))
	ledger := buildLedger(slices.Repeat([]uint64{1000}, pagedAccountCount)...)
	applyRandomTransfers(ledger, random, 20_000, pagedAccountCount)
	snapshot := ledger.TakeSnapshot()
	pages := writePages(t, snapshot)
	require.EqualValues(t, len(pages), snapshot.GetEncodedSize())
	hash, err := HashPages(bytes.NewReader(pages), pagedAccountCount)
	require.NoError(t, err)
	require.Equal(t, snapshot.ComputeCommitment(), hash)

	decoded, err := ReadPages(bytes.NewReader(pages), pagedAccountCount)
	require.NoError(t, err)
	for _, copied := range []*Ledger{decoded, snapshot.Restore()} {
		require.Equal(t, hash, copied.TakeSnapshot().ComputeCommitment())
		require.Equal(t, ledger.ranges.totals, copied.ranges.totals)
		require.Equal(t, ledger.ranges.gapCounts, copied.ranges.gapCounts)
		require.Equal(t, ledger.GetSupply(), copied.GetSupply())
	}
	for _, target := range []*Ledger{ledger, decoded} {
		applyRandomTransfers(target, rand.New(rand.NewPCG(3, 1)), 100, pagedAccountCount)
	}
	require.NotEqual(t, hash, decoded.TakeSnapshot().ComputeCommitment())
	require.Equal(t, ledger.Clone().TakeSnapshot().ComputeCommitment(), decoded.TakeSnapshot().ComputeCommitment())

	for _, length := range []int{0, 3, len(pages) / 2, len(pages) - 1} {
		_, err := ReadPages(bytes.NewReader(pages[:length]), pagedAccountCount)
		require.ErrorContains(t, err, "unexpected EOF")
	}
}

func TestCommitmentIsStable(t *testing.T) {
	ledger := buildLedger(slices.Repeat([]uint64{1}, pageLength+2)...)
	ledger.Apply([]chain.Transfer{buildTransfer(pageLength+1, pageLength, 1, 3)})
	first, second := sha256.Sum256(bytes.Repeat([]byte{1, 0}, pageLength)), sha256.Sum256([]byte{2, 0, 0, 4, 1, 0, 0, 2})
	segment := sha256.Sum256(slices.Concat(first[:], second[:]))
	require.Equal(t, chain.ComputeHash(append(binary.BigEndian.AppendUint64(nil, pageLength+2), segment[:]...)), ledger.TakeSnapshot().ComputeCommitment())
}

func TestOnlyChangedPagesAreHashed(t *testing.T) {
	ledger := buildLedger(slices.Repeat([]uint64{1000}, pagedAccountCount)...)
	ledger.TakeSnapshot().ComputeCommitment()
	for index := range ledger.registry.digests {
		ledger.registry.digests[index].size = 0
	}
	ledger.Apply([]chain.Transfer{buildTransfer(pageLength, segmentLength, 1, 0)})
	ledger.TakeSnapshot().ComputeCommitment()
	var hashedPages []int
	for index, digest := range ledger.registry.digests {
		if digest.size > 0 {
			hashedPages = append(hashedPages, index)
		}
	}
	require.Equal(t, []int{1, segmentPageCount}, hashedPages)
}

func TestUnusedSnapshotsCostACommitNothing(t *testing.T) {
	ledger := buildLedger(slices.Repeat([]uint64{1000}, pagedAccountCount)...)
	released, kept := ledger.TakeSnapshot(), ledger.TakeSnapshot()
	released.Release()
	ledger.TakeSnapshot()
	runtime.GC()
	ledger.Apply([]chain.Transfer{buildTransfer(0, 1, 1, 0)})
	require.Len(t, ledger.registry.snapshots, 1)
	require.Len(t, kept.segments[0].undoLog, 2)
	runtime.KeepAlive(released)
}

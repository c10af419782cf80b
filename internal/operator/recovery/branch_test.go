package recovery

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// newPathHead returns a block of a tree, in which each prefix of path is an ancestor. An E begins an epoch.
func newPathHead(path string) ancestry.Head {
	return ancestry.Head{Height: uint64(len(path)), BlockID: chain.ComputeHash([]byte(path)), Epoch: uint32(strings.Count(path, "E"))}
}

// pathDisk holds the chain path, and can prove its blocks from minHeight on.
type pathDisk struct {
	path        string
	kind        headKind
	minHeight   int
	hasDiverged bool
}

func selectPath(disks []pathDisk, keepID chain.Hash) (path string, conflict Conflict) {
	var heads []nodeHead
	proofs := map[chain.Hash]Proof{}
	for index, disk := range disks {
		head := newPathHead(disk.path)
		heads = append(heads, nodeHead{head, fmt.Sprint("n", index), disk.kind, disk.hasDiverged})
		proof := proofs[head.BlockID]
		for _, other := range disks {
			switch {
			case disk.kind == runningHead || len(other.path) < disk.minHeight || len(other.path) > len(disk.path):
			case strings.HasPrefix(disk.path, other.path):
				proof.Ancestors = append(proof.Ancestors, newPathHead(other.path).BlockID)
			default:
				proof.Forks = append(proof.Forks, newPathHead(other.path).BlockID)
			}
		}
		proofs[head.BlockID] = proof
	}
	branch, err := selectBranch(heads, proofs, keepID)
	if refusal, isRefused := errors.AsType[*BranchError](err); isRefused {
		return "", refusal.Conflict
	}
	return disks[slices.IndexFunc(heads, func(found nodeHead) bool { return found.Head == branch.Head })].path, noConflict
}

func TestSelectBranch(t *testing.T) {
	for name, test := range map[string]struct {
		disks              []pathDisk
		keep, expectedPath string
		expectedConflict   Conflict
	}{
		"all empty":                 {disks: []pathDisk{{}, {}}},
		"lagging and empty":         {disks: []pathDisk{{}, {path: "a"}, {path: "aaa", minHeight: 1}}, expectedPath: "aaa"},
		"linked by a third disk":    {disks: []pathDisk{{path: "a"}, {path: "aaa", kind: inactiveHead}, {path: "aaaaa", minHeight: 3}}, expectedPath: "aaaaa"},
		"unlinked":                  {disks: []pathDisk{{path: "a"}, {path: "aaa", minHeight: 2}}, expectedConflict: ConflictUnproven},
		"longer fork":               {disks: []pathDisk{{path: "aa"}, {path: "abb"}}, expectedConflict: ConflictFork},
		"shorter later epoch":       {disks: []pathDisk{{path: "aE"}, {path: "aaaa", minHeight: 4}}, expectedConflict: ConflictFork},
		"drained descendant":        {disks: []pathDisk{{path: "a"}, {path: "aEa", kind: inactiveHead}}, expectedPath: "aEa"},
		"drained fork":              {disks: []pathDisk{{path: "aaa"}, {path: "ab", kind: inactiveHead}}, expectedConflict: ConflictFork},
		"unproven drained above":    {disks: []pathDisk{{path: "a"}, {path: "aaa", kind: inactiveHead, minHeight: 2}}, expectedConflict: ConflictUnproven},
		"unproven drained below":    {disks: []pathDisk{{path: "aaa", minHeight: 2}, {path: "a", kind: inactiveHead}}, expectedPath: "aaa"},
		"two unproven drained":      {disks: []pathDisk{{}, {path: "a", kind: inactiveHead}, {path: "aaa", kind: inactiveHead, minHeight: 2}}, expectedConflict: ConflictUnproven},
		"destroyed fork":            {disks: []pathDisk{{path: "aa"}, {path: "abb", kind: destroyedHead}}, expectedPath: "aa"},
		"destroyed descendant":      {disks: []pathDisk{{path: "a"}, {path: "abb", kind: destroyedHead}}, expectedPath: "abb"},
		"two destroyed descendants": {disks: []pathDisk{{path: "a"}, {path: "aa", kind: destroyedHead}, {path: "abb", kind: destroyedHead}}, expectedConflict: ConflictUnproven},
		"linked fragment":           {disks: []pathDisk{{path: "aa"}, {path: "aaaa", kind: fragmentHead, minHeight: 2}}, expectedPath: "aaaa"},
		"fragment above a gap":      {disks: []pathDisk{{path: "a"}, {path: "aaaa", kind: fragmentHead, minHeight: 2}}, expectedPath: "a"},
		"running fork":              {disks: []pathDisk{{path: "aaa"}, {path: "ab", kind: runningHead}}, expectedConflict: ConflictFork},
		"running node ahead":        {disks: []pathDisk{{path: "a"}, {path: "aa", kind: runningHead}}, expectedPath: "a"},
		"diverged descendant":       {disks: []pathDisk{{path: "a"}, {path: "aa", hasDiverged: true}}, expectedConflict: ConflictDiverged},
		"only a diverged disk":      {disks: []pathDisk{{}, {path: "aa", hasDiverged: true}}, expectedPath: "aa"},
		"keep below a diverged one": {disks: []pathDisk{{path: "a"}, {path: "aa", hasDiverged: true}}, keep: "a", expectedPath: "a"},
		"keep the shorter":          {disks: []pathDisk{{path: "aa"}, {path: "aEb"}}, keep: "aa", expectedPath: "aa"},
		"keep an ancestor":          {disks: []pathDisk{{path: "aa"}, {path: "aaa"}, {path: "ab"}}, keep: "aa", expectedPath: "aaa"},
		"keep a common ancestor":    {disks: []pathDisk{{path: "a"}, {path: "aa"}, {path: "ab"}}, keep: "a", expectedConflict: ConflictKeepAmbiguous},
		"keep an unknown block":     {disks: []pathDisk{{path: "aa"}}, keep: "b", expectedConflict: ConflictKeepUnknown},
		"keep a running fork":       {disks: []pathDisk{{path: "aa"}, {path: "ab", kind: runningHead}}, keep: "ab", expectedConflict: ConflictKeepUnknown},
	} {
		var keepID chain.Hash
		if test.keep != "" {
			keepID = newPathHead(test.keep).BlockID
		}
		path, conflict := selectPath(test.disks, keepID)
		require.Equal(t, test.expectedConflict, conflict, name)
		require.Equal(t, test.expectedPath, path, name)
	}
}

// drawPathDisks returns disks of a random tree. The first is active.
func drawPathDisks(random *rand.Rand) (disks []pathDisk) {
	letters, isPruned := []string{"a", "aaaaaaaabE"}[random.IntN(2)], random.IntN(2) == 0
	for index := range 1 + random.IntN(6) {
		var disk pathDisk
		if index > 0 {
			parent := disks[random.IntN(index)].path
			disk.path, disk.kind = parent[:random.IntN(len(parent)+1)], headKind(max(0, random.IntN(6)-3))
		}
		for range random.IntN(5) {
			disk.path += string(letters[random.IntN(len(letters))])
		}
		if isPruned {
			disk.minHeight = random.IntN(len(disk.path) + 1)
		}
		disks = append(disks, disk)
	}
	return disks
}

func TestSelectBranchOfRandomTrees(t *testing.T) {
	counts := map[Conflict]int{}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		disks := drawPathDisks(random)
		path, conflict := selectPath(disks, chain.Hash{})
		counts[conflict]++
		longest := slices.MaxFunc(disks, func(a, b pathDisk) int { return len(a.path) - len(b.path) })
		isPruned := slices.ContainsFunc(disks, func(disk pathDisk) bool { return disk.minHeight > 0 })
		if !slices.ContainsFunc(disks, func(disk pathDisk) bool { return !strings.HasPrefix(longest.path, disk.path) }) {
			require.NotEqual(t, ConflictFork, conflict, "seed %d: one chain is no fork", seed)
			require.True(t, isPruned || conflict == noConflict && path == longest.path, "seed %d: one proven chain needs no --keep", seed)
		}
		for _, disk := range disks {
			if conflict == noConflict && (disk.kind == activeHead || disk.kind == inactiveHead && !isPruned) {
				require.True(t, strings.HasPrefix(path, disk.path), "seed %d: branch %q drops %q", seed, path, disk.path)
			}
			kept, keepConflict := selectPath(disks, newPathHead(disk.path).BlockID)
			require.True(t, keepConflict == ConflictKeepAmbiguous || keepConflict == noConflict && strings.HasPrefix(kept, disk.path), "seed %d: --keep %q gives %q", seed, disk.path, kept)
		}
		random.Shuffle(len(disks), func(a, b int) { disks[a], disks[b] = disks[b], disks[a] })
		shuffledPath, shuffledConflict := selectPath(disks, chain.Hash{})
		require.True(t, shuffledPath == path && shuffledConflict == conflict, "seed %d: the order of the disks changes the result", seed)
	}
	require.Greater(t, min(counts[noConflict], counts[ConflictFork], counts[ConflictUnproven]), 100)
}

// 2,000 disks have 300 different heads, and each proves all lower ones.
func BenchmarkSelectBranch(b *testing.B) {
	var heads []nodeHead
	var ids []chain.Hash
	proofs := map[chain.Hash]Proof{}
	for index := range 2000 {
		head := newPathHead(strings.Repeat("a", 1+index%300))
		if heads = append(heads, nodeHead{Head: head}); index < 300 {
			ids = append(ids, head.BlockID)
			proofs[head.BlockID] = Proof{Ancestors: ids}
		}
	}
	for b.Loop() {
		_, err := selectBranch(heads, proofs, chain.Hash{})
		require.NoError(b, err)
	}
}

package archiveset

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

func listChanges(kind chain.ChangeKind, names ...string) (changes []chain.RosterChange) {
	for _, name := range names {
		changes = append(changes, chain.RosterChange{Kind: kind, Validator: chain.Validator{Name: name}})
	}
	return changes
}

func TestEvictedNameIsListedUntilItJoinsOrLeaves(t *testing.T) {
	evicted := new(Set).RecordEvictions(5, listChanges(chain.Evict, "a", "b", "c"))
	require.Same(t, evicted, evicted.RecordEvictions(6, listChanges(chain.Join, "other")))
	remaining := evicted.RecordEvictions(6, listChanges(chain.Join, "a")).RecordEvictions(7, listChanges(chain.Leave, "c"))
	require.Equal(t, []string{"b"}, remaining.ListEvictedNames())
	require.Equal(t, []string{"a", "b", "c"}, evicted.ListEvictedNames())
	require.Zero(t, remaining.GetUnlistedHeight())
}

func TestDroppedNameRaisesTheUnlistedHeight(t *testing.T) {
	set := new(Set)
	for index := range uint64(MaxEvictedNames + 1) {
		set = set.RecordEvictions(index+1, listChanges(chain.Evict, fmt.Sprint("n", index)))
	}
	require.Len(t, set.ListEvictedNames(), MaxEvictedNames)
	require.EqualValues(t, MaxEvictedNames+1, set.GetUnlistedHeight())
	reader := wire.NewReader(set.AppendEncoded(nil))
	require.Equal(t, set, Read(&reader))
	require.NoError(t, reader.Finish())
}

package archiveset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

func TestChangesApplyInChainOrder(t *testing.T) {
	buildChange := func(kind chain.ChangeKind, name string, requestHeight uint64) chain.RosterChange {
		return chain.RosterChange{
			Kind: kind, RequestHeight: requestHeight, Validator: chain.Validator{Name: name},
			Archive: chain.Archive{Instance: chain.InstanceID{name[0]}, Name: name}, Heights: chain.HeightRange{First: 1, Last: requestHeight},
		}
	}
	set := new(Set)
	for index, step := range []struct {
		description   string
		change        chain.RosterChange
		isEffective   bool
		expectedNames []string
	}{
		{"the first archive", buildChange(chain.AddArchive, "a", 0), true, []string{"a"}},
		{"a concurrent addition", buildChange(chain.AddArchive, "b", 0), true, []string{"a", "b"}},
		{"a third archive", buildChange(chain.AddArchive, "c", 2), true, []string{"a", "b", "c"}},
		{"a discard that missed an archive", buildChange(chain.Discard, "a", 2), false, []string{"a", "b", "c"}},
		{"a removal", buildChange(chain.RemoveArchive, "a", 4), true, []string{"b", "c"}},
		{"a concurrent removal", buildChange(chain.RemoveArchive, "b", 4), false, []string{"b", "c"}},
		{"a delayed duplicate of an addition", buildChange(chain.AddArchive, "a", 0), false, []string{"b", "c"}},
		{"the removal, decided again", buildChange(chain.RemoveArchive, "b", 7), true, []string{"c"}},
		{"the removal of the last archive", buildChange(chain.RemoveArchive, "c", 8), false, []string{"c"}},
		{"another node disables archives", buildChange(chain.DisableArchives, "a", 9), false, []string{"c"}},
		{"the last archive disables archives", buildChange(chain.DisableArchives, "c", 10), true, nil},
		{"a discard", buildChange(chain.Discard, "a", 11), true, nil},
		{"a new archive", buildChange(chain.AddArchive, "d", 12), true, []string{"d"}},
	} {
		next := set.Apply(uint64(index+1), false, step.change)
		require.Equal(t, step.isEffective, next != set, step.description)
		require.Equal(t, step.expectedNames, next.ListNames(), step.description)
		require.Equal(t, step.expectedNames == nil, next.IsDisabled(), step.description)
		reader := wire.NewReader(next.AppendEncoded(nil))
		require.Equal(t, next, Read(&reader))
		require.NoError(t, reader.Finish())
		set = next
	}
	require.Equal(t, []chain.HeightRange{{First: 1, Last: 11}}, set.ListDiscarded())
}

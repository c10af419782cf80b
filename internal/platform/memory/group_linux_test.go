package memory

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const groupBytes = 4096

func joinGroup(t *testing.T, directory, name string, slotCount int) *Group {
	group, err := JoinGroup(t.Context(), GroupKind{directory, name, slotCount, groupBytes})
	require.NoError(t, err)
	return group
}

func TestConcurrentCallersFillGroupsOfTheirSize(t *testing.T) {
	directory := t.TempDir()
	groups, errs := make([]*Group, 12), make([]error, 12)
	var callers sync.WaitGroup
	for index := range groups {
		callers.Go(func() {
			groups[index], errs[index] = JoinGroup(t.Context(), GroupKind{directory, "name", 4, groupBytes})
		})
	}
	callers.Wait()
	require.Equal(t, make([]error, len(errs)), errs)
	for _, group := range groups {
		group.Data[group.SlotIndex]++
	}
	for _, group := range groups {
		require.Equal(t, []byte{1, 1, 1, 1, 0}, group.Data[:5], "members in each slot")
		require.NoError(t, group.Leave())
	}
}

func TestGroupOutlivesItsCreatorButNotItsLastMember(t *testing.T) {
	directory := t.TempDir()
	creator, second := joinGroup(t, directory, "name", 2), joinGroup(t, directory, "name", 2)
	creator.Data[0] = 1
	require.NoError(t, creator.Leave())
	successor := joinGroup(t, directory, "name", 2)
	require.Equal(t, []int{0, 1}, []int{successor.SlotIndex, int(successor.Data[0])})
	require.NoError(t, second.Leave())
	require.NoError(t, successor.Leave())
	last := joinGroup(t, directory, "name", 2)
	require.Zero(t, last.Data[0])
	require.NoError(t, last.Leave())
}

func TestGroupsOfAnotherDirectoryNameOrSizeAreSeparate(t *testing.T) {
	directory := t.TempDir()
	for _, group := range []*Group{joinGroup(t, directory, "name", 4), joinGroup(t, t.TempDir(), "name", 4), joinGroup(t, directory, "other", 4), joinGroup(t, directory, "name", 3)} {
		require.Zero(t, group.SlotIndex)
		require.NoError(t, group.Leave())
	}
}

func TestOnlyTheOwnerCanOpenAGroupAndNobodyResizeIt(t *testing.T) {
	group := joinGroup(t, t.TempDir(), "name", 4)
	shared := group.mapping.files[1]
	info, err := os.Stat(fmt.Sprint("/proc/self/fd/", shared.Fd()))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	require.Error(t, shared.Truncate(0))
	require.NoError(t, group.Leave())
}

func TestGroupOfAnotherUserIsNotJoined(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can open another user's memory")
	}
	directory := t.TempDir()
	foreign := joinGroup(t, directory, "name", 4)
	foreign.Data[0] = 1
	require.NoError(t, foreign.mapping.files[1].Chown(1, 1))
	own := joinGroup(t, directory, "name", 4)
	require.Zero(t, own.Data[0])
	require.NoError(t, own.Leave())
	require.NoError(t, foreign.Leave())
}

func TestGroupsWithRoomMerge(t *testing.T) {
	directory := t.TempDir()
	var members []*Group
	for range 4 {
		members = append(members, joinGroup(t, directory, "name", 2))
	}
	joinEarlier := func(member *Group) *Group {
		moved, err := member.JoinEarlier(t.Context())
		require.NoError(t, err)
		return moved
	}
	require.NoError(t, members[0].Leave())
	require.Nil(t, joinEarlier(members[3]), "its own group is full")
	require.NoError(t, members[2].Leave())
	require.Nil(t, joinEarlier(members[1]), "its group is the first")
	moved := joinEarlier(members[3])
	moved.Data[0] = 1
	require.EqualValues(t, 1, members[1].Data[0])
	require.Nil(t, joinEarlier(members[3]), "the first group is full")
	for _, member := range []*Group{members[1], members[3], moved} {
		require.NoError(t, member.Leave())
	}
}

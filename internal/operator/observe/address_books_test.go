package observe

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
)

func TestOnlyLaterRostersShowThatAMemberHasLeft(t *testing.T) {
	for name, test := range map[string]struct {
		// These are the heights of the disks whose roster has n9, and of those whose roster lacks it. 0 is an unreadable head.
		includingHeights, excludingHeights []uint64
		expected                           bool
	}{
		"in no roster":                    {nil, []uint64{5}, false},
		"joined after most nodes stopped": {[]uint64{9}, []uint64{5, 5, 5}, true},
		"one roster lags its blocks":      {[]uint64{9}, []uint64{5, 10}, true},
		"unreadable head":                 {[]uint64{0}, []uint64{9, 9}, true},
		"left after one node stopped":     {[]uint64{5}, []uint64{9, 9}, false},
	} {
		books, heads := map[string]AddressBook{}, map[string]StoredHead{}
		for member, heights := range map[string][]uint64{"n9": test.includingHeights, "n0": test.excludingHeights} {
			for _, height := range heights {
				holder := fmt.Sprint("n", len(books))
				books[holder] = AddressBook{Members: []p2p.Peer{{Validator: chain.Validator{Name: member}}}}
				if height > 0 {
					heads[holder] = StoredHead{Height: height}
				}
			}
		}
		require.Equal(t, test.expected, mayBeMember("n9", books, func() map[string]StoredHead { return heads }), name)
	}
}

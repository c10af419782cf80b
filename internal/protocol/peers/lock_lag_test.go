package peers_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/parttest"
)

const lagRosterSize = 100

// newTrailingValidator returns the validator in slot 0, of whose last nine answers aheadCount had a lock at height 1.
func newTrailingValidator(t *testing.T, aheadCount int) *parttest.Validator {
	v := parttest.NewWithID(t, lagRosterSize, 1)
	v.PassTime(time.Second, lagRosterSize)
	for index := range 9 {
		if index < aheadCount {
			v.Peers.NotePeerLock(1)
		} else {
			v.Peers.NotePeerLock(0)
		}
	}
	return v
}

func holdUnverifiedBlock(v *parttest.Validator) {
	v.Chain.HoldBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}, chain.Transfer{Payment: chain.Payment{To: 1, Amount: 1}}), false)
}

func publishesDegradedFlag(v *parttest.Validator) bool {
	const degradedBit = 4
	return binary.BigEndian.Uint16(v.Peers.AppendHeartbeats(nil, 1000)[2:])&degradedBit != 0
}

func TestLateLockCountsOnlyIfTheNodeItselfDelaysIt(t *testing.T) {
	for name, test := range map[string]struct {
		aheadCount         int
		holdsBlock, isLate bool
		load               liveness.Load
	}{
		"the block waits for its verification": {aheadCount: 5, holdsBlock: true, isLate: true},
		"most peers wait too":                  {aheadCount: 4, holdsBlock: true},
		"the relay has not brought the block":  {aheadCount: 9},
		"a loaded core has not read the block": {aheadCount: 9, load: liveness.HighLoad, isLate: true},
	} {
		v := newTrailingValidator(t, test.aheadCount)
		if v.Peers.SetOwnLoad(test.load); test.holdsBlock {
			holdUnverifiedBlock(v)
		}
		v.PassTime(500*time.Millisecond, lagRosterSize)
		require.Equal(t, test.isLate, v.Peers.LocksLate(), name)
		require.Equal(t, test.isLate, publishesDegradedFlag(v), name)
	}
}

func TestNodeThatHasJustFallenBehindStillPublishesItsLateness(t *testing.T) {
	v := newTrailingValidator(t, 9)
	holdUnverifiedBlock(v)
	for range time.Second / liveness.Interval {
		v.Peers.UpdateLiveness(false)
		v.Now += liveness.Interval
	}
	require.True(t, publishesDegradedFlag(v))
}

func TestMoreAbsentPeersNeedMoreLatenessForTheFlag(t *testing.T) {
	for absentCount, expected := range map[int][2]bool{0: {true, true}, 15: {false, true}, 25: {false, false}} {
		v := newTrailingValidator(t, 9)
		v.PassTime(time.Second, lagRosterSize-absentCount)
		holdUnverifiedBlock(v)
		for index, duration := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
			v.PassTime(duration, lagRosterSize-absentCount)
			require.True(t, v.Peers.LocksLate())
			require.Equal(t, expected[index], publishesDegradedFlag(v), "with %d absent peers, after %s more", absentCount, duration)
		}
	}
}

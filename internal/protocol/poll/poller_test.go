package poll_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/snow"
)

// newPoller returns the Poller of a validator that has passed its gates.
func newPoller(t *testing.T, rosterSize int) (*parttest.Validator, *poll.Poller) {
	v := parttest.New(t, rosterSize)
	for id := range chain.ValidatorID(rosterSize) {
		v.Gates.NoteAnswer(id+1, v.Now, &message.Answer{Report: message.Report{IsDiskChecked: true}})
	}
	v.Gates.Update()
	poller := poll.New(v.Context, v.Chain, v.Peers, v.Gates, fetch.New(v.Context, v.Chain, v.Peers))
	poller.Start()
	return v, poller
}

func TestSilenceAndRivalsNeverRaiseTheQueryRate(t *testing.T) {
	const duration = 10 * time.Second
	for _, rosterSize := range []int{6, 600} {
		v, poller := newPoller(t, rosterSize)
		for endAt := v.Now + duration; v.Now < endAt; v.Now += time.Millisecond {
			if v.Now%(200*time.Millisecond) == 0 {
				v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{TimeMs: v.Now.Milliseconds()}))
				v.Chain.MarkUrgent(1)
			}
			poller.CloseRounds()
			poller.StartRounds(true)
			v.SyncLog()
		}
		require.LessOrEqual(t, float64(v.Counters.Queries), float64(v.Parameters.QueryRate)*(duration.Seconds()+1))
		require.Greater(t, float64(v.Counters.Queries), float64(v.Parameters.QueryRate)*duration.Seconds()/4)
	}
}

func TestOverdueHeightGetsFewQueriesOnSaturatedMachines(t *testing.T) {
	const rosterSize = 100
	countQueries := func(load liveness.Load) uint64 {
		v, poller := newPoller(t, rosterSize)
		v.Peers.MergeHeartbeats(append([]byte{0, 0}, bytes.Repeat(binary.BigEndian.AppendUint16(nil, 200*liveness.BeatIncrement+uint16(load)), rosterSize)...))
		v.Peers.SetOwnLoad(load)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{Successor: 1, SuccessorProcess: 1})}))
		v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{Proposer: 1, Process: 1, Flags: chain.FlagOwned}))
		v.Chain.MarkUrgent(2)
		for endAt := v.Now + time.Second; v.Now < endAt; v.Now += time.Millisecond {
			poller.StartRounds(true)
		}
		return v.Counters.Queries
	}
	require.Less(t, countQueries(liveness.FullLoad), countQueries(liveness.LowLoad)*3/4)
}

func TestLongerIntervalLengthensTheHold(t *testing.T) {
	getHold := func(intervalMs uint16) time.Duration {
		v, poller := newPoller(t, 600)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{IntervalMs: intervalMs, Successor: 1, SuccessorProcess: 1})}))
		v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{IntervalMs: intervalMs, Proposer: 1, Process: 1, Flags: chain.FlagOwned}))
		poller.StartRounds(true)
		_, bodies := v.PopPackets(message.KindQuery)
		var query message.Query
		query.Read(bodies[0])
		return query.Awaited.MaxHold
	}
	require.Equal(t, 200*time.Millisecond, getHold(300)-getHold(100))
}

func TestQueryIsHeldUntilTheLockIsDurableOrItsTimeIsUp(t *testing.T) {
	v, poller := newPoller(t, 9)
	releaseAnswers := func() []chain.ValidatorID {
		poller.ReleaseQueries()
		receivers, _ := v.PopPackets(message.KindAnswer)
		return receivers
	}
	poller.ReceiveQuery(1, &message.Query{FromHeight: 1, Awaited: message.Condition{Event: message.LockEvent, Height: 1, MaxHold: time.Minute}})
	poller.ReceiveQuery(2, &message.Query{FromHeight: 1, Awaited: message.Condition{Event: message.LockEvent, Height: 2, MaxHold: time.Minute}})
	node := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	v.SyncLog()
	v.Chain.AddBackers(message.Claim{Height: 1, Parent: node.Block.Parent, Kind: snow.Locked, Choice: snow.Choice{Child: node.ID}}, nil)
	v.Chain.Advance(v)
	require.Empty(t, releaseAnswers())
	v.SyncLog()
	require.Equal(t, []chain.ValidatorID{1}, releaseAnswers())
	v.Now += time.Second
	require.Equal(t, []chain.ValidatorID{2}, releaseAnswers(), "a peer cannot ask for a longer hold than 1 s")
}

func TestAnswerToAnotherProcessIsIgnored(t *testing.T) {
	v, poller := newPoller(t, 9)
	stamp := v.NewStamp()
	poller.ReceiveAnswer(99, &message.Answer{Round: stamp + 1<<50, HeardSequence: 1})
	require.False(t, v.Gates.IsDiskUnverified())
	poller.ReceiveAnswer(99, &message.Answer{Round: stamp, HeardSequence: 1})
	require.True(t, v.Gates.IsDiskUnverified())
}

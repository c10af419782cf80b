package forward_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
)

const overdueAge = 2 * mempool.OverdueAge

// holder is a Forwarder with its validator, and numbers the transfers that it is given.
type holder struct {
	*parttest.Validator
	*forward.Forwarder
	nextNonces [parttest.AccountCount]uint64
}

func newHolder(v *parttest.Validator) *holder {
	return &holder{Validator: v, Forwarder: newForwarder(v)}
}

func (h *holder) newTransfer(account int) *chain.Transfer {
	h.nextNonces[account]++
	return newTransfer(uint32(account), h.nextNonces[account]-1)
}

// submit offers count transfers of the first accountCount accounts, and returns how many are taken.
func (h *holder) submit(count, accountCount int, age time.Duration) (takenCount int) {
	for index := range count {
		if h.Submit(h.newTransfer(index%accountCount), age) == nil {
			takenCount++
		}
	}
	return takenCount
}

// receive is submit for a peer's transfers.
func (h *holder) receive(count int, age time.Duration) (takenCount int) {
	for index := range count {
		h.ReceiveTransfers(1, &message.Transfers{Stamp: 1, Transfers: []chain.Transfer{*h.newTransfer(index % 50)}, Ages: []time.Duration{age}})
		if _, acks := h.PopPackets(message.KindAck); len(message.ReadAck(acks[0]).Refused) == 0 {
			takenCount++
		}
	}
	return takenCount
}

// extendChain accepts an empty block with flags.
func (h *holder) extendChain(t *testing.T, flags chain.BlockFlags) {
	block := h.BuildBlock(h.Chain.GetTip(), chain.Header{Flags: flags})
	h.AttachBlock(block)
	require.NoError(t, h.Chain.ImportAccepted([]*chain.Block{block}))
	h.SyncLog()
	h.NoteChanges(new(h.Chain.TakeChanges()))
}

type sentBatch struct {
	message.Transfers
	to         chain.ValidatorID
	isStreamed bool
}

// run steps for duration. Each batch is acknowledged at once, unless respond returns false.
func (h *holder) run(duration time.Duration, respond func(sentBatch, *message.Ack) bool) (batches []sentBatch) {
	for endAt := h.Now + duration; h.Now < endAt; h.Now += 5 * time.Millisecond {
		if h.Step(); len(h.Output.VerifyTransfers) > 0 {
			h.ConfirmTransfers(nil)
		}
		readBatch := func(to chain.ValidatorID, payload []byte, isStreamed bool) {
			reader := wire.NewReader(payload)
			if kind, _ := message.ReadHeader(&reader); kind == message.KindTransfers {
				batch := sentBatch{message.ReadTransfers(&reader), to, isStreamed}
				if ack := (message.Ack{Stamp: batch.Stamp}); batch.Stamp != 0 && (respond == nil || respond(batch, &ack)) {
					h.NoteAck(ack)
				}
				batches = append(batches, batch)
			}
		}
		output := h.PopOutput()
		for _, datagram := range output.Datagrams {
			readBatch(datagram.To, datagram.Payload, false)
		}
		for _, sent := range output.Messages {
			readBatch(sent.To, sent.Prefix, true)
		}
	}
	return batches
}

func countTransfers(batches []sentBatch) (count int) {
	for _, batch := range batches {
		count += len(batch.Ages)
	}
	return count
}

func TestCongestedEntryNodeTakesOnlyItsWindow(t *testing.T) {
	h := newHolder(parttest.New(t, 300))
	require.Equal(t, 1000, h.submit(1000, 1, 0), "the network is not congested")
	h.extendChain(t, chain.FlagBacklog)
	require.Zero(t, h.submit(10, 1, 0))
	require.Equal(t, forward.ErrPoolFull, h.CheckThrottle(h.newTransfer(0).Payment, 0))
	require.NoError(t, h.CheckThrottle(newTransfer(0, 0).Payment, 0), "it is pending")
	require.NoError(t, h.CheckThrottle(newTransfer(1, 0).Payment, 0), "another account")
	require.InDelta(t, 192, h.submit(2000, 50, 0), 10, "the other accounts share one window")

	h.Now += overdueAge
	require.Zero(t, h.submit(500, 50, overdueAge), "the client keeps its backlog")
	require.InDelta(t, 192, h.submit(2000, 50, 0), 10, "a backlog takes no room from new transfers")
}

func TestWindowFollowsTheRateOfAnswersFromBeforeAStall(t *testing.T) {
	h := newHolder(parttest.New(t, 300))
	for range 100 {
		transfers := h.newTransfers(100)
		for index := range transfers {
			require.NoError(t, h.Submit(&transfers[index], 0))
		}
		h.Now += 100 * time.Millisecond
		h.acceptBlock(t, h.BuildBlock(h.Chain.GetTip(), chain.Header{}, transfers...))
	}
	h.Now += time.Minute
	h.extendChain(t, chain.FlagBacklog)
	require.InDelta(t, 1050, h.submit(2000, 50, 0), 50, "192, and 1.2 s at 1,000 a second, less the decay of one idle interval")
}

func TestOneAccountGetsHalfOfTheWindowWhileBlocksAreFull(t *testing.T) {
	h := newHolder(parttest.New(t, 6))
	h.extendChain(t, chain.FlagBacklog|chain.FlagFull)
	require.Equal(t, 12288/6/2, h.submit(3000, 1, 0))
}

func TestEntryNodeThatSeesNoBlockTakesOnlyItsWindow(t *testing.T) {
	h := newHolder(parttest.New(t, 300))
	h.Now += time.Minute
	require.Equal(t, 1000, h.submit(1000, 50, 0), "the network is idle")
	h.Now += 500 * time.Millisecond
	require.Zero(t, h.submit(50, 50, 0))
	h.PassTime(3*time.Second, 100)
	require.Equal(t, 1000, h.submit(1000, 50, 0), "the network has stalled")
}

func TestSlowDecisionsAreCongestionOnlyUnderLoad(t *testing.T) {
	for undecidedCount, expectedCount := range map[uint32]int{10: 1000, 5000: 192} {
		h := newHolder(parttest.New(t, 300))
		h.AttachBlock(h.BuildBlock(h.Chain.GetRoot(), chain.Header{UndecidedTransfers: undecidedCount}))
		h.Now += time.Second
		require.InDelta(t, expectedCount, h.submit(1000, 50, 0), 10)
	}
}

func TestLastingOverloadStopsTheBacklogFromGrowing(t *testing.T) {
	h := newHolder(parttest.New(t, 300))
	h.submit(1000, 50, overdueAge)
	for blockCount := 1; blockCount <= 40; blockCount++ {
		h.extendChain(t, chain.FlagBacklog|chain.FlagFull)
		require.Equal(t, blockCount < 30, h.submit(1, 1, 0) == 1, "after %d full blocks", blockCount)
	}
	h.extendChain(t, chain.FlagBacklog)
	require.Equal(t, 1, h.submit(1, 1, 0))
}

func TestBacklogTakesTheStreamWhileThatWorks(t *testing.T) {
	const count = 3000
	for _, isStreamBroken := range []bool{false, true} {
		h := newHolder(parttest.New(t, 9))
		h.receive(count, overdueAge)
		batches := h.run(1400*time.Millisecond, func(batch sentBatch, _ *message.Ack) bool {
			return !isStreamBroken || !batch.isStreamed || len(batch.Ages) == 0
		})
		if isStreamBroken {
			require.Equal(t, count, countTransfers(slices.DeleteFunc(batches, func(batch sentBatch) bool { return batch.isStreamed })))
		} else {
			require.Equal(t, count, countTransfers(batches))
			require.Less(t, len(batches), count/message.TransfersPerDatagram/5)
		}
	}
}

func TestRefusedBacklogIsOfferedInSmallPackets(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	h.receive(4000, overdueAge)
	h.run(25*time.Millisecond, nil)
	batches := h.run(time.Second, func(batch sentBatch, ack *message.Ack) bool {
		for index := range batch.Ages {
			ack.Refused = append(ack.Refused, uint16(index))
		}
		return true
	})
	require.NotEmpty(t, batches)
	require.Less(t, countTransfers(batches), 2*message.TransfersPerMessage)
}

func TestTransfersThatWaitForRoomAreNotResent(t *testing.T) {
	for flags, age := range map[chain.BlockFlags]time.Duration{chain.FlagBacklog: overdueAge, chain.FlagBacklog | chain.FlagFull: 0} {
		h := newHolder(parttest.New(t, 9))
		h.receive(10, age)
		runBlocks := func(count int, flags chain.BlockFlags) (sentCount int) {
			for range count {
				h.extendChain(t, flags)
				sentCount += countTransfers(h.run(100*time.Millisecond, nil))
			}
			return sentCount
		}
		require.Equal(t, 10, runBlocks(100, flags)+runBlocks(10, 0))
		require.NotZero(t, runBlocks(100, 0))
	}
}

func TestLostTransferIsResentOnceBlocksHaveRoomAgain(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	h.receive(10, 0)
	h.extendChain(t, chain.FlagBacklog|chain.FlagFull)
	sentCount := 0
	for range 7 {
		sentCount += countTransfers(h.run(100*time.Millisecond, nil))
		h.extendChain(t, 0)
	}
	require.Greater(t, sentCount, 10)
}

func TestPoolStaysWhereItIsWithoutAQuorum(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	h.PassTime(3*time.Second, 3)
	h.receive(10, 0)
	require.Empty(t, h.run(time.Minute, nil))
	h.PassTime(100*time.Millisecond, 9)
	require.Equal(t, 10, countTransfers(h.run(100*time.Millisecond, nil)))
}

func newProposingHolder(t *testing.T) *holder {
	peer := parttest.New(t, 9)
	return newHolder(parttest.NewWithID(t, 9, peer.Peers.GetID(peer.Peers.GetRoles().Proposers[0])))
}

func TestBlockWaitsForNewTransfersButNotForABacklog(t *testing.T) {
	h := newProposingHolder(t)
	h.receive(4000, overdueAge)
	h.receive(300, 0)
	_, isReady := h.SelectTransfers(h.Chain.GetRoot(), 0, chain.DefaultBlockTransfers)
	require.False(t, isReady)
	require.Len(t, h.Output.VerifyTransfers, 300)
	h.ConfirmTransfers(nil)
	selection, isReady := h.SelectTransfers(h.Chain.GetRoot(), 0, chain.DefaultBlockTransfers)
	require.True(t, isReady)
	require.Len(t, selection.Loose, 300)
	require.Equal(t, chain.FlagBacklog, selection.Flags)
}

func TestBacklogFillsABlockUpToItsTargetSize(t *testing.T) {
	h := newProposingHolder(t)
	h.receive(800, 0)
	takenCount := 0
	for range 10 {
		takenCount += h.receive(2000, overdueAge)
		h.run(100*time.Millisecond, nil)
	}
	require.Equal(t, chain.DefaultBlockTransfers-800, takenCount, "the rest stays with the collectors")
	h.run(100*time.Millisecond, nil)
	for targetSize, expectedSize := range map[int]int{0: 800 + 128 + 800/8, 3000: 3000} {
		selection, isReady := h.SelectTransfers(h.Chain.GetRoot(), targetSize, chain.DefaultBlockTransfers)
		if !isReady {
			h.ConfirmTransfers(nil)
			selection, _ = h.SelectTransfers(h.Chain.GetRoot(), targetSize, chain.DefaultBlockTransfers)
		}
		require.Len(t, selection.Loose, expectedSize)
	}
}

func TestWindowOutlastsBlocksWithoutABacklog(t *testing.T) {
	h := newHolder(parttest.New(t, 300))
	h.PassTime(time.Second, 300)
	h.extendChain(t, chain.FlagBacklog)
	h.extendChain(t, 0)
	require.InDelta(t, 192, h.submit(2000, 50, 0), 10, "the previous block had a backlog")
	for range 20 {
		h.PassTime(300*time.Millisecond, 300)
		h.extendChain(t, 0)
		require.Zero(t, h.submit(500, 50, overdueAge), "the clients still have theirs")
	}
	h.PassTime(4*time.Second, 300)
	h.extendChain(t, 0)
	require.Equal(t, 500, h.submit(500, 50, overdueAge))
}

// saturate publishes liveness.FullLoad for the first count validators.
func (h *holder) saturate(count int) {
	heartbeat := binary.BigEndian.AppendUint16(nil, 200*liveness.BeatIncrement+uint16(liveness.FullLoad))
	h.Peers.MergeHeartbeats(append([]byte{0, 0}, bytes.Repeat(heartbeat, count)...))
	h.Peers.SetOwnLoad(liveness.FullLoad)
}

func TestOverloadedNetworkResendsNoOverduePacketEarly(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		h := newHolder(parttest.New(t, 9))
		if h.PassTime(time.Second, 9); isSaturated {
			h.saturate(9)
		}
		h.extendChain(t, chain.FlagBacklog)
		h.receive(10, overdueAge)
		sentCount := countTransfers(h.run(time.Second, func(sentBatch, *message.Ack) bool { return false }))
		require.Equal(t, isSaturated, sentCount == 10, "%d were sent", sentCount)
	}
}

func TestTransfersThatTurnOverdueKeepTheirRoom(t *testing.T) {
	h, takenCount := newHolder(parttest.New(t, 300)), 0
	for range 20 {
		h.PassTime(300*time.Millisecond, 300)
		h.extendChain(t, chain.FlagBacklog)
		takenCount += h.submit(500, 50, 0)
	}
	require.InDelta(t, 192, takenCount, 20)
}

func TestLastingOverloadLeavesALargeRosterNoRoomForBursts(t *testing.T) {
	h := newHolder(parttest.New(t, 600))
	h.PassTime(time.Second, 600)
	takeAfter := func(duration time.Duration) int {
		for endAt := h.Now + duration; h.Now < endAt; h.PassTime(300*time.Millisecond, 600) {
			h.extendChain(t, chain.FlagBacklog)
			h.submit(200, 1, 0)
		}
		return h.submit(41, 41, 0)
	}
	require.Equal(t, 40, takeAfter(time.Second), "all but the busy account")
	require.Zero(t, takeAfter(2*time.Second), "the window is now 24")
}

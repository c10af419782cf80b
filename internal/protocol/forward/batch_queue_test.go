package forward_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

const sizeLimit = 4096

func (h *holder) newTransfers(count int) (transfers []chain.Transfer) {
	for index := range count {
		transfers = append(transfers, *h.newTransfer(index % 50))
	}
	return transfers
}

// receiveBatch gives the holder a collector's batch, and returns the acknowledgement.
func (h *holder) receiveBatch(batch chain.Batch, age time.Duration) message.Ack {
	ages := slices.Repeat([]time.Duration{age}, len(batch.Transfers))
	h.ReceiveTransfers(1, &message.Transfers{Stamp: 1, IsBatch: true, Transfers: slices.Clone(batch.Transfers), Verdicts: batch.Verdicts, Ages: ages})
	_, acks := h.PopPackets(message.KindAck)
	return message.ReadAck(acks[0])
}

// proposeOn builds the holder's child of parent, and finds every signature valid.
func (h *holder) proposeOn(parent *consensus.Node, targetSize int) (*chain.Block, forward.Selection) {
	h.Step()
	for {
		if selection, isReady := h.SelectTransfers(parent, targetSize, sizeLimit); isReady {
			header := chain.Header{Proposer: h.Self.ID, Flags: selection.Flags}
			block, _, waiting := h.Chain.GetState().BuildFromBatches(parent.Result, header, nil, selection.Batches, selection.Loose)
			h.NoteProposal(selection, block, waiting)
			return block, selection
		}
		h.ConfirmTransfers(nil)
	}
}

func (h *holder) attachBlock(block *chain.Block) *consensus.Node {
	node := h.AttachBlock(block)
	h.NoteChanges(new(h.Chain.TakeChanges()))
	return node
}

func (h *holder) acceptBlock(t *testing.T, block *chain.Block) {
	require.NoError(t, h.Chain.ImportAccepted([]*chain.Block{block}))
	h.SyncLog()
	h.NoteChanges(new(h.Chain.TakeChanges()))
}

func TestProposerKeepsBatchesWholeAndInOrder(t *testing.T) {
	h := newProposingHolder(t)
	first, second := chain.Batch{Transfers: h.newTransfers(100), Verdicts: []chain.Verdict{{Machine: 1}}}, chain.Batch{Transfers: h.newTransfers(10)}
	h.receiveBatch(first, 0)
	h.receiveBatch(second, 0)
	block, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Batch{first, second}, selection.Batches)
	require.Equal(t, slices.Concat(first.Transfers, second.Transfers), block.Transfers)
	require.Equal(t, []chain.Part{{Count: 100, Verdicts: first.Verdicts}}, block.Parts)

	h.attachBlock(block)
	h.receiveBatch(first, 0)
	_, selection = h.proposeOn(h.Chain.GetTip(), 0)
	require.Empty(t, selection.Batches, "a resent batch")
}

func TestBatchLosesItsForgeryAndItsVerdicts(t *testing.T) {
	h, verdicts := newProposingHolder(t), []chain.Verdict{{Machine: 1}}
	valid, forged := chain.Batch{Transfers: h.newTransfers(3), Verdicts: verdicts}, chain.Batch{Transfers: h.newTransfers(3), Verdicts: verdicts}
	loose := h.newTransfers(2)
	h.receiveBatch(valid, 0)
	h.receiveBatch(forged, 0)
	h.ReceiveTransfers(1, &message.Transfers{Transfers: loose, Ages: make([]time.Duration, 2)})
	h.SelectTransfers(h.Chain.GetTip(), 0, sizeLimit)
	require.Equal(t, slices.Concat(valid.Transfers, forged.Transfers, loose), h.Output.VerifyTransfers)
	h.ConfirmTransfers([]int{3, 5, 6})
	_, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Batch{valid, {Transfers: forged.Transfers[1:2]}}, selection.Batches)
	require.Equal(t, loose[1:], selection.Loose)
}

func TestBatchOfAnAbandonedBlockIsProposedAgain(t *testing.T) {
	for name, isInOwnBlock := range map[string]bool{"the proposer's block": true, "another validator's block": false} {
		t.Run(name, func(t *testing.T) {
			h := newProposingHolder(t)
			batch, rival := chain.Batch{Transfers: h.newTransfers(10)}, h.BuildBlock(h.Chain.GetRoot(), chain.Header{Position: 7})
			h.receiveBatch(batch, 0)
			abandoned := h.BuildBlock(h.Chain.GetRoot(), chain.Header{}, batch.Transfers...)
			if isInOwnBlock {
				abandoned, _ = h.proposeOn(h.Chain.GetRoot(), 0)
			}
			child, _ := h.proposeOn(h.attachBlock(abandoned), 0)
			require.Empty(t, child.Transfers)
			h.acceptBlock(t, rival)
			_, hasWork := h.GetWork()
			require.True(t, hasWork)
			block, _ := h.proposeOn(h.Chain.GetTip(), 0)
			require.Equal(t, batch.Transfers, block.Transfers)
			h.acceptBlock(t, block)
			require.Zero(t, h.CountPooled())
		})
	}
}

func TestWaitingTransferOfABatchMovesToThePool(t *testing.T) {
	h := newHolderAtGapLimit(t, 1)
	h.receiveBatch(chain.Batch{Transfers: []chain.Transfer{*newTransfer(1, nextNonceAtLimit+1), *newTransfer(2, 0)}}, 0)
	block, _ := h.proposeOn(h.Chain.GetTip(), 0)
	require.Len(t, block.Transfers, 1)
	h.acceptBlock(t, block)
	h.receiveBatch(chain.Batch{Transfers: []chain.Transfer{*newTransfer(1, nextNonceAtLimit)}}, 0)
	block, _ = h.proposeOn(h.Chain.GetTip(), 0)
	h.acceptBlock(t, block)
	block, _ = h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Transfer{*newTransfer(1, nextNonceAtLimit+1)}, block.Transfers)
}

func TestFullBlockHasRoomForEachSource(t *testing.T) {
	h := newProposingHolder(t)
	overdue := chain.Batch{Transfers: h.newTransfers(100)}
	h.receiveBatch(overdue, overdueAge)
	for range 20 {
		h.receiveBatch(chain.Batch{Transfers: h.newTransfers(256)}, 0)
		h.run(5*time.Millisecond, nil)
	}
	require.Equal(t, 3000, h.submit(3000, 50, 0))
	block, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Contains(t, selection.Batches, overdue)
	require.Len(t, selection.Loose, sizeLimit/8)
	require.Len(t, block.Transfers, sizeLimit+len(overdue.Transfers))
	require.Equal(t, chain.FlagFull|chain.FlagBacklog, block.Flags)
}

func TestProposerStatesItsRoomAndRefusesOnlyFarBeyondIt(t *testing.T) {
	h := newProposingHolder(t)
	h.proposeOn(h.Chain.GetTip(), 0)
	takenCount := 0
	for {
		ack := h.receiveBatch(chain.Batch{Transfers: h.newTransfers(512)}, 0)
		if len(ack.Refused) > 0 {
			require.Len(t, ack.Refused, 512)
			break
		}
		takenCount += 512
		require.EqualValues(t, max(2*sizeLimit-takenCount, 1), ack.RecentRoom)
		require.EqualValues(t, sizeLimit/2, ack.OverdueRoom)
	}
	require.Equal(t, 2*sizeLimit+8192, takenCount)
}

func TestProposerHasNoRoomWhileItsQueueIsOld(t *testing.T) {
	h := newProposingHolder(t)
	for range 4 {
		require.Greater(t, h.receiveBatch(chain.Batch{Transfers: h.newTransfers(512)}, 0).RecentRoom, uint16(1000))
	}
	h.Now += 500 * time.Millisecond
	require.EqualValues(t, 1, h.receiveBatch(chain.Batch{Transfers: h.newTransfers(10)}, 0).RecentRoom)
}

func TestCollectorKeepsWhatTheProposerHasNoRoomFor(t *testing.T) {
	h, room := newHolder(parttest.New(t, 9)), uint16(1)
	stateRoom := func(_ sentBatch, ack *message.Ack) bool {
		ack.RecentRoom = room
		return true
	}
	h.submit(1, 1, 0)
	h.run(50*time.Millisecond, stateRoom)
	require.Equal(t, 5000, h.submit(5000, 1, 0))
	require.LessOrEqual(t, countTransfers(h.run(2*h.Peers.GetBlockInterval(), stateRoom)), 2*message.TransfersPerDatagram)

	other := h.newTransfer(2)
	require.NoError(t, h.Submit(other, 0))
	batches := slices.DeleteFunc(h.run(h.Peers.GetBlockInterval(), stateRoom), func(batch sentBatch) bool { return !batch.IsBatch })
	require.Contains(t, batches[0].Transfers.Transfers, *other, "another account goes first")
	room = 10_000
	require.Greater(t, countTransfers(h.run(150*time.Millisecond, stateRoom)), 4900)
}

func TestBlockWaitsForVerificationOnlyBrieflyUnlessThatHasStalled(t *testing.T) {
	h := newProposingHolder(t)
	h.receiveBatch(chain.Batch{Transfers: h.newTransfers(10)}, 0)
	for _, expected := range []struct {
		delay   time.Duration
		isReady bool
	}{{0, false}, {h.Timing.MaxSealWait, true}, {h.Timing.MaxVerifyTime, false}, {time.Minute, false}} {
		h.Now += expected.delay
		selection, isReady := h.SelectTransfers(h.Chain.GetTip(), 0, sizeLimit)
		require.Equal(t, expected.isReady, isReady)
		require.Equal(t, isReady, selection.Flags.Has(chain.FlagBacklog), "the block breaks a promise")
	}
}

func TestBackupThatStepsInProposesTheBatchesThatItHasSent(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	h.submit(10, 10, 0)
	require.True(t, h.run(50*time.Millisecond, nil)[0].IsBatch)
	block, _ := h.proposeOn(h.Chain.GetTip(), 0)
	require.Len(t, block.Transfers, 10)
}

func TestProposerPassesItsBatchesToItsSuccessor(t *testing.T) {
	h := newProposingHolder(t)
	h.Step()
	queued, late := chain.Batch{Transfers: h.newTransfers(3)}, chain.Batch{Transfers: h.newTransfers(4)}
	h.receiveBatch(queued, 0)
	successor := h.Peers.GetID(h.Peers.GetRoles().Backups[0])
	h.attachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{Proposer: h.Self.ID, Successor: successor}))
	h.Peers.Refresh()
	h.Step()
	h.ReceiveTransfers(1, &message.Transfers{Stamp: 1, IsBatch: true, Transfers: late.Transfers, Ages: make([]time.Duration, 4)})
	receivers, batches := runForwarder(h.Validator, h.Forwarder, time.Millisecond)
	require.Equal(t, []chain.ValidatorID{successor, successor}, receivers)
	require.Equal(t, [][]chain.Transfer{queued.Transfers, late.Transfers}, [][]chain.Transfer{batches[0].Transfers, batches[1].Transfers})
}

// newHolderOverBudget returns a holder whose batches need verdicts.
func newHolderOverBudget(t *testing.T, v *parttest.Validator) *holder {
	authority := &verdict.Authority{Key: verdict.DeriveKey(nil), Machine: uint64(v.Self.ID), PublicKeys: make(chain.Accounts, parttest.AccountCount*chain.AccountSize)}
	verifier := verification.New(v.Context, v.Chain, v.Peers, authority)
	verifier.Gather(make([]chain.Transfer, v.Parameters.SignatureBudget))
	require.True(t, verifier.IsOverBudget())
	return &holder{Validator: v, Forwarder: forward.New(v.Context, v.Chain, v.Peers, verifier)}
}

func TestBackupKeepsABatchWithVerdictsWholeAndPassesItOn(t *testing.T) {
	h := newHolder(parttest.New(t, 9))
	h.Step()
	batch := chain.Batch{Transfers: h.newTransfers(100), Verdicts: []chain.Verdict{{Machine: 1}}}
	h.ReceiveTransfers(1, &message.Transfers{Stamp: 1, IsBatch: true, Transfers: batch.Transfers, Verdicts: batch.Verdicts, Ages: make([]time.Duration, 100)})
	sent := h.run(50*time.Millisecond, nil)
	require.True(t, slices.ContainsFunc(sent, func(copied sentBatch) bool { return len(copied.Ages) == 100 && len(copied.Verdicts) == 1 }))
	_, hasWork := h.GetWork()
	require.True(t, hasWork)
	block, _ := h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Part{{Count: 100, Verdicts: batch.Verdicts}}, block.Parts)
}

func TestDuplicateOfAQueuedBatchTakesNoRoom(t *testing.T) {
	h := newProposingHolder(t)
	batch := chain.Batch{Transfers: h.newTransfers(100)}
	firstAck := h.receiveBatch(batch, 0)
	require.Equal(t, firstAck, h.receiveBatch(batch, 0))
	_, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Equal(t, []chain.Batch{batch}, selection.Batches)
}

// A collector does not send a batch again to a backup that has acknowledged it and then takes over.
func TestBackupRefusesABatchThatItCannotKeep(t *testing.T) {
	h, acknowledgedCount := newHolder(parttest.New(t, 9)), 0
	h.Step()
	var batches []chain.Batch
	for range 3 * chain.DefaultBlockTransfers / message.TransfersPerMessage {
		batch := chain.Batch{Transfers: h.newTransfers(message.TransfersPerMessage), Verdicts: []chain.Verdict{{Machine: 1}}}
		if len(h.receiveBatch(batch, 0).Refused) == 0 {
			batches, acknowledgedCount = append(batches, batch), acknowledgedCount+len(batch.Transfers)
		}
	}
	require.Less(t, acknowledgedCount, 2*chain.DefaultBlockTransfers)

	h.acceptBlock(t, h.BuildBlock(h.Chain.GetRoot(), chain.Header{}, batches[0].Transfers...))
	h.Step()
	batch := chain.Batch{Transfers: h.newTransfers(message.TransfersPerMessage), Verdicts: []chain.Verdict{{Machine: 1}}}
	require.Empty(t, h.receiveBatch(batch, 0).Refused, "the room of a decided batch")
}

func TestProposerOverBudgetProposesItsOwnRunAtTheGapLimit(t *testing.T) {
	const runLength = 2000
	h := newHolderOverBudget(t, newHolderAtGapLimit(t, 1).Validator)
	for offset := range uint64(runLength) {
		require.NoError(t, h.Submit(newTransfer(1, nextNonceAtLimit+offset), 0))
	}
	require.NoError(t, h.Submit(newTransfer(2, 0), 0))
	block, selection := h.proposeOn(h.Chain.GetTip(), 0)
	require.Len(t, selection.Batches, 1)
	require.Len(t, block.Transfers, runLength+1)
}

func TestLostBatchIsSentAgainWithItsVerdicts(t *testing.T) {
	for name, hasNewProposer := range map[string]bool{"after a timeout": false, "to a new proposer": true} {
		t.Run(name, func(t *testing.T) {
			v, profiles := parttest.New(t, 9), step.Profiles{}
			for id := range chain.ValidatorID(9) {
				profiles[id+1] = step.Profile{Machine: step.MachineID(id + 1), Build: verdict.DeriveKey(nil).GetBuild()}
			}
			v.Peers.SetProfiles(profiles)
			v.Peers.Refresh()
			h := newHolderOverBudget(t, v)
			h.submit(100, 50, 0)
			runUntilBatch := func() sentBatch {
				for range 200 {
					for _, batch := range h.run(5*time.Millisecond, func(sentBatch, *message.Ack) bool { return hasNewProposer }) {
						if batch.IsBatch {
							return batch
						}
					}
				}
				require.FailNow(t, "no batch was sent")
				return sentBatch{}
			}
			first, issuedCount := runUntilBatch(), h.Counters.IssuedVerdicts
			require.NotEmpty(t, first.Verdicts)
			if hasNewProposer {
				h.attachBlock(h.BuildBlock(h.Chain.GetTip(), chain.Header{Successor: h.Peers.GetID(h.Peers.GetRoles().Backups[0])}))
				h.Peers.Refresh()
			}
			second := runUntilBatch()
			require.Equal(t, []any{first.Transfers.Transfers, first.Verdicts, issuedCount}, []any{second.Transfers.Transfers, second.Verdicts, h.Counters.IssuedVerdicts})
		})
	}
}

func TestCollectorOverBudgetReturnsToDatagramsIfItsStreamFails(t *testing.T) {
	h := newHolderOverBudget(t, parttest.New(t, 9))
	h.receive(300, 0)
	batches := h.run(1400*time.Millisecond, func(batch sentBatch, _ *message.Ack) bool { return !batch.isStreamed })
	require.True(t, slices.ContainsFunc(batches, func(batch sentBatch) bool { return batch.isStreamed && len(batch.Ages) == 300 }))
	require.GreaterOrEqual(t, countTransfers(slices.DeleteFunc(batches, func(batch sentBatch) bool { return batch.isStreamed })), 300)
}

package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

// backup is the last validator in rank, with the part that watches the proposer.
type backup struct {
	*parttest.Validator
	proposer   *Proposer
	incumbent  chain.ValidatorID
	rosterSize int
	// isCutOff keeps other sites from answering its queries.
	isCutOff bool
	// owesBlocks lets the time since the tip count against the incumbent, which otherwise only its probes do.
	owesBlocks bool
}

func newBackup(t *testing.T, rosterSize int) *backup {
	v := parttest.New(t, rosterSize)
	for id := range chain.ValidatorID(rosterSize) {
		v.Gates.NoteAnswer(id+1, v.Now, &message.Answer{})
	}
	v.Gates.Update()
	require.True(t, v.Gates.IsFit())
	verifier := verification.New(v.Context, v.Chain, v.Peers, nil)
	parts := Parts{
		Chain: v.Chain, Peers: v.Peers, Gates: v.Gates, Fetcher: fetch.New(v.Context, v.Chain, v.Peers),
		Verifier: verifier, Forwarder: forward.New(v.Context, v.Chain, v.Peers, verifier), Membership: membership.New(v.Context, v.Chain, v.Peers, v.Gates),
	}
	return &backup{Validator: v, proposer: New(v.Context, parts), incumbent: v.Peers.GetID(v.Peers.GetRoles().Proposers[0]), rosterSize: rosterSize}
}

// holdBlock gives the backup a block of the incumbent that it has yet to verify.
func (b *backup) holdBlock(flags chain.BlockFlags) {
	b.Chain.HoldBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent, Flags: flags}, chain.Transfer{}), false)
	b.proposer.NoteChanges(new(b.Chain.TakeChanges()))
}

// verifyBlock gives the backup a block of the incumbent, which takes verifyTime to verify.
func (b *backup) verifyBlock(verifyTime time.Duration) {
	block := b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent}, chain.Transfer{})
	b.Chain.HoldBlock(block, false)
	b.Now += verifyTime
	b.Chain.ConfirmVerified(block.ID, true)
	b.Chain.Advance(b.Validator)
}

// runProbes reports whether the incumbent is demoted within duration. getNextHeight returns the height in
// the acknowledgement of each probe, or 0 for none.
func (b *backup) runProbes(duration time.Duration, getNextHeight func(index int) uint64) (isDemoted bool) {
	for endAt, index := b.Now+duration, 0; b.Now < endAt && !isDemoted; _, isDemoted = b.Peers.FindDemotion(b.incumbent) {
		b.PassTime(liveness.Interval, b.rosterSize)
		b.Peers.NoteRoundTrip(50*time.Millisecond, b.isCutOff)
		if !b.owesBlocks {
			b.proposer.blockedAt = b.Now
		}
		b.proposer.watchProposer()
		_, bodies := b.PopPackets(message.KindOffer)
		for _, body := range bodies {
			if nextHeight := getNextHeight(index); nextHeight != 0 {
				b.proposer.NoteAck(message.Ack{Stamp: message.ReadOffer(body).Stamp, NextHeight: nextHeight})
			}
			index++
		}
	}
	return isDemoted
}

func loseAllProbes(int) uint64 { return 0 }

func TestProbesJudgeTheProposer(t *testing.T) {
	for name, test := range map[string]struct {
		getNextHeight   func(index int) uint64
		prepare         func(*backup)
		expectsDemotion bool
	}{
		"healthy":                  {getNextHeight: func(int) uint64 { return 1 }},
		"one lost probe":           {getNextHeight: func(index int) uint64 { return uint64(min(index, 1)) }},
		"no acknowledgements":      {getNextHeight: loseAllProbes, expectsDemotion: true},
		"two in three are lost":    {getNextHeight: func(index int) uint64 { return uint64(index % 3 / 2) }, expectsDemotion: true},
		"its block does not come":  {getNextHeight: func(int) uint64 { return 2 }, expectsDemotion: true},
		"its block is unverified":  {getNextHeight: func(int) uint64 { return 2 }, prepare: func(b *backup) { b.holdBlock(0) }},
		"the own site is cut off":  {getNextHeight: loseAllProbes, prepare: func(b *backup) { b.isCutOff = true }},
		"after another's demotion": {getNextHeight: loseAllProbes, prepare: func(b *backup) { b.Peers.Demote(b.Self.ID, peers.Silent, 0) }, expectsDemotion: true},
		"during a backlog":         {getNextHeight: loseAllProbes, prepare: func(b *backup) { b.holdBlock(chain.FlagBacklog) }, expectsDemotion: true},
		"backlog and a demotion": {getNextHeight: loseAllProbes, prepare: func(b *backup) {
			b.holdBlock(chain.FlagBacklog)
			b.Peers.Demote(b.Self.ID, peers.Silent, 0)
		}, expectsDemotion: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBackup(t, 3)
			if b.proposer.detector.incumbent = b.incumbent; test.prepare != nil {
				test.prepare(b)
			}
			require.Equal(t, test.expectsDemotion, b.runProbes(1900*time.Millisecond, test.getNextHeight))
		})
	}
}

// The incumbent acknowledges each probe, and its next block does not arrive.
func TestDeliveryTimeoutFollowsTheMeasuredLoad(t *testing.T) {
	for name, test := range map[string]struct {
		verifyTime      time.Duration
		expectsDemotion bool
	}{
		"idle core": {0, true}, "busy core": {200 * time.Millisecond, false},
	} {
		b := newBackup(t, 3)
		b.proposer.watchProposer()
		b.verifyBlock(test.verifyTime)
		acknowledgeMissingBlock := func(int) uint64 { return 3 }
		require.Equal(t, test.expectsDemotion, b.runProbes(700*time.Millisecond, acknowledgeMissingBlock), name)
		require.True(t, b.runProbes(time.Second, acknowledgeMissingBlock), name)
	}
}

func TestLoadDoesNotDelayTheDemotionOfASilentProposer(t *testing.T) {
	b := newBackup(t, 3)
	b.proposer.watchProposer()
	b.verifyBlock(200 * time.Millisecond)
	require.True(t, b.runProbes(600*time.Millisecond, loseAllProbes))
}

// A successor's first blocks are large, and its streams are cold.
func TestLargeFirstBlockLengthensTheSuccessorsDeadlines(t *testing.T) {
	for transferCount, expectsDemotion := range map[int]bool{1: true, 5000: false} {
		b := newBackup(t, 3)
		b.proposer.watchProposer()
		b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent}, buildTransfers(transferCount)...))
		require.Equal(t, expectsDemotion, b.runProbes(700*time.Millisecond, func(int) uint64 { return 3 }), "%d transfers", transferCount)
	}
}

func TestOwnPauseDoesNotCountAsLateness(t *testing.T) {
	b := newBackup(t, 3)
	b.owesBlocks = true
	b.verifyBlock(0)
	acknowledgeProbe := func(int) uint64 { return 2 }
	require.False(t, b.runProbes(time.Second, acknowledgeProbe))
	b.Now += 500 * time.Millisecond
	require.False(t, b.runProbes(2*liveness.Interval, acknowledgeProbe), "the next block may wait in the socket")
	require.True(t, b.runProbes(time.Second, acknowledgeProbe))
}

// The proposer acknowledges every probe, and sends no block.
func TestTakeoverFollowsItsNoticeByARoundTrip(t *testing.T) {
	measureTakeover := func(isCutOff bool) (noticeAt, blockAt time.Duration) {
		b := newBackup(t, 3)
		b.isCutOff, b.owesBlocks = isCutOff, true
		b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent, Successor: b.incumbent}))
		for b.Counters.ProposedBlocks == 0 && b.Now < 10*time.Second {
			b.runProbes(liveness.Interval, func(int) uint64 { return 2 })
			if b.proposer.Step(); noticeAt == 0 && b.Peers.IsFenced(b.incumbent) {
				noticeAt = b.Now
			}
		}
		return noticeAt, b.Now
	}
	noticeAt, blockAt := measureTakeover(false)
	require.NotZero(t, noticeAt)
	require.InDelta(t, 250*time.Millisecond, blockAt-noticeAt, float64(150*time.Millisecond))
	cutOffNoticeAt, cutOffBlockAt := measureTakeover(true)
	require.Zero(t, cutOffNoticeAt, "a backup that may be at fault demotes nobody")
	require.InDelta(t, step.DefaultTiming().UnfitDelay+step.DefaultTiming().BackupStep, cutOffBlockAt-noticeAt, float64(100*time.Millisecond))
}

func TestLaterBackupProbesAfterAMissingAck(t *testing.T) {
	b := newBackup(t, 5)
	require.False(t, b.runProbes(2*time.Second, loseAllProbes))
	b.Peers.NoteMissingAck(b.incumbent)
	require.True(t, b.runProbes(time.Second, loseAllProbes))
}

func TestLaterBackupProbesWhileABlockIsLate(t *testing.T) {
	b := newBackup(t, 5)
	b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{}, chain.Transfer{}))
	require.True(t, b.runProbes(time.Second, loseAllProbes))
}

func TestStarvedRacerStartsEarly(t *testing.T) {
	b := newBackup(t, 3)
	b.proposer.forwarder.ReceiveTransfers(b.incumbent, &message.Transfers{Transfers: []chain.Transfer{{Payment: chain.Payment{From: 1}}}, Ages: []time.Duration{0}})
	b.proposer.forwarder.Step()
	b.proposer.forwarder.ConfirmTransfers(nil)
	getDelay := func(flags chain.BlockFlags) time.Duration {
		tip := b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{Flags: flags}))
		busyAt, _ := b.proposer.getRacingTimes(tip)
		return busyAt - b.Now
	}
	usualDelay := getDelay(0)
	b.Now += time.Second
	require.Less(t, getDelay(0), usualDelay)
	require.Equal(t, usualDelay, getDelay(chain.FlagBacklog), "in a backlog every racer holds old transfers")
}

func TestReleaseThatIsTooOldAccusesNoProposer(t *testing.T) {
	b := newBackup(t, 6)
	header := b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent}).Header
	header.Rules = chain.Rules2 + 1
	state := b.Chain.GetState()
	state.Schedule = new(*state.Schedule) // The initial one is shared.
	state.Schedule.InForce = header.Rules
	b.Chain.HoldBlock(chain.NewBlock(header, nil, nil), false)
	b.Chain.Advance(b.Validator)
	changes := b.Chain.TakeChanges()
	require.Len(t, changes.Rejected, 1)
	b.proposer.NoteChanges(&changes)
	require.Empty(t, b.Peers.ListInvalidProposals())
}

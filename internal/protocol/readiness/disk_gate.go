package readiness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

const (
	// In a roster of at least minRosterWithSlack, witnessSampleSize peers get the chance to expose an old disk.
	minRosterWithSlack, witnessSampleSize = int(1 / chain.ForgetfulShare), 11
	// witnessTimeout bounds the wait for a member whose heartbeat arrives and whose answers do not. It is
	// the longest wait for one that is entirely silent.
	witnessTimeout = liveness.MaxTimeout
	// resumedWitnessTimeout replaces it for a node that has served, whose clients count on P3 from its resumption.
	resumedWitnessTimeout = 800 * time.Millisecond
	// coldWitnessTimeout bounds a cold start's wait for every member. With a round of votes after it, it must fit in P3's 2 s.
	coldWitnessTimeout = time.Second
	// maxSkippedSequence is beyond any real count of votes. It keeps a faulty peer from making the sequence overflow.
	maxSkippedSequence = 1 << 48
	// maxListedNames caps the node names in a health reason.
	maxListedNames = 5
)

// diskEvidence is what peers' answers say about whether the node's log is complete.
type diskEvidence struct {
	// closedAt is the time of the last closeDiskGate, or 0. Answers to earlier queries do not count.
	closedAt time.Duration
	// witnesses have answered in CheckingDisk, and checkedWitnesses had passed their own disk gate by then.
	witnesses, checkedWitnesses snow.Set
	// greatestHeight is the greatest height at which a witness has locked or accepted.
	greatestHeight uint64
	// chainHeldAt is when an unverified disk's tip reached greatestHeight, or 0. hasHeardLocks says that a member
	// with that height has answered a later query. Earlier answers lacked the locks on blocks that the node lacked.
	chainHeldAt   time.Duration
	hasHeardLocks bool
	// retakenHeight is the height up to which a disk that was in doubt has to lock or accept again.
	retakenHeight uint64
	// witnessDeadline is set once a quorum has answered, and lockDeadline at the end of CheckingDisk.
	witnessDeadline, lockDeadline time.Duration

	// sequenceClaims has the peers that remember votes which the log lacks. confirmers has the members
	// that have, in some answer since closedAt, remembered none.
	sequenceClaims claimList
	confirmers     snow.Set
	// isDisputed says that one of sequenceClaims is not from a confirmer.
	isDisputed bool
	// lastVotedHeight bounds the heights at which an earlier process has voted. It is 0 until the node is Ready.
	lastVotedHeight uint64
}

// closeDiskGate makes the node pass every gate again, because its machine may have been restored with its
// memory. Peers may then have heard later votes since they confirmed the log. A dispute in force continues.
func (g *Gates) closeDiskGate(now time.Duration) {
	next := diskEvidence{closedAt: now, greatestHeight: g.disk.greatestHeight, retakenHeight: g.disk.retakenHeight}
	if g.mayRepeatLostVote() {
		next.sequenceClaims, next.isDisputed = g.disk.sequenceClaims, true
	}
	g.disk, g.phase = next, CheckingDisk
	g.closeReadGate(now)
}

// SetDiskUnverified makes the disk gate assume that the log lacks votes, as may those of any number of other members.
func (g *Gates) SetDiskUnverified() { g.isDiskUnverified = true }

// IsDiskUnverified reports whether the next process, too, must assume that the log lacks votes.
func (g *Gates) IsDiskUnverified() bool {
	return g.isDiskUnverified || g.mayRepeatLostVote() || g.lacksWitnessedLocks()
}

// IsDiskChecked reports whether peers may rely on the heights that the node states.
// The wait for its witnesses' locks has a timeout, since those may be on an abandoned branch.
func (g *Gates) IsDiskChecked() bool {
	return g.hasPassedDiskGate() && (!g.lacksWitnessedLocks() || g.step.Now >= g.disk.lockDeadline)
}

func (g *Gates) hasPassedDiskGate() bool {
	return g.phase >= ConfirmingHeight && !g.mayRepeatLostVote()
}

// lacksWitnessedLocks reports whether the log may still lack a lock that an earlier process had taken.
func (g *Gates) lacksWitnessedLocks() bool { return g.getOwnGreatestHeight() < g.disk.retakenHeight }

func (g *Gates) getOwnGreatestHeight() uint64 { return g.chain.BuildReport(false).GreatestHeight }

// SetRosterUnverified keeps the disk gate closed while reason is not empty, unless a member that has passed its own answers.
func (g *Gates) SetRosterUnverified(reason string) { g.unverifiedRosterReason = reason }

// NeedsNewKey reports whether too many members for a faulty release remember votes that the log lacks.
func (g *Gates) NeedsNewKey() bool { return g.needsNewKey }

// mayRepeatLostVote reports whether a peer remembers a vote that may be at an undecided height.
func (g *Gates) mayRepeatLostVote() bool {
	return g.disk.isDisputed && (g.disk.lastVotedHeight == 0 || g.chain.GetState().Height < g.disk.lastVotedHeight)
}

func (g *Gates) noteWitness(slot roster.Slot, report message.Report) {
	g.disk.witnesses.Add(slot)
	if g.disk.greatestHeight = max(g.disk.greatestHeight, report.GreatestHeight); report.IsDiskChecked {
		g.disk.checkedWitnesses.Add(slot)
	}
}

// NeedsReceipt reports whether peer claims lost votes, and its receipt could start or end a dispute.
func (g *Gates) NeedsReceipt(peer chain.ValidatorID) bool {
	return slices.ContainsFunc(g.disk.sequenceClaims, func(listed claim) bool { return listed.from == peer }) &&
		(g.mayRepeatLostVote() || g.isConfirmer(peer))
}

// NoteReceipt is NoteHeardSequence for the sequence in a valid receipt. That is the node's own packet, so
// it proves lost votes even if from is a confirmer.
func (g *Gates) NoteReceipt(from chain.ValidatorID, askedAt time.Duration, sequence uint64) {
	if sequence > g.chain.GetSequence() && g.isConfirmer(from) {
		g.closeDiskGate(g.step.Now)
		askedAt = g.step.Now
	}
	g.NoteHeardSequence(from, askedAt, sequence)
}

func (g *Gates) isConfirmer(peer chain.ValidatorID) bool {
	slot, found := g.peers.GetRoster().FindSlot(peer)
	return found && g.disk.confirmers.Contains(slot)
}

// NoteHeardSequence compares a peer's memory of this node's votes with the log. Peers hear only of synced
// votes, so an intact log is never behind them. One peer may be the only witness of a lost vote, or faulty,
// so it only suspends voting. A new key takes a quorum, which can then also admit that key.
func (g *Gates) NoteHeardSequence(from chain.ValidatorID, askedAt time.Duration, sequence uint64) {
	disk, members := &g.disk, g.peers.GetRoster()
	if askedAt < disk.closedAt {
		return
	}
	if sequence <= g.chain.GetSequence() {
		sequence = 0
		if slot, found := members.FindSlot(from); found {
			disk.confirmers.Add(slot)
		}
	}
	disk.sequenceClaims.replace(claim{from, sequence, g.step.Now}, askedAt)
	disk.isDisputed = false
	memberCount, confirmerCount := 0, 0
	for _, listed := range disk.sequenceClaims {
		if _, found := members.FindSlot(listed.from); found {
			memberCount++
		}
		// A confirmer would have remembered an earlier process's votes the first time.
		if g.isConfirmer(listed.from) {
			confirmerCount++
		} else {
			disk.isDisputed = true
		}
	}
	if memberCount > 1 {
		isSampleMajority := memberCount >= witnessSampleSize && memberCount > disk.confirmers.Count()-confirmerCount
		g.needsNewKey = g.needsNewKey || isSampleMajority || memberCount >= g.chain.GetQuorumSize(g.chain.GetState().Height+1)
	}
}

// settleDispute adopts the disputed sequences once the lost votes are at decided heights. Otherwise
// every later start would be disputed again.
func (g *Gates) settleDispute() {
	if !g.disk.isDisputed || g.mayRepeatLostVote() {
		return
	}
	for _, listed := range g.disk.sequenceClaims {
		if listed.value <= maxSkippedSequence {
			g.chain.SkipToSequence(listed.value)
		}
	}
}

// updateDiskGate ends CheckingDisk if it can.
func (g *Gates) updateDiskGate() {
	disk := &g.disk
	if g.IsFarBehind() { // The witnesses must be of the roster in which the node will vote.
		disk.witnesses, disk.checkedWitnesses, disk.witnessDeadline = nil, nil, 0
		return
	}
	isRosterVerified := g.unverifiedRosterReason == "" || disk.checkedWitnesses.Count() > 0
	if g.hasEnoughWitnesses() && isRosterVerified && (!g.isDiskUnverified || g.hasWitnessOfEveryQuorum()) {
		g.phase, g.votingHeight, disk.lockDeadline = FetchingChain, g.getNetworkHeight(), g.step.Now+witnessTimeout
	}
}

// hasEnoughWitnesses reports whether enough peers have had the chance to expose an old disk. In a
// roster too small for the slack, that is a quorum and, for up to witnessTimeout, every unsuspected member.
// A cold start waits up to coldWitnessTimeout for every member.
func (g *Gates) hasEnoughWitnesses() bool {
	disk, members, size := &g.disk, g.peers.GetRoster(), g.peers.GetSpan().Size
	minCount := snow.GetQuorumSize(g.step.Parameters.Theta, size)
	if size >= minRosterWithSlack {
		minCount = min(size/2+1, witnessSampleSize)
	}
	if disk.witnesses.Count() < minCount {
		return false
	}
	if disk.witnessDeadline == 0 {
		if disk.witnessDeadline = g.step.Now + witnessTimeout; g.hasServed {
			disk.witnessDeadline = g.step.Now + resumedWitnessTimeout
		}
	}
	// Witnesses that are starting too may have been restored too, and a slow member looks like a stopped one.
	if !g.hasServed && disk.checkedWitnesses.Count() < witnessSampleSize && !g.hasWitnessOfEveryQuorum() &&
		!g.step.AwaitDeadline(disk.witnessDeadline-witnessTimeout+coldWitnessTimeout) {
		return false
	} else if size >= minRosterWithSlack {
		return true
	}
	// A pause makes every peer a suspect, so each first gets the time that it would get after a start.
	awaitsSuspects := disk.closedAt > 0 && !g.step.AwaitDeadline(disk.closedAt+max(liveness.MinTimeout, g.peers.GetAnswerTimeout()))
	for slot := range roster.Slot(members.SlotCount()) {
		if (awaitsSuspects || g.peers.IsHeard(slot)) && !disk.witnesses.Contains(slot) && g.isActiveMember(slot) {
			return g.step.AwaitDeadline(disk.witnessDeadline)
		}
	}
	return true
}

func (g *Gates) isActiveMember(slot roster.Slot) bool {
	return g.peers.GetRoster().GetMember(slot).IsActive(g.chain.GetRoot().Height + 1)
}

func (g *Gates) isMemberOutside(slots snow.Set, slot roster.Slot) bool {
	return !slots.Contains(slot) && !g.peers.IsSelf(slot) && g.isActiveMember(slot)
}

// hasWitnessOfEveryQuorum reports whether each quorum that the node may have voted in has a member among
// the checked witnesses. If all members have answered, as after a move of the whole network, no more can be learned.
func (g *Gates) hasWitnessOfEveryQuorum() bool {
	return g.countMembersOutside(g.disk.witnesses) == 0 || g.intersectsEveryQuorum(g.disk.checkedWitnesses)
}

// intersectsEveryQuorum reports whether this node and the other members outside slots are no quorum.
func (g *Gates) intersectsEveryQuorum(slots snow.Set) bool {
	outsideCount := g.countMembersOutside(slots)
	if g.peers.IsMember(g.chain.GetRoot().Height + 1) {
		outsideCount++
	}
	return outsideCount < snow.GetQuorumSize(g.step.Parameters.Theta, g.peers.GetSpan().Size)
}

// countMembersOutside returns the number of active members, other than this node, that slots lacks.
func (g *Gates) countMembersOutside(slots snow.Set) (count int) {
	for slot := range roster.Slot(g.peers.GetRoster().SlotCount()) {
		if g.isMemberOutside(slots, slot) {
			count++
		}
	}
	return count
}

// holdsWitnessedChain reports whether FetchingChain may end. An unverified disk also waits for the blocks
// that its witnesses have only locked, and for those locks, with a timeout, since they may be on an abandoned branch.
func (g *Gates) holdsWitnessedChain() bool {
	disk, tipHeight := &g.disk, g.chain.GetTip().Height
	holdsLockedBlocks := tipHeight >= disk.greatestHeight
	if holdsLockedBlocks && disk.chainHeldAt == 0 {
		disk.chainHeldAt, disk.lockDeadline = g.step.Now, g.step.Now+witnessTimeout
	}
	knowsLocks := holdsLockedBlocks && (disk.hasHeardLocks || g.getOwnGreatestHeight() >= disk.greatestHeight)
	return tipHeight >= g.votingHeight && (!g.isDiskUnverified || knowsLocks || g.step.AwaitDeadline(disk.lockDeadline))
}

// GetClaimant returns the name of the peer whose memory of lost votes keeps the node from voting, or "".
func (g *Gates) GetClaimant() string {
	if !g.mayRepeatLostVote() {
		return ""
	}
	return g.getPeerName(g.disk.sequenceClaims.getHighest().from)
}

// DescribeDiskWait names the cause and the remedy if doubt about its disk keeps the node from voting, or returns "".
func (g *Gates) DescribeDiskWait() string {
	switch highest := g.heightClaims.getHighest(); {
	case g.mayRepeatLostVote():
		return fmt.Sprintf("%s remembers votes that this disk lacks; the node votes again once the others have accepted %d more blocks. "+
			"If they cannot, roll back that peer's release if it is faulty, or else run `snownet recover --force`",
			g.GetClaimant(), g.step.Parameters.Depth)
	case len(g.heightClaims) == 1 && !g.CanVote() && highest.value > g.chain.GetTip().Height && g.step.Now-highest.receivedAt > reportLifetime:
		return fmt.Sprintf("%s reported height %d and no longer answers; start it or, if its disk is gone, restart this node", g.getPeerName(highest.from), highest.value)
	case g.phase != CheckingDisk || g.IsFarBehind() || g.step.Now-g.startedAt < witnessTimeout:
		return ""
	case g.isDiskUnverified && !g.hasWitnessOfEveryQuorum():
		return fmt.Sprintf("the log may lack votes, as after a restore, and members that may remember them do not answer (%s); "+
			"start them with their disks. If those are gone or wiped, even if the nodes run again, run `snownet recover --force`", g.formatSilentMembers())
	default:
		return g.unverifiedRosterReason
	}
}

func (g *Gates) formatSilentMembers() string {
	var names []string
	for slot := range roster.Slot(g.peers.GetRoster().SlotCount()) {
		if g.isMemberOutside(g.disk.witnesses, slot) {
			names = append(names, g.peers.GetRoster().GetMember(slot).Name)
		}
	}
	if count := len(names); count > maxListedNames {
		names = append(names[:maxListedNames], fmt.Sprintf("and %d more", count-maxListedNames))
	}
	return strings.Join(names, ", ")
}

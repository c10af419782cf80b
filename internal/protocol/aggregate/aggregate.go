// Package aggregate counts the votes or the locks of one ballot in a tree, for about two datagrams a validator.
//
// A validator reports its durable vote or lock to the aggregator of its group, which is in its site.
// The aggregator merges the reports and sends them to a few roots. A root that has a quorum for one
// child returns that set to the aggregators, and each passes it to its group. So a count takes one
// crossing between sites, and a narrow majority is as fast as a unanimous one. The roles change with
// every count, and depend on nobody's samples. If a height's first ballot splits, a root returns its leading
// child instead, for which the validators vote in the next.
//
// The tree only carries sets of backers, as answers do. What it loses costs time, since rounds spread the same sets.
package aggregate

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// maxCounts caps the counts, past which the oldest is dropped, and maxChildren the children of one.
	maxCounts, maxChildren = 128, 16
	// keptHeights is how many decided heights keep their counts, for slower peers.
	keptHeights = 4
)

// key names one count. Its Child is zero.
type key message.Claim

func newKey(claim message.Claim) key {
	claim.Child = chain.Hash{}
	return key(claim)
}

// getSeed spreads the roles of successive counts over the members.
func (k key) getSeed() uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((k.Height<<8 + uint64(k.Ballot)<<1 + uint64(k.Kind)) * multiplier >> 32)
}

type childCount struct {
	id      chain.Hash
	backers snow.Set
	// flushedCount of backers have been sent to the roots.
	flushedCount int
}

// count is the node's part in counting one ballot's votes or locks.
type count struct {
	key
	children []*childCount
	// winner is the child that has a quorum, or nil.
	winner *childCount

	// ownChild is what the node reports to a second aggregator at retryAt, unless that is 0.
	ownChild chain.Hash
	retryAt  time.Duration
	// isAggregator says that a member has reported here. The new reports go to the roots at flushAt, unless that is 0.
	isAggregator bool
	flushAt      time.Duration
	// subscribers are the aggregators that wait for this root's result.
	subscribers []chain.ValidatorID
	// splitAt, unless it is 0, is when this root gives up the ballot. isSplit says that the node has passed that on.
	splitAt time.Duration
	isSplit bool
}

// Aggregator owns the node's counts.
type Aggregator struct {
	step  *step.Context
	chain *consensus.Chain
	peers *peers.View

	// counts is oldest first.
	counts []*count
	// ownedLocks are the node's unreported locks on undecided owned blocks.
	ownedLocks []message.Claim
}

// New returns an Aggregator without counts.
func New(context *step.Context, blocks *consensus.Chain, view *peers.View) *Aggregator {
	return &Aggregator{step: context, chain: blocks, peers: view}
}

// DropCounts forgets the counts, whose slots a new epoch has voided.
func (a *Aggregator) DropCounts() { a.counts, a.ownedLocks = nil, nil }

// ensureCount returns the count for claim, or nil if its height is too old or its roster is not known yet.
func (a *Aggregator) ensureCount(claim message.Claim) *count {
	if claim.Height+keptHeights <= a.chain.GetRoot().Height || claim.Height > a.chain.GetHorizon() {
		return nil
	}
	if index := slices.IndexFunc(a.counts, func(c *count) bool { return c.key == newKey(claim) }); index >= 0 {
		return a.counts[index]
	}
	if len(a.counts) == maxCounts {
		a.counts = slices.Delete(a.counts, 0, 1)
	}
	a.counts = append(a.counts, &count{key: newKey(claim)})
	return a.counts[len(a.counts)-1]
}

// AddBacking reports a durable vote or lock. A lock on an owned block waits for ReportOwnedLocks, since samples decide most of those.
func (a *Aggregator) AddBacking(backing consensus.Backing) {
	if backing.IsOwned {
		a.ownedLocks = append(a.ownedLocks, backing.Claim)
	} else {
		a.Report(backing.Claim)
	}
}

// ReportOwnedLocks reports the locks that wait. Heights are accepted in order, so a count helps only if those below it have one too.
func (a *Aggregator) ReportOwnedLocks() {
	for _, claim := range a.ownedLocks {
		a.Report(claim)
	}
	a.ownedLocks = a.ownedLocks[:0]
}

// Report starts to count a claim that this validator has durably backed.
func (a *Aggregator) Report(claim message.Claim) {
	switch c := a.ensureCount(claim); {
	case c == nil:
	case c.winner != nil: // The result may have come before the block's parent.
		claim.Child = c.winner.id
		a.chain.AddBackers(claim, c.winner.backers)
	default:
		c.ownChild, c.retryAt = claim.Child, a.step.Now+a.peers.GetAnswerTimeout()
		a.sendReport(c, 0)
	}
}

// sendReport sends the node's own vote or lock to the aggregator of this rank in its group.
func (a *Aggregator) sendReport(c *count, rank int) {
	if aggregators := listLive(findGroup(a.peers.GetTopology()), c.getSeed(), rank+1); len(aggregators) > rank && a.peers.IsMember(c.Height) {
		_, selfSlot := a.peers.GetSelf()
		own := childCount{id: c.ownChild}
		own.backers.Add(selfSlot)
		a.sendBackers(a.peers.GetID(aggregators[rank]), message.ToGroup, c, &own)
	}
}

func (a *Aggregator) sendBackers(to chain.ValidatorID, hop message.Hop, c *count, child *childCount) {
	packet := message.Backers{Hop: hop, Claim: message.Claim(c.key), Set: child.backers}
	if packet.Child = child.id; to == a.step.Self.ID {
		a.ReceiveBackers(to, &packet)
		return
	}
	for packet.Window = range child.backers.CountWindows(message.MaxBackersSetSize) {
		a.step.SendPacket(to, message.KindBackers, packet.AppendEncoded)
	}
}

// ReceiveBackers merges a packet's set, and takes on the role that its sender expects.
func (a *Aggregator) ReceiveBackers(from chain.ValidatorID, packet *message.Backers) {
	c := a.ensureCount(packet.Claim)
	if c == nil {
		return
	}
	if c.winner != nil {
		if packet.Hop <= message.ToRoot && from != a.step.Self.ID {
			a.sendBackers(from, message.Result, c, c.winner)
		}
		return
	}
	child := c.ensureChild(packet.Child)
	if child == nil {
		return
	}
	child.backers.Merge(packet.Set)
	a.chain.AddBackers(packet.Claim, packet.Set)
	switch {
	case packet.Hop == message.ToGroup:
		if c.isAggregator = true; c.flushAt == 0 {
			c.flushAt = a.step.Now + a.step.Timing.AggregationDelay
		}
	case packet.Hop == message.ToRoot && from != a.step.Self.ID && !slices.Contains(c.subscribers, from):
		c.subscribers = append(c.subscribers, from)
	}
	switch quorumSize := a.chain.GetQuorumSize(c.Height); {
	case child.backers.Count() >= quorumSize:
		c.winner, c.retryAt, c.flushAt, c.splitAt = child, 0, 0, 0
		a.announceChild(c, message.Result, child)
	case c.isSplit:
	case packet.Hop == message.Split:
		a.announceSplit(c, child)
	// Later ballots are left to Snowball, since a timeout that is too short would never let one end.
	case packet.Hop == message.ToRoot && c.splitAt == 0 && c.Kind == snow.Voted && c.Ballot <= 1 && c.countBackers() >= quorumSize:
		c.splitAt = a.step.Now + a.peers.GetRoundTrip()
	}
}

func (c *count) countBackers() (total int) {
	for _, child := range c.children {
		total += child.backers.Count()
	}
	return total
}

// findLeader returns the best-ranked child that has two thirds of the greatest number of backers. Snowball gives its ties to
// the best rank, so a slightly larger rival would be pulled back to an even split. Further ties go to the lowest ID.
func (a *Aggregator) findLeader(c *count) *childCount {
	greatestCount := 0
	for _, child := range c.children {
		greatestCount = max(greatestCount, child.backers.Count())
	}
	getPosition := func(child *childCount) uint32 {
		if node := a.chain.FindNode(child.id); node != nil && 3*child.backers.Count() >= 2*greatestCount {
			return node.GetHeader().Position
		}
		return math.MaxUint32
	}
	return slices.MinFunc(c.children, func(x, y *childCount) int {
		return cmp.Or(cmp.Compare(getPosition(x), getPosition(y)), cmp.Compare(y.backers.Count(), x.backers.Count()), bytes.Compare(x.id[:], y.id[:]))
	})
}

func (a *Aggregator) announceSplit(c *count, leader *childCount) {
	claim := message.Claim(c.key)
	claim.Child, c.isSplit, c.splitAt = leader.id, true, 0
	a.chain.NoteSplit(claim)
	a.announceChild(c, message.Split, leader)
}

func (c *count) ensureChild(id chain.Hash) *childCount {
	if index := slices.IndexFunc(c.children, func(child *childCount) bool { return child.id == id }); index >= 0 {
		return c.children[index]
	}
	if len(c.children) == maxChildren {
		return nil
	}
	c.children = append(c.children, &childCount{id: id})
	return c.children[len(c.children)-1]
}

// announceChild sends an outcome to the aggregators that wait here, the nearest first, and to the node's group.
func (a *Aggregator) announceChild(c *count, hop message.Hop, child *childCount) {
	a.step.WakeAt(a.step.Now) // Chain.Advance has new evidence.
	for _, isLocal := range [...]bool{true, false} {
		for _, id := range c.subscribers {
			if a.peers.IsLocal(id) == isLocal {
				a.sendBackers(id, hop, c, child)
			}
		}
	}
	if !c.isAggregator {
		return
	}
	for _, member := range findGroup(a.peers.GetTopology()) {
		if member.Live && !a.peers.IsSelf(member.Slot) {
			a.sendBackers(a.peers.GetID(member.Slot), hop, c, child)
		}
	}
}

// Step sends the reports that are due.
func (a *Aggregator) Step() {
	rootHeight := a.chain.GetRoot().Height
	a.counts = slices.DeleteFunc(a.counts, func(c *count) bool { return c.Height+keptHeights <= rootHeight })
	a.ownedLocks = slices.DeleteFunc(a.ownedLocks, func(claim message.Claim) bool { return claim.Height <= rootHeight })
	for _, c := range a.counts {
		if c.retryAt != 0 && c.Height > rootHeight && a.step.AwaitDeadline(c.retryAt) {
			c.retryAt = 0
			a.sendReport(c, 1)
		}
		if c.flushAt != 0 && (c.hasHeard(findGroup(a.peers.GetTopology())) || a.step.AwaitDeadline(c.flushAt)) {
			a.flushReports(c)
		}
		if c.splitAt != 0 && a.step.AwaitDeadline(c.splitAt) {
			a.announceSplit(c, a.findLeader(c))
		}
	}
}

// hasHeard reports whether every live member of group has reported.
func (c *count) hasHeard(group []relay.Member) bool {
	hasReported := func(slot roster.Slot) bool {
		return slices.ContainsFunc(c.children, func(child *childCount) bool { return child.backers.Contains(slot) })
	}
	return !slices.ContainsFunc(group, func(member relay.Member) bool { return member.Live && !hasReported(member.Slot) })
}

func (a *Aggregator) flushReports(c *count) {
	c.flushAt = 0
	roots := listRoots(a.peers.GetTopology(), c.getSeed())
	for _, child := range c.children {
		if backerCount := child.backers.Count(); backerCount > child.flushedCount {
			child.flushedCount = backerCount
			for _, slot := range roots {
				a.sendBackers(a.peers.GetID(slot), message.ToRoot, c, child)
			}
		}
	}
}

// Package relay plans how a block spreads from its proposer to every validator.
//
// The nodes of a tree are machines. A block enters a machine through its gateway, the first live member, which
// passes it to the others there. A small block travels whole, in tree 0. A large one travels as chunks, which
// take turns in TreeCount trees with different interior machines.
//
// The proposer hands a chunk to the tree's root in its own site, and a whole block to two. Each passes it to one root of
// every other site, over connections that stay warm when the proposer changes. Within a site, a node that is given
// a range of machines splits it into parts, and delegates each to one of its machines. Ranges travel with the
// piece, so nodes need not agree on who is live. A sender reassigns the range of a delegate that does not
// acknowledge, and a node that the plan misses fetches what it lacks.
package relay

import (
	"math"
	"math/big"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

const (
	// TreeCount trees each carry an eighth of the largest blocks. With four, a relay sent 3.5 blocks and saturated at 50,000 transfers/s.
	TreeCount = 8
	// BlockFanout and ChunkFanout bound the machines to which a node sends a piece within its site. A sender's
	// copies go out one after another. Chunks reach 182 machines in two hops, and whole blocks 399 in three.
	BlockFanout, ChunkFanout = 7, 13
	// rootCount is the number of independent copies of a whole block that enter each site.
	rootCount = 2
	// Busy machines replace a failed one only in a range that has fewer than minReplacementCount others.
	minReplacementCount = 4
)

// The machine with the lowest sum of these costs becomes a delegate. Each tree has its own share of a part, or all would choose the same one.
// A degraded machine delays each block of its range by the delay of its link, so its cost exceeds any sum of the others.
const loadedCost, otherTreeCost, secondRoleCost, busyCost, degradedCost = 1, 2, 3, 6, 100

// Route selects the tree for one piece.
type Route struct {
	// Tree is 0 unless IsChunk.
	Tree    int
	IsChunk bool
	// Origin is the proposer, which serves its own machine. It need not be a member.
	Origin roster.Slot
}

func (r Route) getMaxFanout() int {
	if r.IsChunk {
		return ChunkFanout
	}
	return BlockFanout
}

// listRoots returns the roots of route in s. Chunks have only one, since two that disagree on who is busy would
// choose different delegates, and so double the bytes just when they are scarce.
func (r Route) listRoots(s *site) []*machine {
	roots := s.roots[r.Tree][:]
	if roots[0] == nil {
		return nil
	} else if roots[1] == nil || r.IsChunk {
		return roots[:1]
	}
	return roots
}

// Assignment is what the receiver of a piece must do with it. The zero Assignment is nothing.
type Assignment struct {
	// Root, if not 0, makes the receiver pass the piece to the Root-th root of each other site.
	Root uint8
	// The receiver covers the other machines of its site whose lowest slot is First <= slot < End.
	First, End roster.Slot
	// CoversMachine makes it pass the piece to the other members on its own machine.
	CoversMachine bool
}

// HasRange reports whether other machines depend on the receiver.
func (a Assignment) HasRange() bool { return a.First < a.End }

// HasWork reports whether other validators depend on the receiver.
func (a Assignment) HasWork() bool { return a.HasRange() || a.CoversMachine }

const siteEnd = math.MaxUint16

// CoversSite reports whether the receiver acts as a root.
func (a Assignment) CoversSite() bool { return a.End == siteEnd }

// Hop is one transmission of a piece.
type Hop struct {
	To         roster.Slot
	Assignment Assignment
	// FailureCount is the number of members that had the Assignment before.
	FailureCount int
	// isReversed gives the second root other replacements than the first.
	isReversed bool
}

func (t *Topology) newHop(to *machine, assignment Assignment) Hop {
	assignment.CoversMachine = len(to.liveSlots) > 1
	return Hop{To: t.getGateway(to), Assignment: assignment, isReversed: assignment.Root > 1}
}

// PlanProposal returns the hops with which a member of LocalSite starts a piece. They leave out its own machine.
func (t *Topology) PlanProposal(route Route) (hops []Hop) {
	local := t.getSites()[0]
	roots := route.listRoots(local)
	for index := range max(len(roots), 1) {
		var root *machine
		if index < len(roots) {
			root = roots[index]
		}
		if root != nil && root.holdsSlot(t.Self) && route.IsChunk { // A proposer has enough to do.
			root = local.findNext(root, roots[len(roots)-1-index])
		}
		if assignment := (Assignment{Root: uint8(index + 1), End: siteEnd}); root == nil || root.holdsSlot(t.Self) {
			hops = append(hops, t.PlanAssignment(route, assignment)...)
		} else {
			hops = append(hops, t.newHop(root, assignment))
		}
	}
	return hops
}

// PlanAssignment returns the hops that carry out assignment, those on which the most validators depend first.
func (t *Topology) PlanAssignment(route Route, assignment Assignment) (hops []Hop) {
	if assignment.Root != 0 {
		for _, remote := range t.getSites()[1:] {
			if roots := route.listRoots(remote); int(assignment.Root) <= len(roots) {
				hop := t.newHop(roots[assignment.Root-1], Assignment{End: siteEnd})
				hop.isReversed = assignment.Root > 1
				hops = append(hops, hop)
			}
		}
	}
	if assignment.HasRange() {
		for _, part := range t.splitRange(route, assignment) {
			hops = append(hops, t.planPart(route, part)...)
		}
	}
	if assignment.CoversMachine {
		for _, slot := range t.listSiblings() {
			hops = append(hops, Hop{To: slot})
		}
	}
	return hops
}

// splitRange splits live and suspected machines alike, which keeps the tree, and so its connections, stable.
func (t *Topology) splitRange(route Route, assignment Assignment) [][]*machine {
	machines, maxFanout := t.getSites()[0].listRange(assignment), route.getMaxFanout()
	ownIndex := slices.IndexFunc(machines, func(m *machine) bool { return m.holdsSlot(t.Self) })
	// Both roots must find the same parts, or their delegates would send everything twice.
	if ownIndex < 0 || assignment.CoversSite() && len(machines) > maxFanout+1 {
		return slices.Collect(slices.Chunk(machines, computePartSize(len(machines), maxFanout)))
	}
	size := computePartSize(len(machines)-1, maxFanout)
	return slices.AppendSeq(slices.Collect(slices.Chunk(machines[:ownIndex], size)), slices.Chunk(machines[ownIndex+1:], size))
}

// planPart returns the hop to the delegate of part or, if it has none, one to each of its machines.
func (t *Topology) planPart(route Route, part []*machine) (hops []Hop) {
	needsPiece := func(m *machine) bool { return m.isLive() && !m.holdsSlot(t.Self) && !m.holdsSlot(route.Origin) }
	delegate := t.chooseDelegate(route, part, needsPiece)
	if delegate != nil && len(part) > 1 && !delegate.isDegraded {
		return []Hop{t.newHop(delegate, Assignment{First: part[0].slots[0], End: part[len(part)-1].slots[0] + 1})}
	}
	for _, leaf := range part {
		if needsPiece(leaf) {
			hops = append(hops, t.newHop(leaf, Assignment{}))
		}
	}
	return hops
}

// chooseDelegate returns the best machine of part that needs the piece, or nil. It first repeats the choices of the lower trees.
func (t *Topology) chooseDelegate(route Route, part []*machine, needsPiece func(*machine) bool) (delegate *machine) {
	costs, roots := make([]int, len(part)), route.listRoots(t.getSites()[0])
	for index, m := range part {
		if costs[index] = m.getLoadCost(); route.IsChunk && m.rootCount > 0 {
			costs[index] += secondRoleCost
		}
		if t.HasHeavyRole != nil && slices.ContainsFunc(m.liveSlots, t.HasHeavyRole) {
			costs[index] += secondRoleCost
		}
	}
	for tree := range route.Tree + 1 {
		start, end := tree*len(part)/TreeCount, (tree+1)*len(part)/TreeCount
		delegate = findBest(part, start, func(m *machine) (cost int, isAllowed bool) {
			index := slices.Index(part, m)
			if cost = costs[index]; route.IsChunk && (index < start || index >= end) {
				cost += otherTreeCost
			}
			return cost, needsPiece(m) && (tree < route.Tree || !slices.Contains(roots, m))
		})
		if delegate != nil {
			costs[slices.Index(part, delegate)] += secondRoleCost
		}
	}
	return delegate
}

// computePartSize returns the size of the parts that reach machineCount machines in the fewest hops, and then with the least fanout.
func computePartSize(machineCount, maxFanout int) int {
	countReached := func(fanout, hopCount int) (count int) {
		for range hopCount {
			count = fanout * (count + 1)
		}
		return count
	}
	fanout, hopCount := 1, 1
	for countReached(maxFanout, hopCount) < machineCount {
		hopCount++
	}
	for countReached(fanout, hopCount) < machineCount {
		fanout++
	}
	return max(1, (machineCount+fanout-1)/fanout)
}

// Reassign returns a hop that gives the assignment of failed to another live member. Successive calls try each other
// machine of its range once. If the only root of the node's own piece has no such replacement, the hop is to the node itself.
func (t *Topology) Reassign(route Route, failed Hop) (replacement Hop, found bool) {
	s, failedMachine := t.findMachine(failed.To)
	if s == nil {
		return Hop{}, false
	}
	roots := route.listRoots(s)
	candidates := slices.DeleteFunc(slices.Clone(s.listRange(failed.Assignment)), func(m *machine) bool {
		return !m.isLive() || slices.Contains(roots, m) || m.holdsSlot(route.Origin)
	})
	if healthy := slices.DeleteFunc(slices.Clone(candidates), func(m *machine) bool { return m.isDegraded }); len(healthy) > 0 {
		candidates = healthy
	}
	if idle := slices.DeleteFunc(slices.Clone(candidates), func(m *machine) bool { return m.isBusy }); len(idle) >= minReplacementCount {
		candidates = idle
	}
	candidates = s.orderReplacements(route, failed, candidates)
	for replacement = failed; replacement.FailureCount < len(candidates); {
		replacement.FailureCount++
		// The node's own machine is skipped only here, so that all senders choose the same members, whose streams stay open.
		if next := candidates[replacement.FailureCount-1]; next != failedMachine && !next.holdsSlot(t.Self) {
			replacement.To, replacement.Assignment.CoversMachine = t.getGateway(next), len(next.liveSlots) > 1
			return replacement, true
		}
	}
	replacement.FailureCount++
	if failed.Assignment.Root != 0 && len(roots) == 1 {
		replacement.To, replacement.Assignment.CoversMachine = t.Self, false
		return replacement, true
	}
	// Only the gateway may have failed. One further attempt bounds what a slow machine receives.
	index := slices.IndexFunc(failedMachine.liveSlots, func(slot roster.Slot) bool { return slot != failed.To && !t.hasFailed(slot) })
	if index < 0 || failed.FailureCount > len(candidates) {
		return Hop{}, false
	}
	replacement.To = failedMachine.liveSlots[index]
	return replacement, true
}

// orderReplacements returns candidates in the order in which they replace failed. The roots of the other trees replace a root
// first, since their streams between the sites are open, and a handshake there takes longer than an acknowledgement may.
func (s *site) orderReplacements(route Route, failed Hop, candidates []*machine) (ordered []*machine) {
	for offset := 0; offset < TreeCount && failed.Assignment.CoversSite() && !s.isSmall(); offset++ {
		tree := route.Tree + TreeCount/2 + offset
		if failed.isReversed {
			tree = route.Tree + TreeCount + TreeCount/2 - 1 - offset
		}
		if root := s.roots[tree%TreeCount][0]; slices.Contains(candidates, root) && !slices.Contains(ordered, root) {
			ordered = append(ordered, root)
		}
	}
	if failed.isReversed {
		slices.Reverse(candidates)
	}
	roots, stride := ordered, computeStride(len(candidates))
	for index := range candidates {
		if next := candidates[(index+1)*stride%len(candidates)]; !slices.Contains(roots, next) {
			ordered = append(ordered, next)
		}
	}
	return ordered
}

// computeStride returns a step of at least three eighths of count that visits all of count indexes. Consecutive
// machines often fail together, since they share a rack or a release, and one such step leaves a failed fifth.
func computeStride(count int) int {
	for stride := (3*count + 7) / 8; ; stride++ {
		if new(big.Int).GCD(nil, nil, big.NewInt(int64(stride)), big.NewInt(int64(count))).Int64() == 1 {
			return stride
		}
	}
}

// ListProposalPeers returns the members to which the node sends its own blocks.
func (t *Topology) ListProposalPeers() (slots []roster.Slot) {
	slots, hops := t.listSiblings(), t.PlanProposal(Route{Origin: t.Self})
	for tree := range TreeCount {
		hops = append(hops, t.PlanProposal(Route{tree, true, t.Self})...)
	}
	for _, hop := range hops {
		slots = append(slots, hop.To)
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// ListChunkPeers returns the members of its own site to which the node passes chunks, if its peers plan as it does.
func (t *Topology) ListChunkPeers() (slots []roster.Slot) {
	local, own := t.findMachine(t.Self)
	if own == nil || !t.IsGateway() {
		return nil
	}
	for tree := range TreeCount {
		route := Route{tree, true, siteEnd}
		for _, root := range route.listRoots(local) {
			planner := *t
			// Each step descends to the delegate whose range has this machine.
			for hop := t.newHop(root, Assignment{End: siteEnd}); hop.Assignment.HasRange(); {
				planner.Self, hop.Assignment.CoversMachine = hop.To, false
				hops := planner.PlanAssignment(route, hop.Assignment)
				hop = Hop{}
				for _, next := range hops {
					if planner.Self == t.Self {
						slots = append(slots, next.To)
					} else if next.Assignment.First <= own.slots[0] && own.slots[0] < next.Assignment.End {
						hop = next
					}
				}
			}
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// ListRootPeers returns the members of other sites to which the node passes pieces as a root, now
// or after a root has failed in either site.
func (t *Topology) ListRootPeers() (slots []roster.Slot) {
	if !t.IsGateway() {
		return nil
	}
	isRoot := t.IsOnRootMachine(t.Self) // It replaces the roots of the other trees.
	for tree := range TreeCount {
		if sites := t.getSites(); isRoot || slices.Contains(listRootCandidates(sites[0], tree), t.Self) {
			for _, remote := range sites[1:] {
				slots = append(slots, listRootCandidates(remote, tree)...)
			}
		}
	}
	slices.Sort(slots)
	return slices.Compact(slots)
}

// listRootCandidates returns the gateways of the roots of tree in s, of the machines that follow them once they are
// suspected, and of their first replacements.
func listRootCandidates(s *site, tree int) (slots []roster.Slot) {
	outsider, route := Topology{Self: siteEnd, sites: []*site{s}}, Route{Tree: tree, Origin: siteEnd}
	for index, root := range route.listRoots(s) {
		hop := outsider.newHop(root, Assignment{Root: uint8(index + 1), End: siteEnd})
		if slots = append(slots, hop.To); len(s.machines) <= rootCount {
			continue
		}
		if next := s.findNext(root, nil); next != nil {
			slots = append(slots, outsider.getGateway(next))
		}
		if replacement, found := outsider.Reassign(route, hop); found && replacement.To != outsider.Self {
			slots = append(slots, replacement.To)
		}
	}
	return slots
}

package relay

import (
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

// Member is a validator that should receive blocks.
type Member struct {
	Slot roster.Slot
	Live bool
	// IsDegraded says that the member is not Live, but receives blocks. It relays them only if there is no alternative.
	IsDegraded bool
	// IsBusy says that its machine should relay for no other, if there is an alternative. IsLoaded is a weaker form of that.
	IsBusy, IsLoaded bool
	// Machine is equal for the members of one machine, or 0 for one that is alone.
	Machine uint64
}

// Topology is one node's view of the validators, by site. Its members must not change after its first use.
type Topology struct {
	// Self is the node's slot.
	Self roster.Slot
	// LocalSite and each of RemoteSites are in slot order.
	LocalSite   []Member
	RemoteSites [][]Member
	// HasFailed, unless it is nil, reports whether a member has lately missed an acknowledgement.
	HasFailed func(roster.Slot) bool
	// HasHeavyRole, unless it is nil, reports whether a member has another role that should keep its machine from being a delegate.
	HasHeavyRole func(roster.Slot) bool

	// sites starts with the local one. Most nodes relay to no other machine, so getSites builds it on demand.
	sites []*site
}

// machine is the members of one site that share a machine.
type machine struct {
	// slots is in rising order. The first orders the machines, and stands for this one in a range.
	slots, liveSlots []roster.Slot
	isBusy, isLoaded bool
	// isDegraded says that all of liveSlots are.
	isDegraded bool
	// rootCount is the number of trees of which it is a root.
	rootCount int
}

func (m *machine) isLive() bool { return len(m.liveSlots) > 0 }

func (m *machine) getLoadCost() int {
	switch {
	case m.isDegraded:
		return degradedCost
	case m.isBusy:
		return busyCost
	case m.isLoaded:
		return loadedCost
	}
	return 0
}

func (m *machine) holdsSlot(slot roster.Slot) bool { return slices.Contains(m.slots, slot) }

type site struct {
	machines []*machine
	// roots has nil where the site has too few live machines. Only tree 0 has a second root.
	roots [TreeCount][rootCount]*machine
}

func (t *Topology) getSites() []*site {
	if t.sites == nil {
		t.sites = append(t.sites, newSite(t.LocalSite))
		for _, members := range t.RemoteSites {
			t.sites = append(t.sites, newSite(members))
		}
	}
	return t.sites
}

func newSite(members []Member) *site {
	s, byID := &site{}, make(map[uint64]*machine, len(members)/4)
	for _, member := range members {
		host := byID[member.Machine]
		if host == nil || member.Machine == 0 {
			host = &machine{}
			s.machines, byID[member.Machine] = append(s.machines, host), host
		}
		if host.slots = append(host.slots, member.Slot); member.Live {
			host.liveSlots, host.isBusy = append(host.liveSlots, member.Slot), host.isBusy || member.IsBusy
			host.isLoaded = host.isLoaded || member.IsLoaded
		}
	}
	for _, member := range members {
		if !member.IsDegraded {
			continue
		}
		host := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.holdsSlot(member.Slot) })]
		host.liveSlots, host.isDegraded = append(host.liveSlots, member.Slot), host.isDegraded || !host.isLive()
	}
	// The roots are spread evenly, and those of one tree are half of the site apart, since consecutive
	// machines often fail together. A change of one machine moves few of them.
	for ordinal, treeCount := range [rootCount]int{TreeCount, 1} {
		for tree := range treeCount {
			start := (ordinal*TreeCount + tree) * len(s.machines) / (rootCount * TreeCount)
			root := findBest(s.machines, start, func(m *machine) (cost int, isAllowed bool) {
				return m.getLoadCost() + otherTreeCost*m.rootCount, m != s.roots[tree][0]
			})
			if s.roots[tree][ordinal] = root; root != nil {
				root.rootCount++
			}
		}
	}
	return s
}

// findBest returns the allowed live machine with the lowest cost, or nil. Of several it takes the first from index start on, cyclically.
func findBest(machines []*machine, start int, getCost func(*machine) (cost int, isAllowed bool)) (best *machine) {
	var bestCost int
	for offset := 0; offset < len(machines) && (best == nil || bestCost > 0); offset++ {
		candidate := machines[(start+offset)%len(machines)]
		if cost, isAllowed := getCost(candidate); isAllowed && candidate.isLive() && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// findNext returns the first of the least loaded live machines after previous that are neither it nor excluded, or nil.
func (s *site) findNext(previous, excluded *machine) *machine {
	return findBest(s.machines, slices.Index(s.machines, previous), func(m *machine) (int, bool) { return m.getLoadCost(), m != previous && m != excluded })
}

// listRange returns the machines that assignment covers.
func (s *site) listRange(assignment Assignment) []*machine {
	findIndex := func(slot roster.Slot) int {
		index, _ := slices.BinarySearchFunc(s.machines, slot, func(m *machine, slot roster.Slot) int { return int(m.slots[0]) - int(slot) })
		return index
	}
	return s.machines[findIndex(assignment.First):findIndex(max(assignment.First, assignment.End))]
}

// findMachine returns the machine of the member in slot and its site, or nil twice.
func (t *Topology) findMachine(slot roster.Slot) (*site, *machine) {
	for _, s := range t.getSites() {
		if index := slices.IndexFunc(s.machines, func(m *machine) bool { return m.holdsSlot(slot) }); index >= 0 {
			return s, s.machines[index]
		}
	}
	return nil, nil
}

func (t *Topology) hasFailed(slot roster.Slot) bool { return t.HasFailed != nil && t.HasFailed(slot) }

// HasMachineFailed reports whether a live member on the machine of slot has lately missed an acknowledgement.
func (t *Topology) HasMachineFailed(slot roster.Slot) bool {
	_, host := t.findMachine(slot)
	return host != nil && slices.ContainsFunc(host.liveSlots, t.hasFailed)
}

// getGateway returns the member through which blocks enter a live machine.
func (t *Topology) getGateway(m *machine) roster.Slot {
	return m.liveSlots[max(0, slices.IndexFunc(m.liveSlots, func(slot roster.Slot) bool { return !t.hasFailed(slot) }))]
}

// listSiblings returns the other live members on the node's own machine.
func (t *Topology) listSiblings() (slots []roster.Slot) {
	index, isMember := slices.BinarySearchFunc(t.LocalSite, t.Self, func(member Member, slot roster.Slot) int { return int(member.Slot) - int(slot) })
	if !isMember || t.LocalSite[index].Machine == 0 {
		return nil
	}
	for _, member := range t.LocalSite {
		if member.Machine == t.LocalSite[index].Machine && (member.Live || member.IsDegraded) && member.Slot != t.Self {
			slots = append(slots, member.Slot)
		}
	}
	return slots
}

// IsGateway reports whether the node is the first live member of its machine.
func (t *Topology) IsGateway() bool {
	siblings := t.listSiblings()
	return len(siblings) == 0 || t.Self < siblings[0]
}

// IsOnRootMachine reports whether the member in slot shares a machine with a root of a site that has machines without one.
func (t *Topology) IsOnRootMachine(slot roster.Slot) bool {
	s, host := t.findMachine(slot)
	return host != nil && host.rootCount > 0 && !s.isSmall()
}

// ListLocalRoots returns a member of each machine in the node's site for which IsOnRootMachine holds.
func (t *Topology) ListLocalRoots() (slots []roster.Slot) {
	local := t.getSites()[0]
	for _, m := range local.machines {
		if m.rootCount > 0 && !local.isSmall() {
			slots = append(slots, m.slots[0])
		}
	}
	return slots
}

// ListChunkRoots returns a member of each machine, in any site, that is a root for chunks.
func (t *Topology) ListChunkRoots() (slots []roster.Slot) {
	for _, s := range t.getSites() {
		for _, roots := range s.roots {
			if roots[0] != nil {
				slots = append(slots, roots[0].slots[0])
			}
		}
	}
	return slots
}

// IsSiteSmall reports whether a root of the node's site may send to every machine itself.
func (t *Topology) IsSiteSmall() bool { return t.getSites()[0].isSmall() }

func (s *site) isSmall() bool { return len(s.machines) <= ChunkFanout+1 }

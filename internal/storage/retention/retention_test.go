package retention

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/platform/interval"
)

var testArchive = chain.Archive{Instance: chain.InstanceID{1}, Name: "archive"}

func listHeights(first, last uint64) []interval.Range {
	return []interval.Range{{First: first, Last: last}}
}

func applyChange(set *archiveset.Set, change chain.RosterChange) *archiveset.Set {
	return set.Apply(1<<20, true, change)
}

func buildMembers(count int) (members []chain.Validator) {
	for index := range count {
		members = append(members, chain.Validator{Name: fmt.Sprint("n", index)})
	}
	return members
}

func TestPlanPruning(t *testing.T) {
	empty := new(archiveset.Set)
	withArchive := applyChange(empty, chain.RosterChange{Kind: chain.AddArchive, Archive: testArchive})
	discard := chain.RosterChange{Kind: chain.Discard, Heights: interval.Range{First: 1, Last: 5}}
	disabled := applyChange(applyChange(empty, chain.RosterChange{Kind: chain.DisableArchives}), discard)
	ranked, stored, expired := RankHolders(buildMembers(6), 1), listHeights(10, 99), listHeights(10, 50)
	const ownRank = 3
	buildReplies := func(template Reply, ranks ...int) (replies []Reply) {
		for _, rank := range ranks {
			template.Name, template.Synced = ranked[rank].Name, stored
			replies = append(replies, template)
		}
		return replies
	}
	member, archive := Reply{IsMember: true}, Reply{Instance: testArchive.Instance}
	for name, test := range map[string]struct {
		input    Input
		expected Plan
	}{
		"no reply":                  {Input{Archives: withArchive}, Plan{}},
		"an empty set":              {Input{Archives: empty}, Plan{}},
		"an archive":                {Input{Archives: withArchive, Replies: buildReplies(archive, 0)}, Plan{Released: stored}},
		"an instance outside":       {Input{Archives: withArchive, Replies: []Reply{{Name: testArchive.Name, Instance: chain.InstanceID{2}, Synced: stored}}}, Plan{}},
		"a draining archive":        {Input{Archives: withArchive, Replies: buildReplies(Reply{Instance: testArchive.Instance, IsLeaving: true}, 0)}, Plan{}},
		"a discard with an archive": {Input{Archives: applyChange(withArchive, discard)}, Plan{}},
		"three preceding holders":   {Input{Archives: withArchive, Replies: buildReplies(member, 0, 1, 2)}, Plan{Copied: expired}},
		"two preceding holders":     {Input{Archives: withArchive, Replies: buildReplies(member, 0, 1, 4, 5)}, Plan{}},
		"evicted holders":           {Input{Archives: withArchive, Replies: buildReplies(Reply{}, 0, 1, 2)}, Plan{}},
		"draining holders":          {Input{Archives: withArchive, Replies: buildReplies(Reply{IsMember: true, IsLeaving: true}, 0, 1, 2)}, Plan{}},
		"full holders":              {Input{Archives: withArchive, Replies: buildReplies(Reply{IsMember: true, IsDiskLow: true}, 0, 1, 2)}, Plan{}},
		"a low disk":                {Input{Archives: withArchive, IsDiskLow: true, Replies: buildReplies(member, 4, 5)}, Plan{Copied: expired}},
		"a low disk, peers pruning": {Input{Archives: withArchive, IsDiskLow: true, Replies: buildReplies(Reply{IsMember: true, IsPruning: true}, 4, 5)}, Plan{}},
		"disabled":                  {Input{Archives: disabled}, Plan{Released: listHeights(1, 5), Discardable: listHeights(6, 50)}},
		"disabled, a silent member": {Input{Archives: disabled, HasSilentMember: true}, Plan{Released: listHeights(1, 5), Discardable: expired}},
		"disabled, a peer retains": {
			Input{Archives: disabled, Replies: buildReplies(Reply{IsMember: true, Expired: listHeights(10, 19)}, 5)},
			Plan{Released: listHeights(1, 5), Copied: listHeights(20, 50), Discardable: listHeights(6, 19)},
		},
	} {
		test.input.Name, test.input.Expired = ranked[ownRank].Name, expired
		require.Zero(t, PlanPruning(test.input), "%s, before the format switch", name)
		test.input.Format = chain.Format1
		require.Equal(t, test.expected, PlanPruning(test.input), name)
	}
}

// modelNode runs its rounds one reply at a time, so that they interleave with those of the other nodes.
type modelNode struct {
	Reply
	retainedFrom uint64
	round        *Input
}

func (n *modelNode) buildReply() Reply {
	reply := n.Reply
	reply.Expired, reply.IsPruning = interval.Intersect(n.Synced, listHeights(0, n.retainedFrom-1)), n.round != nil
	return reply
}

func TestInterleavedRoundsKeepEveryHeightThatIsNotDiscarded(t *testing.T) {
	const height = 3 * rankSpan
	prunedSeedCount := 0
	for seed := range uint64(200) {
		random, set, minCopyCount := rand.New(rand.NewPCG(seed, 0)), new(archiveset.Set), TargetCopyCount
		switch seed % 3 {
		case 0:
			set, minCopyCount = applyChange(set, chain.RosterChange{Kind: chain.DisableArchives}), 1
		case 1:
			minCopyCount = MinCopyCount
		}
		var nodes []*modelNode
		for _, member := range buildMembers(4 + random.IntN(6)) {
			reply := Reply{Name: member.Name, IsMember: true, IsDiskLow: minCopyCount == MinCopyCount && random.IntN(2) == 0, Synced: listHeights(1, height)}
			nodes = append(nodes, &modelNode{Reply: reply, retainedFrom: 1})
		}
		hasPruned := false
		for range 1000 {
			switch node, peer := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]; {
			case node.round == nil:
				node.retainedFrom += random.Uint64N(rankSpan / 2)
				node.round = &Input{Format: chain.Format1, Archives: set, Name: node.Name, IsDiskLow: node.IsDiskLow, Expired: node.buildReply().Expired}
			case node != peer:
				if !slices.ContainsFunc(node.round.Replies, func(reply Reply) bool { return reply.Name == peer.Name }) {
					node.round.Replies = append(node.round.Replies, peer.buildReply())
				}
			default:
				plan := PlanPruning(*node.round)
				deleted := interval.Intersect(node.round.Expired, interval.Merge(plan.Released, plan.Copied))
				node.Synced, node.round, hasPruned = interval.Subtract(node.Synced, deleted), nil, hasPruned || len(deleted) > 0
				for _, heights := range plan.Discardable {
					set = applyChange(set, chain.RosterChange{Kind: chain.Discard, Heights: heights})
				}
				counter := NewCopyCounter(interval.Range{First: 1, Last: height}, minCopyCount)
				for _, holder := range nodes {
					counter.AddCopy(holder.Synced)
				}
				require.Empty(t, interval.Subtract(counter.ListUnderReplicated(), set.ListDiscarded()), "seed %d", seed)
				require.True(t, set.IsDisabled() || len(set.ListDiscarded()) == 0, "seed %d", seed)
			}
		}
		if hasPruned {
			prunedSeedCount++
		}
	}
	require.Greater(t, prunedSeedCount, 150)
}

func TestChooseSuccessors(t *testing.T) {
	eastVoter, westVoter := Candidate{"east-voter", "east", false, Available}, Candidate{"west-voter", "west", false, Available}
	westArchive, eastStopped := Candidate{"west-archive", "west", true, Available}, Candidate{"east-stopped", "east", false, Stopped}
	for name, test := range map[string]struct {
		candidates   []Candidate
		archiveCount int
		expected     []string
	}{
		"the leaver's site first":    {[]Candidate{westVoter, eastVoter}, 1, []string{"east-voter"}},
		"the site keeps an archive":  {[]Candidate{westArchive, eastVoter}, 1, []string{"east-voter"}},
		"an empty site":              {[]Candidate{westArchive, westVoter}, 1, nil},
		"the count":                  {[]Candidate{westArchive, westVoter}, 2, []string{"west-voter"}},
		"a site without a voter":     {[]Candidate{eastStopped, westVoter}, 1, []string{"west-voter", "east-stopped"}},
		"an unreachable archive":     {[]Candidate{{"silent", "west", true, Unreachable}, westVoter}, 1, []string{"west-voter"}},
		"a stopped network":          {[]Candidate{{"west-stopped", "west", false, Stopped}}, 1, []string{"west-stopped"}},
		"a site without any archive": {[]Candidate{{"east-archive", "east", true, Available}, eastVoter, westVoter}, 2, []string{"west-voter"}},
	} {
		require.Equal(t, test.expected, ChooseSuccessors(test.candidates, []string{"east"}, test.archiveCount), name)
		for index, candidate := range test.candidates {
			test.candidates[index].IsArchive = candidate.IsArchive || slices.Contains(test.expected, candidate.Name)
		}
		require.Empty(t, ChooseSuccessors(test.candidates, []string{"east"}, test.archiveCount), "%s, repeated", name)
	}
}

package engine_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/snow"
)

// TestScripts drives one engine through its exported methods, in a roster of five where a quorum is
// four, against four scripted peers p1 to p4. Each command prints the records that the engine logs,
// the blocks that it executes and those that it proposes, which are named own1, own2 and so on.
// Blocks have rule version 1 until the command "rules2".
//
//	rules2 [withheld]     build later blocks under version 2, and unless withheld accept one, named base
//	block NAME parent=NAME [position=N] [transfer] [evict=PEER] [wrong-digest] [owned] [successor=PROCESS] [withheld]
//	                      build a block and deliver it. PROCESS is the engine's "current" or "previous" one
//	verify NAME [invalid] report on the signatures of a block that has a transfer
//	flood parent=NAME count=N   deliver that many unnamed children
//	round [unstepped]     answer the open queries and a new round. Each input line is
//	                      "PEERS: STANCE / STANCE ..." from the first undecided height
//	query                 send a query that carries vote states, given as for round
//	answer                print what the engine tells a peer
//	queries               print the vote states that the engine's own queries have carried
//	fetch NAME            ask the engine for a block
//	wait duration=D       let time pass, while the peers repeat the input's vote states
//	disk frozen|working   withhold or confirm syncs
//	restart [invalid=NAME]   replay the synced log into a new engine, whose release finds NAME invalid
//	status                print the health and heights
//
// A vote state is "prefer=X vote=B:X lock=B:X highest=B:X rejected=0:X" or "accepted=X", with any part left out.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.t = t
			s.transcript.Reset()
			s.runCommand(data)
			return s.transcript.String()
		})
	})
}

func (s *script) runCommand(data *datadriven.TestData) {
	switch data.Cmd {
	case "rules2":
		if s.usesRules2 = true; !data.HasArg("withheld") {
			require.NoError(s.t, s.engine.ImportAccepted(s.now, []*chain.Block{s.defineBlock("base", blockSpec{parent: "genesis"})}))
		}
	case "block":
		if block := s.defineBlock(data.CmdArgs[0].Key, s.parseBlock(data)); !data.HasArg("withheld") {
			s.deliverBlock(block)
		}
	case "flood":
		for i := range scanArgument[int](s.t, data, "count") {
			s.deliverBlock(s.defineBlock(fmt.Sprint("flood", i), s.parseBlock(data)))
		}
		s.transcript.Reset()
		fmt.Fprintln(&s.transcript, "undecided blocks:", s.engine.GetStatus(s.now).UndecidedBlocks)
	case "verify":
		s.confirmBlock(s.blocks[data.CmdArgs[0].Key].ID, !data.HasArg("invalid"))
	case "round":
		if s.answerRound(data.Input); data.HasArg("unstepped") {
			return
		}
	case "query":
		branches := s.parseBranches(data.Input)
		for _, name := range slices.Sorted(maps.Keys(branches)) {
			s.sendPacket(name, message.KindQuery, (&message.Query{Round: 1, Branch: branches[name]}).AppendEncoded)
		}
	case "answer":
		for _, voteState := range s.askEngine().Branch.VoteStates {
			fmt.Fprintln(&s.transcript, s.formatVoteState(voteState))
		}
	case "queries":
		fmt.Fprintln(&s.transcript, "vote states in queries:", s.queriedVoteStateCount)
	case "fetch":
		s.fetchBlock(s.blocks[data.CmdArgs[0].Key].ID)
	case "wait":
		s.passTime(scanArgument[time.Duration](s.t, data, "duration"), data.Input)
	case "disk":
		s.isDiskFrozen = data.HasArg("frozen")
	case "restart":
		var invalidName string
		data.MaybeScanArgs(s.t, "invalid", &invalidName)
		s.restart(invalidName)
	case "status":
		status := s.engine.GetStatus(s.now)
		fmt.Fprintf(&s.transcript, "%s decided=%d durable=%d\n", status.Health, status.DecidedHeight, status.DurableHeight)
	default:
		s.t.Fatalf("unknown command %q", data.Cmd)
	}
	s.settle()
}

func (s *script) parseBlock(data *datadriven.TestData) (spec blockSpec) {
	spec = blockSpec{parent: scanArgument[string](s.t, data, "parent"), hasTransfer: data.HasArg("transfer"), hasWrongDigest: data.HasArg("wrong-digest")}
	if data.HasArg("position") {
		spec.header.Position = uint32(scanArgument[int](s.t, data, "position"))
	}
	if data.HasArg("owned") {
		spec.header.Flags = chain.FlagOwned
	}
	if data.HasArg("successor") {
		spec.header.Successor, spec.header.SuccessorProcess = s.self.ID, s.processes[scanArgument[string](s.t, data, "successor")]
	}
	if data.HasArg("evict") {
		spec.changes = []chain.RosterChange{{Kind: chain.Evict, Validator: s.peers[scanArgument[string](s.t, data, "evict")]}}
	}
	return spec
}

// parseBranches returns the vote states of each peer that input names.
func (s *script) parseBranches(input string) map[string]message.Branch {
	branches, root := map[string]message.Branch{}, s.getRootName()
	for line := range strings.Lines(input) {
		peerNames, voteStateTexts, _ := strings.Cut(line, ":")
		branch := message.Branch{FromHeight: s.engine.GetStatus(s.now).DecidedHeight + 1, Parent: s.getID(root)}
		for text := range strings.SplitSeq(voteStateTexts, "/") {
			branch.VoteStates = append(branch.VoteStates, s.parseVoteState(text, root))
		}
		for _, name := range strings.Fields(peerNames) {
			branches[name] = branch
		}
	}
	return branches
}

// parseVoteState takes an undefined name for a child of root that has a transfer.
func (s *script) parseVoteState(text, root string) (voteState snow.VoteState) {
	getID := func(name string) chain.Hash {
		return s.defineBlock(name, blockSpec{parent: root, hasTransfer: true}).ID
	}
	choices := map[string]*snow.Choice{"vote": &voteState.Vote, "lock": &voteState.Lock, "highest": &voteState.HighestLock, "rejected": &voteState.Rejected}
	for _, field := range strings.Fields(text) {
		key, value, _ := strings.Cut(field, "=")
		if choices[key] == nil {
			voteState.Preferred, voteState.Accepted = getID(value), key == "accepted"
			continue
		}
		ballotText, name, _ := strings.Cut(value, ":")
		ballot, err := strconv.Atoi(ballotText)
		if err != nil {
			s.t.Fatalf("vote state field %q: %v", field, err)
		}
		*choices[key] = snow.Choice{Ballot: uint32(ballot), Child: getID(name)}
	}
	return voteState
}

func (s *script) formatVoteState(voteState snow.VoteState) string {
	if voteState.Accepted {
		return "accepted=" + s.names[voteState.Preferred]
	}
	var fields []string
	if !voteState.Preferred.IsZero() {
		fields = append(fields, "prefer="+s.names[voteState.Preferred])
	}
	for i, choice := range []snow.Choice{voteState.Vote, voteState.Lock, voteState.HighestLock, voteState.Rejected} {
		if choice.IsSet() {
			fields = append(fields, fmt.Sprintf("%s=%d:%s", []string{"vote", "lock", "highest", "rejected"}[i], choice.Ballot, s.names[choice.Child]))
		}
	}
	return strings.Join(fields, " ")
}

func scanArgument[T any](t testing.TB, data *datadriven.TestData, key string) (value T) {
	data.ScanArgs(t, key, &value)
	return value
}

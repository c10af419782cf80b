//go:build mutation

package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// plantedBug replaces correct, which must occur once in file, with wrong. The tests that match
// testPattern in testPackage must then fail with expectedOutput. Paths are relative to internal/.
type plantedBug struct {
	name, file, correct, wrong               string
	testPackage, testPattern, expectedOutput string
}

var plantedBugs = []plantedBug{
	{
		"answering before fsync", "protocol/consensus/advance.go",
		"c.decideBlock(child)", "c.decideBlock(child); c.commitBlocks(child.Height)",
		"verify/sim", "TestChaosWithFixedRoster", "P1: ",
	},
	{
		"telling peers before fsync", "protocol/consensus/log.go",
		"c.log.choices = append(", "decision.ConfirmDurable(kind, choice); c.log.choices = append(",
		"verify/sim", "TestChaosWithFixedRoster", "without a quorum of durable",
	},
	{
		"forgetting a vote on restart", "protocol/consensus/log.go",
		"c.tree.nodes[node.Block.Parent].decision.RestoreVote(choice)", "",
		"verify/sim", "TestChaosWithFixedRoster", "after voting in ballot",
	},
	{
		"forgetting a lock on restart", "protocol/consensus/log.go",
		"c.tree.nodes[node.Block.Parent].decision.RestoreLock(choice)", "",
		"verify/sim", "TestChaosWithFixedRoster", "after locking in ballot",
	},
	{
		"counting only reachable peers in the quorum", "protocol/consensus/advance.go",
		"c.state.Roster.GetSize(height)", "1 + c.state.Roster.GetSize(height)/2",
		"verify/sim", "TestChaosWithFixedRoster", "without a quorum of durable",
	},
	{
		"sampling only reachable peers as if they were all", "protocol/peers/draw.go",
		"restricted.PopulationSize = span.LiveCount", "restricted.PopulationSize = 4 * span.Size",
		"verify/sim", "TestBackersJustBelowAQuorumWaitForASlowDisk", "without a quorum of durable",
	},
	{
		"overstating the population of a draw for direct evidence", "protocol/peers/draw.go",
		"restricted.PopulationSize = span.LiveCount", "restricted.PopulationSize = 4 * span.Size",
		"protocol/peers", "TestDrawsAreNoEvidenceForLessThanAQuorum", "without a quorum of backers",
	},
	{
		"serving reads before catch-up", "protocol/readiness/gates.go",
		"return peer.GreatestHeight <= height", "return peer.GreatestHeight+height >= 0",
		"verify/sim", "TestChaosWithFixedRoster", "P5: ",
	},
	{
		"voting for a block that the node lacks", "protocol/consensus/log.go",
		"c.logBlock(node)\n\tc.logCheck(node, chain.BackingRecord)", "",
		"verify/sim", "TestChaosWithFixedRoster", "which is not on its disk",
	},
	{
		"detail 1: voting for a stale preference", "protocol/snow/decision.go",
		"d.lock.Ballot), preference}", "d.lock.Ballot), d.snowball.preferred}",
		"protocol/engine", "TestScripts/detail1_preference_at_vote", "vote 2:A",
	},
	{
		"detail 1: the highest lock is lost in a restart", "protocol/snow/decision.go",
		"d.lock, d.durableLock, d.highestLock = lock, lock, lock", "d.lock, d.durableLock = lock, lock",
		"protocol/engine", "TestScripts/detail1_lock_after_restart", "prefer=B vote=0:B lock=0:A",
	},
	{
		"detail 2: voting without holding the preference", "protocol/snow/decision.go",
		"default:\n\t\treturn chain.Hash{}", "default:\n\t\treturn d.snowball.preferred",
		"protocol/engine", "TestScripts/detail2", "FAIL",
	},
	{
		"detail 2: backing a block before it is verified", "protocol/consensus/blocks.go",
		"case len(block.Transfers) == 0:", "case true:",
		"protocol/engine", "TestScripts/detail2", "lock 0:B",
	},
	{
		"detail 3: dropping the votes of a branch that is no longer preferred", "protocol/consensus/tree.go",
		"isReorganized = length < len(t.preferred)",
		"isReorganized = length < len(t.preferred); for _, node := range t.preferred[length:] { node.decision.RestoreLock(snow.Choice{}) }",
		"protocol/engine", "TestScripts/detail3", "lock 0:A1",
	},
	{
		"detail 4: counting a lock for the block's parent", "protocol/consensus/conflict_set.go",
		"decision.Observe(slot, &branch.VoteStates[i])",
		"voteState := branch.VoteStates[i]; if i+1 < len(branch.VoteStates) && branch.VoteStates[i+1].Lock.IsSet() { voteState.Lock.Child = voteState.Preferred }; decision.Observe(slot, &voteState)",
		"protocol/engine", "TestScripts/detail4", "accept A",
	},
	{
		"detail 5: judging an eviction by the voter's liveness table", "protocol/consensus/blocks.go",
		"if node.Result == nil {",
		`if len(node.Block.Changes) > 0 { c.rejectBlock(node, fmt.Errorf("live")); return false }; if node.Result == nil {`,
		"protocol/engine", "TestScripts/detail5", "evict=p2",
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, overloadBugs, accountBugs, ownedBallotBugs, evidenceBugs, staggerBugs, formatBugs, forwardBugs, verdictBugs, sharingBugs, relayBugs, detectorBugs, takeoverBugs, membershipBugs, commandBugs) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, bug), "-run", bug.testPattern, "../../"+bug.testPackage)
			output, err := command.CombinedOutput()
			if err == nil || !strings.Contains(string(output), "--- FAIL") || !strings.Contains(string(output), bug.expectedOutput) {
				t.Errorf("expected %s to fail with %q, got error %v and output:\n%.2000s", bug.testPattern, bug.expectedOutput, err, output)
			}
		})
	}
}

func writeOverlay(t *testing.T, bug plantedBug) (overlayPath string) {
	t.Helper()
	sourcePath, err := filepath.Abs(filepath.Join("../..", bug.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	if count := strings.Count(string(source), bug.correct); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", bug.file, bug.correct, count)
	}
	mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: mutantPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(string(source), bug.correct, bug.wrong, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

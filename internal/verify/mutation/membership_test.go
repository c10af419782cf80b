//go:build mutation

package mutation

var membershipBugs = []plantedBug{
	{
		"early join: ignoring the members that are down", "protocol/membership/early_join.go",
		"!found || !m.peers.IsConfirmed(slot)", "!found && slot == 0",
		"protocol/membership", "TestEarlyJoinsLeaveAtMostASeventhUnconfirmed", "admitted with 97 of 100 live",
	},
	{
		"early join: retiring the key of a member", "protocol/membership/early_join.go",
		"join.Validator.Name == members.GetMember(slot).Name", "join.Validator == members.GetMember(slot).Validator",
		"protocol/membership", "TestEarlyJoinRetiresNoKey", "Should be empty",
	},
	{
		"rollout: stopping the next batch in a stall", "operator/cluster/rollout_overlap.go",
		`r.Release != "" && height <= checkedHeight`, `r.Release != "" && height+checkedHeight == 0`,
		"operator/cluster", "TestOverlappingRolloutStopsNoFurtherBatchWithoutANewBlock", "error <nil>",
	},
	{
		"imports: never fetching again after a failed import", "protocol/readiness/imports.go",
		" || now-max(state.sampledAt, g.lastProgressAt) > 2*interval", "",
		"protocol/readiness", "TestImportWithoutProgressGivesWayToFetches", "the import has made no progress",
	},
	{
		"epoch claims: taking any block for one of the node's own chain", "node/epoch_filter.go",
		"stored.FindAncestorID(head.Height) == head.BlockID", "!stored.FindAncestorID(head.Height).IsZero()",
		"node", "TestLaterEpochStopsANodeUntilItsSenderDeniesIt", "abstains after three confirmations",
	},
	{
		"receipts: taking a valid one for one of no vote", "protocol/engine/receipts.go",
		"if !isValid {", "if isValid {",
		"verify/sim", "TestBlockLevelRestoreOfAQuorumAcceptsNoRivalWhileOneWitnessObjects", "P5: ",
	},
}

//go:build mutation

package mutation

// commandBugs each disable one guard of the commands that change a network.
var commandBugs = []plantedBug{
	{
		"ignoring other commands' reservations", "operator/reservation/table.go",
		"if command != self && marks", "if false && marks",
		"operator/reservation", "TestCommandSeesOnlyTheReservationsOfOthers", "the other command's reservation",
	},
	{
		"resyncing an archive while the other is reserved", "operator/reservation/table.go",
		"if command != self && marks", "if false && marks",
		"operator/cluster", "TestResyncWaitsForAReservedArchive", "the operation ended with <nil>",
	},
	{
		"trusting an outdated observation", "operator/reservation/table.go",
		"status.Reserved = inventory.IntentUnknown", "",
		"operator/reservation", "TestObservationIsStale", "unknown",
	},
	{
		"ignoring the blocks below a gap", "operator/inventory/heights.go",
		"return s.Detail.HistoryRanges", "return s.Detail.HistoryRanges[len(s.Detail.HistoryRanges)-1:]",
		"operator/inventory", "TestPolicy", "delete_the_blocks_below_a_gap",
	},
	{
		"ignoring another directory's deletion", "operator/inventory/copies.go",
		" && !s.DeletionAnnounced", "",
		"operator/cluster", "TestOperatorsWithTwoDirectories", "only copy",
	},
	{
		"resyncing a chain that no other node has", "operator/observe/chains.go",
		"case block.ID != blockID:", "case false:",
		"operator/cluster", "TestResyncKeepsAChain", "not in the network's chain",
	},
	{
		"ending another command's fault", "operator/cluster/fault.go",
		" && !isShared", " && (true || !isShared)",
		"operator/cluster", "TestShortFaultEndsNoOtherFault", "names [n0",
	},
	{
		"leaving the nodes that join out of a rollout", "operator/plan/rollout.go",
		"case r.IncludesJoiners && status.Release != \"\"", "case false && status.Release != \"\"",
		"operator/cluster", "TestRolloutIncludes", "should have 8",
	},
	{
		"letting up succeed after a node failed", "operator/cluster/up.go",
		"len(failed) > 0 && options.MinReady == 0", "len(failed) > 1 && options.MinReady == 0",
		"operator/cluster", "TestUpFailsIfOneOfMany", "cannot serve",
	},
}

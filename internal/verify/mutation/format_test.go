//go:build mutation

package mutation

// formatBugs each break one rule of the chain's format or of its switch.
var formatBugs = []plantedBug{
	{
		"refusing the undecided blocks of the old format", "payments/execution/execute.go",
		"case header.Format < base.format:", "case header.Format < s.buildFormat && base.overlay != nil:",
		"verify/sim", "TestFormatSwitchUnderFaults", "invalid blocks",
	},
	{
		"returning to the old format", "payments/execution/execute.go",
		"case header.Format < base.format:", "case false:",
		"payments/execution", "TestFormatNeverFalls", "An error is expected",
	},
	{
		"committing a block without its ancestry", "payments/execution/state.go",
		"result.Archives, result.Ancestry", "result.Archives, s.newAccumulator(s.Height, s.BlockID, s.Epoch)",
		"verify/sim", "TestBlockThatAQuorumLockedIsAcceptedInItsOldFormat", "not that of the accepted blocks",
	},
	{
		"losing the reference of a forwarded transfer", "chain/transaction.go",
		"transfer.getTag())\n\t\t}\n", "transfer.getTag())\n\t\t}\n\t\ttransfer.Reference = 0\n",
		"verify/sim", "TestFormatSwitchUnderFaults", "no client has signed",
	},
	{
		"waiting for the hash of a snapshot that is not due", "protocol/consensus/log.go",
		"c.ConfirmSnapshot(node.Height, execution.Commitments{})", "_ = execution.Commitments{}",
		"verify/sim", "TestChaosWithSnapshotsSpacedByBytes", "replay with",
	},
	{
		"keeping the hash of a changed page", "payments/ledger/snapshot.go",
		"l.version++", "",
		"payments/ledger", "TestSnapshotsKeepTheirContentsWhileTheLedgerChanges", "differs from the clone",
	},
}

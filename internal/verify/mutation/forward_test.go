//go:build mutation

package mutation

// forwardBugs each break one rule of a batch's way into a block.
var forwardBugs = []plantedBug{
	{
		"forgetting the batches of an abandoned block", "protocol/forward/batch_queue.go",
		"included.height <= accepted.Height && included.blockID != accepted.ID", "false",
		"protocol/forward", "TestBatchOfAnAbandonedBlockIsProposedAgain", "Should be true",
	},
	{
		"keeping a forgery in its batch", "protocol/forward/inbox.go",
		"f.confirmBatches(invalidIndexes)", "f.confirmBatches(nil)",
		"verify/sim", "TestForgedTransferDemotesNoCorrectProposer", "has demoted the correct proposer",
	},
	{
		"stepping in without the batches that were sent", "protocol/forward/selection.go",
		"route.BatchID == 0 || !f.isProposer()", "route.BatchID == 0",
		"protocol/forward", "TestBackupThatStepsInProposesTheBatchesThatItHasSent", "should have 10 item",
	},
}

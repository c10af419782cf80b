//go:build mutation

package mutation

var takeoverBugs = []plantedBug{
	{
		"takeover: routes that ignore the notice", "protocol/peers/roles.go",
		"v.IsFenced(incumbent) || ", "",
		"protocol/peers", "TestNoticeMovesEachBackupUpByOne", "has not taken the role",
	},
	{
		"takeover: taking the gap between blocks for a loss", "protocol/forward/inclusion.go",
		"case f.isDelayedByGap(l, entry):", "case false:",
		"verify/sim", "TestTakeoverAboveTheBudget", "sent twice",
	},
	{
		"takeover: no check of an abandoned packet's transfers", "protocol/forward/reroute.go",
		"f.abandonPacket(sent)", "_ = sent",
		"verify/sim", "TestTransferInALosingBlockAtATermsEndIsSentAgain", "is not less than",
	},
	{
		"roles: backups that ignore the avoided ranks", "protocol/proposer/schedule.go",
		"standing = max(standing, Demoted)", "_ = rank",
		"verify/sim", "TestRolesAndClientsAvoidLoadedMachines", "a loaded backup",
	},
	{
		"roles: a collector that stays although it is saturated", "protocol/peers/suitability.go",
		"v.GetLoad(slot) == liveness.FullLoad && v.IsBusy(slot)", "false && v.IsBusy(slot)",
		"verify/sim", "TestRolesAndClientsAvoidLoadedMachines", "a loaded collector",
	},
	{
		"degraded: no flag for a lossy link", "protocol/peers/degraded.go",
		"return v.lossySince != 0 && v.step.Now-v.lossySince >= lossyTime\n", "return false\n",
		"verify/sim", "TestLossyFifthIsAvoidedUntilItsLossEnds", "live validators",
	},
	{
		"takeover: blaming the lateness that a forged notice causes", "protocol/propose/takeover.go",
		"p.step.Now < p.excusedUntil && ", "false && ",
		"protocol/propose", "TestRefutedNoticeExcusesLatenessForAWhile", "despite the refuted notice",
	},
	{
		"takeover: timing silence by the slowest acknowledgement", "protocol/propose/detector.go",
		"	p.updateSilence(elapsed)\n", "",
		"protocol/propose", "TestSlowAcknowledgementsOfOthersDoNotDelayTheNoticeForSilence", "the notice is late",
	},
	{
		"takeover: the whole backlog in the first block", "protocol/propose/proposer.go",
		"min(sizeLimit, minSizeLimit)", "max(sizeLimit, minSizeLimit)",
		"verify/sim", "TestFirstBlockOfATakeoverIsSmall", "the first block is large",
	},
	{
		"takeover: the newest batches first", "protocol/forward/batch_queue.go",
		"cmp.Compare(a.bornAt, b.bornAt)", "cmp.Compare(b.bornAt, a.bornAt)",
		"verify/sim", "TestFirstBlockOfATakeoverIsSmall", "have overtaken the backlog",
	},
	{
		"takeover: a least tenure for a backup", "protocol/propose/detector.go",
		" && incumbent == header.Successor && incumbent != header.Proposer", " && header != nil",
		"verify/sim", "TestBackupHandsOverRightAfterItsTakeover", "fallsBehind=true",
	},
	{
		"roles: changing a proposer that keeps up at the peak", "protocol/propose/succession.go",
		"!p.keepsRole(chosen)", "true",
		"verify/sim", "TestProposerStaysForAnotherTerm", "the role has moved",
	},
	{
		"pool: leaving a straggler's transfers with it in a late network", "../client/timeouts.go",
		"(!p.isOverloaded() || p.areMostHealthy)", "!p.isOverloaded()",
		"../client", "TestTransfersLeaveAStragglerInALateNetwork", "Should be zero",
	},
	{
		"pool: resending the backlog of a takeover", "../client/timeouts.go",
		"case p.isAsLateAsOthers(entry, now):", "case false:",
		"../client", "TestBacklogOfATakeoverIsNotResent", "is not less than",
	},
}

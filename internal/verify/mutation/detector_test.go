//go:build mutation

package mutation

var detectorBugs = []plantedBug{
	{
		"detector: counting the node's own pause as lateness", "protocol/propose/detector.go",
		"min(p.step.Now-d.updatedAt, timing.ProbeInterval/2)", "p.step.Now - d.updatedAt",
		"protocol/propose", "TestOwnPauseDoesNotCountAsLateness", "Should be false",
	},
	{
		"detector: deadlines that ignore the load", "protocol/propose/detector.go",
		" + p.detector.loadDelay\n", "\n",
		"protocol/propose", "TestDeliveryTimeoutFollowsTheMeasuredLoad", "busy core",
	},
	{
		"detector: blaming the proposer from a site that is cut off", "protocol/propose/detector.go",
		"p.isWatching() && p.isConnected()", "p.isWatching()",
		"protocol/propose", "TestProbesJudgeTheProposer", "the_own_site_is_cut_off",
	},
	{
		"detector: replacing a proposer for its heartbeat alone", "protocol/peers/roles.go",
		" && v.isNextBlockLate()", "",
		"protocol/peers", "TestSuspectedProposerKeepsItsRoleWhileItsBlocksArrive", "a late heartbeat has moved the role",
	},
	{
		"detector: never handing over when behind", "protocol/propose/succession.go",
		"!mustResign && !p.isBehind()", "!mustResign",
		"verify/sim", "TestProposerThatFallsBehindHandsOverBeforeItIsDemoted", "Should",
	},
	{
		"degraded: avoiding members that the quorum needs", "protocol/peers/degraded.go",
		"healthyCount < snow.GetQuorumSize(v.step.Parameters.Theta, span.Size)", "snow.GetQuorumSize(v.step.Parameters.Theta, span.Size) < 0",
		"verify/sim", "TestDegradedValidatorsCountOnceTheQuorumNeedsThem", "stall: ",
	},
	{
		"degraded: taking a distant site for a slow link", "protocol/peers/degraded.go",
		"l.isDegraded = l.hasLocalAnswer && ", "l.isDegraded = ",
		"verify/sim", "TestNobodyIsAvoidedIfAllLinksOrAWholeSiteAreSlow", "Not equal",
	},
}

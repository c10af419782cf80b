//go:build mutation

package mutation

var overloadBugs = []plantedBug{
	{
		"a block of format 0 borrows from the reserve of gaps", "payments/ledger/rules.go",
		"if format >= chain.Format1 {", "if format >= chain.Format0 {",
		"payments/ledger", "TestManyAccountsAreNeededToLowerTheCapOfOthers", "Should be zero",
	},
	{
		"a saturated network gets any number of transfers without verdicts", "protocol/forward/late_verdicts.go",
		"f.verifier.SpendPlainAllowance(len(batch.Transfers))", "",
		"protocol/forward", "TestSaturatedNetworkGetsTransfersWithoutVerdicts", "the first second is the wait for verdicts",
	},
	{
		"an account with many gaps cannot close them during a backlog", "protocol/forward/gap_pressure.go",
		"key.Nonce > nextNonce && ", "",
		"protocol/forward", "TestAccountWithManyGapsMustCloseSome", "it closes a gap",
	},
}

//go:build mutation

package mutation

// verdictBugs each break one rule of docs/verification.md.
var verdictBugs = []plantedBug{
	{
		"relying on the verdicts of two machines", "payments/verdict/authority.go",
		"const RequiredMachines = 3", "const RequiredMachines = 2",
		"verify/sim", "TestWrongSignatureChecksAboveTheBudget", "holds an invalid signature",
	},
	{
		"relying on the verdicts of another build", "payments/verdict/authority.go",
		"hasher.Write(a.Key[:])", "",
		"verify/sim", "TestWrongSignatureChecksAboveTheBudget", "holds an invalid signature",
	},
	{
		"issuing a verdict on an invalid batch", "payments/verdict/job.go",
		"\t\tj.withdrawVerdicts()", "",
		"verify/sim", "TestWrongSignatureChecksAboveTheBudget", "holds an invalid signature",
	},
	{
		"skipping a part that lacks verdicts", "payments/verdict/job.go",
		"&j.Parts[i], &required", "&j.Parts[i], &covered",
		"verify/sim", "TestWrongSignatureChecksAboveTheBudget", "holds an invalid signature",
	},
	{
		"gathering verdicts only for the sender's build", "protocol/verification/gather.go",
		"if !listed.isMajor {", "if listed.build != v.build { continue } else if !listed.isMajor {",
		"verify/sim", "TestEachBuildDividesItsSignatures", "half of the roster on each build",
	},
	{
		"counting one machine's verdict twice", "payments/verdict/authority.go",
		"!slices.Contains(machines, verdict.Machine)", "!slices.Contains(machines, 0)",
		"payments/verdict", "TestPartNeedsVerdicts", "Should be false",
	},
	{
		"leaving the machine out of a verdict's tag", "payments/verdict/authority.go",
		"digest[:]...), machine))", "digest[:]...), 0))",
		"payments/verdict", "TestPartNeedsVerdicts", "Should be false",
	},
	{
		"leaving the public key out of a verdict", "payments/verdict/authority.go",
		"a.PublicKeys.GetPublicKey(transfer.From)", "a.PublicKeys.GetPublicKey(0)",
		"payments/verdict", "TestVerdictCoversEveryInput", "changed: key",
	},
	{
		"leaving the signature out of a verdict", "payments/verdict/authority.go",
		"*(*[64]byte)(entry[32:]) = transfer.Signature", "",
		"payments/verdict", "TestVerdictCoversEveryInput", "changed: signature",
	},
	{
		"relying on verdicts within the budget", "protocol/verification/verifier.go",
		"if !v.blockRate.isOver {", "if false {",
		"protocol/verification", "TestNothingChangesWithinTheBudget", "expected: 520",
	},
	{
		"a sample that is not random", "protocol/verification/verifier.go",
		"int(v.step.Random.Int32())", "0",
		"protocol/verification", "TestAboveTheBudget", "too few indexes",
	},
	{
		"ignoring --verify all", "protocol/verification/verifier.go",
		"context.Parameters.Verify == chain.VerifyBudgeted", "context.Parameters.Verify != chain.Verification(\"\")",
		"protocol/verification", "TestVerifyAllUsesNoVerdicts", "FAIL",
	},
	{
		"logging no rejection under --verify all", "protocol/verification/verifier.go",
		"if authority != nil {", "if v.build = authority.Key.GetBuild(); context.Parameters.Verify != chain.VerifyAll {",
		"protocol/verification", "TestVerifyAllAnswersRequestsAndLogsItsRejections", "FAIL",
	},
	{
		"taking a verdict from another validator than its author", "protocol/verification/gather.go",
		"sent == nil || sent.id != from", "sent == nil",
		"protocol/verification", "TestVerdictCountsOnly", "restated",
	},
	{
		"believing a claimed forgery unchecked", "protocol/verification/forgery.go",
		"if !log.job.IsValid {", "if true {",
		"protocol/verification", "TestLateForgery", "believed",
	},
	{
		"rejecting a backed block over a late forgery", "protocol/consensus/blocks.go",
		"case node == nil || node.status != verifying:", "case node == nil:",
		"protocol/verification", "TestLateForgery", "that it has backed",
	},
	{
		"reporting an invalid signature before its sync", "protocol/consensus/rejection.go",
		"return node.rejectionBatch <= c.log.batchCount-uint64(len(c.log.unsynced))", "return true",
		"protocol/consensus", "TestInvalidSignatureIsReportedOnly", "before the sync",
	},
	{
		"forgetting on a restart that the build has backed a block", "protocol/consensus/log.go",
		"c.logCheck(node, chain.BackingRecord)", "",
		"protocol/consensus", "TestBuildThatBacked", "backed and reported",
	},
	{
		"forgetting on a restart that the build has reported a block", "protocol/consensus/chain.go",
		"node.loggedCheck == chain.RejectionRecord", "false",
		"protocol/consensus", "TestBuildThatReported", "reported and backed",
	},
	{
		"keeping another build's check after a rollback", "protocol/consensus/log.go",
		"if record.Ballot == c.buildTag {", "if true {",
		"protocol/consensus", "TestBuildThatBacked", "bound by another build",
	},
}

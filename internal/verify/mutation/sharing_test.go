//go:build mutation

package mutation

// sharingBugs each break one rule of "One check on each machine" in docs/verification.md.
var sharingBugs = []plantedBug{
	{
		"sharing a chunk that is invalid", "payments/sharing/queue.go",
		"if job.IsValid {", "if true {",
		"verify/sim", "TestWrongSignatureChecksInGroups$", "invalid signature",
	},
	{
		"trusting a claim instead of its tags", "payments/sharing/queue.go",
		"t.job.SharedCount += ", "if t.job.TimeoutCount > 0 { missing = nil }; t.job.SharedCount += ",
		"payments/sharing", "TestMemberThatIsLate", "the result after a timeout",
	},
	{
		"a block that is valid after its first chunk", "payments/sharing/queue.go",
		"job.IsValid && len(t.chunks) > 0", "false",
		"payments/sharing", "TestEachMemberFindsAForgery", "accepted a forgery",
	},
	{
		"sharing a client's invalid signature", "payments/sharing/member.go",
		"1), index+1", "1), index",
		"payments/sharing", "TestTransfersOfClients", "published a forgery",
	},
	{
		"leaving the build out of a tag", "payments/sharing/table.go",
		"authority.Key[:]...", "",
		"payments/sharing", "TestTagCoversEveryInput", "changed: build",
	},
	{
		"leaving the genesis out of a tag", "payments/sharing/table.go",
		"authority.GenesisHash[:]...", "",
		"payments/sharing", "TestTagCoversEveryInput", "changed: genesis",
	},
	{
		"leaving the sender's key out of a tag", "payments/sharing/table.go",
		"transfer.SenderKey.AppendEncoded(input)", "input",
		"payments/sharing", "TestTagCoversEveryInput", "changed: sender key",
	},
	{
		"leaving the signature out of a tag", "payments/verdict/authority.go",
		"*(*[64]byte)(entry[32:]) = transfer.Signature", "",
		"payments/sharing", "TestTagCoversEveryInput", "changed: signature",
	},
	{
		"leaving the block out of a chunk's tag", "payments/sharing/table.go",
		"blockID[:]...", "",
		"verify/sim", "TestWrongSignatureChecksInGroups$", "invalid signature",
	},
	{
		"leaving the position out of a chunk's tag", "payments/sharing/table.go",
		"uint32(c.firstIndex)", "0",
		"payments/sharing", "TestEachMemberFindsAForgery", "accepted a forgery",
	},
	{
		"comparing half of a tag", "payments/sharing/table.go",
		" && b.high[index].Load() == expected.high", "",
		"payments/sharing", "TestTornTag", "torn tag",
	},
	{
		"restating another member's tag", "payments/sharing/queue.go",
		"return missing, tags", "return missing, append(tags, chunkTag)",
		"payments/sharing", "TestNoMemberRestates", "restated",
	},
	{
		"keeping the tags when a member joins", "payments/sharing/member.go",
		"slot.Table.nonce.Store(nonce)", "",
		"payments/sharing", "TestSuccessorInASlot", "a fifth validator",
	},
	{
		"groups of more than four", "payments/sharing/table.go",
		"maxGroupSize, rosterDivisor = 4, 6", "maxGroupSize, rosterDivisor = 5, 6",
		"verify/sim", "TestOneCheckServesAtMost", "validators for each check",
	},
	{
		"groups of more than a sixth of the roster", "payments/sharing/table.go",
		"maxGroupSize, rosterDivisor = 4, 6", "maxGroupSize, rosterDivisor = 4, 5",
		"verify/sim", "TestOneCheckServesAtMost", "validators for each check",
	},
	{
		"relying on a group that is too large for the roster", "payments/sharing/queue.go",
		" && q.Member.slot.GroupSize <= job.MaxGroupSize", "",
		"payments/sharing", "TestMemberOfTooLargeAGroup", "the group is too large",
	},
	{
		"sharing the check of a block whose roster is unknown", "protocol/verification/verifier.go",
		"block.Height > v.chain.GetHorizon()", "false",
		"protocol/verification", "TestSharedCheckOfABlockWaits", "beyond the horizon",
	},
	{
		"sharing checks under --verify all", "protocol/verification/verifier.go",
		"v.step.Parameters.Verify != chain.VerifyShared", "v.step.Parameters.Verify == chain.VerifyBudgeted",
		"verify/sim", "TestOneCheckServesAtMost", "validators for each check",
	},
	{
		"waiting for a late member at every block", "payments/sharing/queue.go",
		"now + penaltyFactor*timeout", "now",
		"payments/sharing", "TestMemberThatIsLate", "time spent waiting",
	},
	{
		"chunks that omit the end of a block", "payments/sharing/queue.go",
		"(index+1)*total/chunkCount", "(index+1)*(total/chunkCount)",
		"payments/sharing", "TestEveryTransferOfAnUnevenBlock", "the chunks cover",
	},
	{
		"staying with a block in a larger group", "payments/sharing/queue.go",
		"q.canShare(t.job)", "slot.Table != nil",
		"payments/sharing", "TestMemberThatMovesToALargerGroup", "the group is too large",
	},
	{
		"a group size that ignores a scheduled departure", "protocol/verification/verifier.go",
		"ListSpans(state.Height + 1)", "ListSpans(state.Height + 1)[:1]",
		"protocol/verification", "TestGroupSizeFollows", "before a departure",
	},
	{
		"a worker that confirms a block's first chunk", "node/verifier.go",
		"if job = waiting.Finish(job, time.Since(startedAt)); job != nil {", "chunk := *job; if job = waiting.Finish(job, time.Since(startedAt)); job == nil { w.confirmJob(&chunk) } else {",
		"node", "TestWorkersOfAGroup", "accepted a forgery",
	},
	{
		"a worker that publishes its cache of rival blocks", "node/verifier.go",
		"checker.Checker = w.checker.verifier", "",
		"node", "TestRivalBlocksShareChecks", "an earlier check again",
	},
	{
		"a group of two backends", "node/signature_group.go",
		"signature.GetBackend()", "signature.GetBackend()[:0]",
		"node", "TestGroupIsThatOfThePublishedBuild", "another build",
	},
	{
		"joining with a constant nonce", "node/signature_group.go",
		"rand.Read(nonce[:])", "rand.Read(nonce[:0])",
		"node", "TestWorkersOfAGroup", "an earlier check",
	},
	{
		"two members in one slot", "platform/memory/group_linux.go",
		"&unix.Flock_t{Type: unix.F_WRLCK", "&unix.Flock_t{Type: unix.F_RDLCK",
		"platform/memory", "TestConcurrentCallersFillGroups", "members in each slot",
	},
}

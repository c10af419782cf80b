//go:build mutation

package mutation

var accountBugs = []plantedBug{
	{
		"a key in force one block early", "payments/keytable/view.go",
		"Parameters.Depth <= height", "Parameters.Depth <= height+1",
		"verify/sim", "TestKeyChangesDemoteNobody", "wrong answer: ",
	},
	{
		"executing a transfer with a replaced key", "payments/execution/account_changes.go",
		"r.keys.CheckTransfer(transfer, height) == keytable.Authorized", "r.keys.CheckTransfer(transfer, height)&^keytable.Replaced == keytable.Authorized",
		"payments/execution", "TestExactlyOneKeyIsInForce", "is not in force",
	},
	{
		"paying an account that was opened with another key", "payments/keytable/view.go",
		"opening.key != transfer.PublicKey.Bytes()", "false",
		"payments/execution", "TestTransferPaysOnlyTheAccount", "block 2 holds",
	},
	{
		"refusing a key that an undecided block can hold", "protocol/forward/keys.go",
		"state.GetKeys(nil).CheckTransfer(transfer, state.Height+1)", "state.GetKeys(nil).CheckTransfer(transfer, f.chain.GetTip().Height+1)",
		"verify/sim", "TestKeyChangesDemoteNobody", "which the next block can hold",
	},
	{
		"refusing the key of a settled nonce", "protocol/forward/forwarder.go",
		"state == ledger.NonceExpired) && f.isSettled(transfer.NonceKey()) {", "state == ledger.NonceExpired) && f.isSettled(transfer.NonceKey()) && f.checkKey(transfer) == nil {",
		"protocol/forward", "TestReplacedKeyIsRefused", "a settled nonce comes before the key",
	},
	{
		"blaming a proposer for a key that was not in force", "protocol/forward/nonce_window.go",
		"!f.isAuthorized(tip, omitted, tip.Height)", "false",
		"protocol/forward", "TestTransferWithoutItsKeyInForce", "Not equal",
	},
	{
		"refusing a submission with the new key", "node/api/waiters.go",
		"w.keyNumber <= keyNumber && ", "",
		"node/api", "TestRefusalEndsOnlyTheWaits", "the submission with the new key",
	},
	{
		"leaving the carried key out of a verdict", "payments/verdict/authority.go",
		"keys[position] = new(transfer.SenderKey.Bytes())", "keys[position] = a.PublicKeys.GetPublicKey(transfer.From)",
		"payments/verdict", "TestVerdictCoversEveryInput", "changed: carried key",
	},
}

//go:build mutation

package mutation

var membershipBugs = []plantedBug{
	{
		"early join: ignoring the members that are down", "protocol/membership/early_join.go",
		"!found || !m.peers.IsConfirmed(slot)", "!found && slot == 0",
		"protocol/membership", "TestEarlyJoinsLeaveAtMostATwentiethUnconfirmed", "admitted with 97 of 100 live",
	},
	{
		"early join: retiring the key of a member", "protocol/membership/early_join.go",
		"join.Validator.Name == members.GetMember(slot).Name", "join.Validator == members.GetMember(slot).Validator",
		"protocol/membership", "TestEarlyJoinRetiresNoKey", "Should be empty",
	},
}

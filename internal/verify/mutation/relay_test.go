//go:build mutation

package mutation

// relayBugs each break one rule of the relay in journal/relay-by-machine.md.
var relayBugs = []plantedBug{
	{
		"taking a chunk without checking it", "protocol/message/chunk.go",
		"computed != checksum {", "computed != checksum && false {",
		"verify/sim", "TestChunksKeepP3WhileAFifthOfTheMachinesFails/machines_damage", "joined chunks that differ",
	},
	{
		"passing a block on to no other validator of the machine", "protocol/relay/relay.go",
		"assignment.CoversMachine = len(to.liveSlots) > 1", "",
		"protocol/relay", "TestEveryLiveMemberIsReachedAtBoundedCost", "Not equal",
	},
}

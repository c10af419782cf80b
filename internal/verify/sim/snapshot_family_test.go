package sim

import "testing"

func TestChaosWithSnapshotsSpacedByBytes(t *testing.T) {
	runSeeds(t, 20, SeedOptions{Family: "snapshots", MinNodes: 1, MaxNodes: 12, RosterChanges: true})
}

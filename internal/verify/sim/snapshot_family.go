package sim

import "math/rand/v2"

// configureSnapshotSteps is configureChaos with snapshots that are spaced by the blocks' bytes, so that some carriers hold no hash.
func configureSnapshotSteps(config *clusterConfig, random *rand.Rand, options SeedOptions) {
	configureChaos(config, random, options)
	parameters := &config.parameters
	parameters.Depth, parameters.ExtraSnapshotDelay = 6, random.Uint64N(4)
	parameters.SnapshotStep = parameters.SnapshotDelay() + 1
	parameters.SnapshotInterval, parameters.SnapshotBytes = 5*parameters.SnapshotStep, 4000+random.Uint64N(40_000)
}

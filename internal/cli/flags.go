package cli

import (
	"math/rand/v2"

	"github.com/spf13/cobra"
)

// addSeedFlag returns a function that gives --seed, or else a random seed.
func addSeedFlag(command *cobra.Command) func() uint64 {
	seed := command.Flags().Uint64("seed", 0, "seed of the random choices (default: random)")
	return func() uint64 {
		if command.Flags().Changed("seed") {
			return *seed
		}
		return rand.Uint64()
	}
}

// refuseZeroFlags returns a usage error if one of the named flags was given as zero or empty,
// which the options structures would take for "not given".
func refuseZeroFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		switch value := flag.Value.String(); {
		case !flag.Changed:
		case value == "":
			return newUsageError("--%s must not be empty", name)
		case flag.Value.Type() != "string" && (value == "0" || value == "0s"):
			return newUsageError("--%s must be above 0", name)
		}
	}
	return nil
}

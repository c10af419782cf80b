package cli

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// randomSeedAnnotation marks a --seed flag of addSeedFlag, and holds the seed that applies without it.
const randomSeedAnnotation = "random-seed"

// addSeedFlag returns a function that gives --seed, or else one random seed.
func addSeedFlag(command *cobra.Command) func() uint64 {
	command.Flags().Uint64("seed", 0, "seed of the random choices (default: random)")
	command.Flags().Lookup("seed").Annotations = map[string][]string{randomSeedAnnotation: {strconv.FormatUint(rand.Uint64(), 10)}}
	return func() uint64 { return getSeed(command) }
}

func getSeed(command *cobra.Command) uint64 {
	flag := command.Flags().Lookup("seed")
	text := flag.Annotations[randomSeedAnnotation][0]
	if flag.Changed {
		text = flag.Value.String()
	}
	seed, _ := strconv.ParseUint(text, 10, 64) // Both texts were formatted from a uint64.
	return seed
}

// parseRetention returns the bytes of a --retention flag, or 0 if text is empty.
func parseRetention(text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > math.MaxInt64 {
		return 0, newUsageError("--retention %q must be a size such as 512MiB", text)
	}
	return int64(size), nil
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

// unrepeatableFlags name data files or select nodes, rows or accounts, so a second value can be meant as an addition.
// For any other flag that is no list, it overrides the first.
var unrepeatableFlags = []string{"results", "balances", "hosts", "site", "host", "health", "release", "currency", "client-accounts"}

// refuseRepeatedFlags returns a usage error if arguments give two values to one of unrepeatableFlags that is no list.
func refuseRepeatedFlags(command *cobra.Command, arguments []string) error {
	if name := command.Name(); name == "node" || name == "agent" { // Their --site and --release are labels.
		return nil
	}
	flags, values := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError), map[string]string{}
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if previous, isRepeated := values[flag.Name]; isRepeated && !isList && previous != value && slices.Contains(unrepeatableFlags, flag.Name) {
			return newUsageError("--%s takes one value, but got %q and %q", flag.Name, previous, value)
		}
		values[flag.Name] = value
		return nil
	})
}

package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/snow"
)

// addRuleFlags adds the flags that override the consensus rule's default parameters.
func addRuleFlags(command *cobra.Command) *chain.Parameters {
	parameters, flags := chain.DefaultParameters(), command.Flags()
	flags.StringVar((*string)(&parameters.Evidence), "evidence", string(parameters.Evidence), "`kind` of evidence that finalizes a block: sampled or counted")
	flags.IntVar(&parameters.SampleSize, "sample-size", parameters.SampleSize, "validators asked in one round (k)")
	flags.Float64Var(&parameters.Theta, "theta", parameters.Theta, "share of the roster that a quorum must exceed")
	flags.Float64Var(&parameters.Epsilon, "epsilon", parameters.Epsilon, "error probability of one test")
	flags.IntVar(&parameters.QueryRate, "query-rate", parameters.QueryRate, "queries a second of one validator")
	return &parameters
}

type paramsReport struct {
	chain.Parameters
	Nodes  int         `json:"nodes"`
	Alpha  int         `json:"alpha"`
	Quorum int         `json:"quorum"`
	Bounds snow.Bounds `json:"bounds"`
}

func newParamsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "params",
		Short: "Print the consensus thresholds and error bounds, and refuse an unsafe set",
		Example: `  snownet params
  snownet params --nodes 10000`,
		Args: cobra.NoArgs,
	}
	parameters := addRuleFlags(command)
	nodeCount := command.Flags().Int("nodes", 2000, "validators in the roster")
	command.RunE = func(*cobra.Command, []string) error {
		if *nodeCount < 1 || *nodeCount > chain.MaxRosterSize {
			return newUsageError("--nodes %d must be 1 to %d", *nodeCount, chain.MaxRosterSize)
		}
		if err := snow.CheckSafety(*parameters, *nodeCount); err != nil {
			return fmt.Errorf("unsafe parameters: %w", err)
		}
		report := paramsReport{
			Parameters: *parameters, Nodes: *nodeCount, Alpha: min(parameters.SampleSize, *nodeCount)/2 + 1,
			Quorum: snow.GetQuorumSize(parameters.Theta, *nodeCount), Bounds: snow.ComputeBounds(*parameters, *nodeCount),
		}
		return app.printResult(report, report.format())
	}
	return command
}

func (r paramsReport) format() string {
	var text strings.Builder
	printRow := func(name string, value any, meaning string) {
		fmt.Fprintf(&text, "%-11s %-8v %s\n", name, value, meaning)
	}
	formatBound := func(bound float64) string { return fmt.Sprintf("%.2g", bound) }
	printRow("evidence", r.Evidence, "what finalizes a block")
	printRow("k", r.SampleSize, "validators asked in one round")
	printRow("alpha", r.Alpha, "backers with which a block wins a Snowball round")
	printRow("samples", r.Bounds.UnanimousSamples, "unanimous samples, own and pooled, that are evidence (0: only counting decides)")
	printRow("theta", r.Theta, fmt.Sprintf("a quorum is %d of %d validators", r.Quorum, r.Nodes))
	printRow("epsilon", r.Epsilon, "error probability of one test")
	printRow("query rate", r.QueryRate, "queries a second of one validator")
	printRow("verify", r.Verify, fmt.Sprintf("up to four validators of a machine share each signature check; budgeted relies on verdicts above %d transfers a second", r.SignatureBudget))
	printRow("depth", r.Depth, "undecided blocks in a chain")
	text.WriteString("\nProbability that two validators disagree, under the worst schedule:\n")
	printRow("per year", formatBound(r.Bounds.PerYear), fmt.Sprintf("also with 10%% of the votes forgotten (the limit is %g)", snow.MaxYearlyRisk))
	return text.String()
}

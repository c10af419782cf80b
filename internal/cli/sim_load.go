package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/verify/sim"
)

const stealUsage = "let the hypervisor take an uneven and changing share of each machine's time"

func newSimLoadCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "load",
		Short: "Measure latency and CPU under load on simulated one-core machines",
		Example: `  snownet sim load --nodes 1332 --per-machine 4
  snownet sim load --proposers 3 --loss 0.01
  snownet sim load --fault three-way --fault-for 15s --duration 30s --timeline`,
		Args: cobra.NoArgs,
	}
	var options sim.LoadOptions
	parameters, flags := addRuleFlags(command), command.Flags()
	flags.IntVar(&parameters.Proposers, "proposers", parameters.Proposers, "validators that race at every height")
	flags.BoolVar(&parameters.ShortTerms, "short-terms", false, shortTermsUsage)
	flags.StringSliceVar(&options.TimingSettings, "timing", nil, timingUsage)
	flags.StringVar((*string)(&options.Verify), "verify", string(parameters.Verify), verifyUsage)
	flags.Uint64Var(&options.Seed, "seed", 1, "the seed")
	flags.IntVar(&options.NodeCount, "nodes", 300, "validators")
	flags.IntVar(&options.ValidatorsPerMachine, "per-machine", 4, "validators on each one-core machine")
	flags.Float64Var(&options.CostScale, "cost-scale", 1, "factor on every CPU cost; 0 makes the machines infinitely fast")
	flags.BoolVar(&options.HasHypervisor, "steal", true, stealUsage)
	flags.BoolVar(&options.SpreadsClients, "spread-clients", false, "send each transfer to a random validator, instead of in runs to two, as the SDK does")
	flags.DurationVar(&options.ReceiveInterval, "receive-interval", nodeconfig.DefaultReceiveIntervalMs*time.Millisecond, "read datagrams at most this often")
	flags.Float64Var(&options.Rate, "rate", 5000, "transfers a second")
	flags.Float64Var(&options.Loss, "loss", 0, "share of the packets that are lost")
	flags.DurationVar(&options.WarmUp, "warm-up", 2*time.Second, "time under load before the measurement")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "length of the measurement")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 5*time.Second, "wait for answers after the measurement")
	flags.StringVar(&options.Fault, "fault", "", "one of "+strings.Join(sim.ListLoadFaults(), ", "))
	flags.DurationVar(&options.FaultAt, "fault-at", 2*time.Second, "start of the fault, from the start of the measurement")
	flags.DurationVar(&options.FaultDuration, "fault-for", 4*time.Second, "length of the fault")
	flags.Float64Var(&options.BurstRate, "burst-rate", 25_000, "transfers a second that --fault burst adds")
	showsTimeline := flags.Bool("timeline", false, "also print each second")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Parameters = *parameters
		_, timingErr := step.ParseTiming(options.TimingSettings)
		if err := errors.Join(timingErr, parameters.Validate(), options.Verify.Validate(), validateLoadOptions(&options)); err != nil {
			return newUsageError("%w", err)
		}
		ctx, cancel := app.applyTimeout(command, 0)
		defer cancel()
		report, err := runInterruptibly(ctx, func() (*sim.LoadReport, error) { return sim.RunLoad(options) })
		if err != nil {
			return err
		}
		if err := app.printResult(report, formatLoadReport(report, *showsTimeline)); err != nil || report.Violation == "" {
			return err
		}
		return errors.New(report.Violation)
	}
	return command
}

func validateLoadOptions(options *sim.LoadOptions) error {
	switch {
	case options.NodeCount < 1 || options.NodeCount > maxSimulatedNodes || options.ValidatorsPerMachine < 1:
		return fmt.Errorf("expected 1 <= --nodes <= %d and --per-machine >= 1", maxSimulatedNodes)
	case !(options.Rate >= 1 && options.BurstRate >= 0 && max(options.Rate, options.BurstRate) <= maxSimulatedRate):
		return fmt.Errorf("expected 1 <= --rate <= %[1]d and 0 <= --burst-rate <= %[1]d", maxSimulatedRate)
	case !(options.Loss >= 0 && options.Loss < 1 && options.CostScale >= 0 && options.CostScale <= 100):
		return errors.New("expected 0 <= --loss < 1 and 0 <= --cost-scale <= 100")
	case options.Duration <= 0 || min(options.ReceiveInterval, options.WarmUp, options.DrainTimeout, options.FaultAt, options.FaultDuration) < 0:
		return errors.New("expected a positive --duration, and no negative time")
	case options.Fault != "" && !slices.Contains(sim.ListLoadFaults(), options.Fault):
		return fmt.Errorf("--fault %q is unknown, expected one of %s", options.Fault, strings.Join(sim.ListLoadFaults(), ", "))
	case options.Fault != "" && options.FaultAt >= options.Duration:
		return fmt.Errorf("--fault-at %s must be less than --duration %s", options.FaultAt, options.Duration)
	}
	return nil
}

func formatPercentiles(p sim.Percentiles) string {
	return fmt.Sprintf("%.0f/%.0f/%.0f", p.P50, p.P99, p.Max)
}

func formatLoadReport(report *sim.LoadReport, showsTimeline bool) string {
	formatLatencies := func(l sim.Latencies) string {
		return fmt.Sprintf("%d\t%d\t%s\t%s", l.Sent, l.Pending, formatPercentiles(l.ConflictFreeMs), formatPercentiles(l.ConflictGroupMs))
	}
	formatInterval := func(name string, i sim.Interval) string {
		return fmt.Sprintf("%s\t%s\t%.0f\t%.1f\t%d\t%s", name, formatLatencies(i.Latencies), i.AnswerRate, i.BlockRate, i.Proposed, formatPercentiles(i.CPUPercent))
	}
	rows := []string{"(p50/p99/max)\tsent\tpending\tconflict-free ms\tconflict groups ms\tanswers/s\tblocks/s\tproposed\tmachine CPU %"}
	for index := 0; showsTimeline && index < len(report.Timeline); index++ {
		rows = append(rows, formatInterval(fmt.Sprintf("second %d", index), report.Timeline[index]))
	}
	rows = append(rows, formatInterval("total", report.Interval))
	if recovery := report.Recovery; recovery != nil {
		rows = append(rows, fmt.Sprintf("after the fault\t%s\tbacklog answered after %.0f ms", formatLatencies(recovery.Latencies), recovery.BacklogMs))
	}
	formatDecimal := func(value float64) string { return fmt.Sprintf("%.1f", value) }
	nonzeroCounters := slices.DeleteFunc(slices.Clone(report.Counters), func(counter sim.NamedValue[float64]) bool { return counter.Value == 0 })
	return alignColumns(rows) + "\n" +
		formatNamedValues("Stages, ms", report.Stages, formatPercentiles) +
		formatNamedValues("Mean CPU, %", report.CPUByKind, formatDecimal) +
		formatNamedValues("For each validator and second", report.Rates, formatDecimal) +
		formatNamedValues("Counters", nonzeroCounters, func(value float64) string { return fmt.Sprintf("%.0f", value) })
}

func formatNamedValues[T any](title string, values []sim.NamedValue[T], formatValue func(T) string) string {
	var parts []string
	for _, named := range values {
		parts = append(parts, named.Name+" "+formatValue(named.Value))
	}
	return title + ": " + strings.Join(parts, ", ") + "\n"
}

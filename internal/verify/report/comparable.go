package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/verify/finding"
)

// listDifferences returns every reason why runB did not measure the same thing as runA.
func listDifferences(runA, runB *Run) []string {
	a, b, differences := runA.Setup, runB.Setup, []string{}
	compareSetting := func(name string, valueA, valueB any) {
		if textA, textB := fmt.Sprint(valueA), fmt.Sprint(valueB); textA != textB {
			differences = append(differences, fmt.Sprintf("%s is %s in A and %s in B", name, cmp.Or(textA, "absent"), cmp.Or(textB, "absent")))
		}
	}
	compareSetting("the node count", a.NodeCount, b.NodeCount)
	compareSetting("the account count", a.AccountCount, b.AccountCount)
	compareSetting("the host count", a.HostCount, b.HostCount)
	compareSetting("the emulated round trip", a.SiteRoundTrips, b.SiteRoundTrips)
	compareSetting("the rate", a.Rate, b.Rate)
	compareSetting("the double-spend share", a.DoubleSpend, b.DoubleSpend)
	if a.SavedState != "" && b.SavedState != "" {
		compareSetting("the saved network", a.SavedState, b.SavedState)
	}
	if a.Settings != nil && b.Settings != nil {
		names := slices.AppendSeq(slices.Collect(maps.Keys(a.Settings)), maps.Keys(b.Settings))
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			// The parameters are unknown if a network was never created, which is a failure and no difference.
			if isKnown := a.Settings[name] != "" && b.Settings[name] != ""; isKnown || runA.Replay != nil && runB.Replay != nil {
				compareSetting(name, a.Settings[name], b.Settings[name])
			}
		}
	}
	for index, run := range []*Run{runA, runB} {
		label := "AB"[index : index+1]
		isIncomplete := func(check Check) bool { return check.Group == StepGroup && check.Verdict != finding.Pass }
		switch {
		case run.Setup.Settings == nil:
			differences = append(differences, label+" does not record its scenario, because release 1 wrote it: rehearse it again")
		case run.IsInterrupted:
			differences = append(differences, label+" was interrupted")
		case run == runA && (run.Replay == nil || slices.ContainsFunc(run.Checks, isIncomplete)):
			differences = append(differences, "A did not finish its timeline")
		case run.Verdict == finding.Unchecked:
			differences = append(differences, label+" lacks evidence for some of its checks")
		}
	}
	return differences
}

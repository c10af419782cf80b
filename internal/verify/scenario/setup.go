package scenario

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"runtime"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/verify/report"
)

func (r *rehearsal) describeSetup() report.Setup {
	setup := report.Setup{
		NodeCount: r.Network.NodeCount, AccountCount: r.Network.GetAccountCount(),
		HostCount: len(r.Network.HostAddresses), Rate: r.Load.Rate, DoubleSpend: r.Load.DoubleSpend, Trace: r.Load.TracePath,
		Seed: r.Seed, Release: r.Network.Release, Platform: runtime.GOOS + "/" + runtime.GOARCH, CoreCount: runtime.NumCPU(),
		BinaryHashes: r.binaryHashes, SavedState: r.savedState, Settings: r.listSettings(),
	}
	if setup.Trace == "" {
		setup.Rate = cmp.Or(setup.Rate, r.Load.Schedule.GetPeakRate(), replay.DefaultRate)
	}
	for _, roundTrip := range r.Network.SiteRoundTrips {
		setup.SiteRoundTrips = append(setup.SiteRoundTrips, roundTrip.String())
	}
	return setup
}

// listSettings returns what else two runs must share to be comparable: everything but the seed,
// the binaries, and names that do not identify a phase.
func (r *rehearsal) listSettings() map[string]string {
	network := r.Network
	settings := map[string]string{
		"network.sites": fmt.Sprint(network.GetSiteCount()), "network.archive": encodeSetting(network.ArchiveCount),
		"network.retention": fmt.Sprint(network.RetentionBytes), "network.balance": encodeSetting(network.Balance),
		"network.client_accounts": network.ClientAccounts.String(), "network.generate": fmt.Sprint(r.GeneratedTransferCount),
		"load.ordered": fmt.Sprint(r.Load.Ordered), "load.duration": r.Load.Duration.String(), "load.from_sites": fmt.Sprint(r.Load.FromSites),
		"load.drain_timeout": cmp.Or(r.Load.DrainTimeout, replay.DefaultDrainTimeout).String(),
		"conformance":        fmt.Sprint(!r.SkipsConformance), "require": encodeSetting(r.Requirements),
	}
	maps.Copy(settings, r.inputHashes)
	if len(r.Fees) > 0 {
		settings["rules"] = encodeSetting(r.Fees)
	}
	if len(r.Load.Schedule) > 0 {
		settings["load.schedule"] = r.Load.Schedule.String()
	}
	if senders := r.Load.Senders; senders != "" && senders != replay.SendersZipf {
		settings["load.senders"] = string(senders)
	}
	if len(network.Balances) > 0 {
		settings["network.balances"] = chain.ComputeHash([]byte(encodeSetting(network.Balances))).String()
	}
	var parameters map[string]json.RawMessage
	_ = json.Unmarshal([]byte(encodeSetting(r.parameters)), &parameters) // It has just been encoded.
	for name, value := range parameters {
		settings["network."+name] = string(value)
	}
	addLimits := func(phaseName string, limits []Limit) {
		for _, limit := range limits {
			settings[fmt.Sprintf("the limit %s of %q", limit.Key, phaseName)] = limitRules[limit.Key].metric.FormatValue(limit.Bound)
		}
	}
	addLimits(wholeRunName, r.Limits)
	for _, step := range r.Timeline {
		settings[fmt.Sprintf("step %d", step.Index+1)] = step.describeSettings()
		addLimits(step.Name, step.Limits)
	}
	return settings
}

// describeSettings omits the action's fields that have no value, so that a field which a later
// version adds does not change the text.
func (s Step) describeSettings() string {
	var fields any
	_ = json.Unmarshal([]byte(encodeSetting(s.Action)), &fields) // It has just been encoded.
	text := fmt.Sprintf("%q: %s", s.Name, s.Key)
	if fields = removeZeroValues(fields); fields != nil {
		text += " " + encodeSetting(fields)
	}
	if s.Duration > 0 {
		text += fmt.Sprint(" for ", s.Duration)
	}
	if s.At != nil {
		text += fmt.Sprint(" at ", *s.At)
	}
	return text
}

// removeZeroValues returns a decoded JSON value without its empty members, or nil if it is empty itself.
func removeZeroValues(value any) any {
	if object, isObject := value.(map[string]any); isObject {
		for name, member := range object {
			if object[name] = removeZeroValues(member); object[name] == nil {
				delete(object, name)
			}
		}
		if len(object) == 0 {
			return nil
		}
	} else if value == nil || reflect.ValueOf(value).IsZero() {
		return nil
	}
	return value
}

func encodeSetting(value any) string {
	encoded, _ := json.Marshal(value) // Every setting is plain data.
	return string(encoded)
}

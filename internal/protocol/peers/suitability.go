package peers

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/snow"
)

// suitability says which members should get no heavy role.
type suitability struct {
	// needsCommonBuild says that validators rely on verdicts, which count only within one build.
	needsCommonBuild bool
	// isBusyLoad is indexed by liveness.Load.
	isBusyLoad [liveness.FullLoad + 1]bool
	// The fields below are as of the start of the term. Later a member's load includes the cost of its own role, so only
	// a collector without any spare CPU is added.
	commonBuild uint64
	unsuitable  snow.Set
}

// SetNeedsCommonBuild says whether the load is so high that roles should go to the commonest build.
func (v *View) SetNeedsCommonBuild(isNeeded bool) { v.suitability.needsCommonBuild = isNeeded }

// HasUnsuitableBuild reports whether roles should go to the commonest build, and the member in slot runs another.
func (v *View) HasUnsuitableBuild(slot roster.Slot) bool {
	return v.suitability.needsCommonBuild && v.GetProfile(slot).Build != v.suitability.commonBuild
}

// AvoidMinorBuild is Avoid for each validator of this site that runs the build of id, unless that is the commonest one or the node's own.
func (v *View) AvoidMinorBuild(id chain.ValidatorID) {
	build := v.step.Profiles[id].Build
	if build == v.findCommonBuild() || build == v.step.Profiles[v.step.Self.ID].Build {
		return
	}
	for _, member := range v.topology.LocalSite {
		if v.GetProfile(member.Slot).Build == build {
			v.Avoid(v.GetID(member.Slot))
		}
	}
}

func (v *View) isUnsuitable(slot roster.Slot) bool { return v.suitability.unsuitable.Contains(slot) }

// minLessLoadedShare is the share of the validators that must have less load than one that counts as busy.
const minLessLoadedShare = 1.0 / 3

// IsBusy reports whether the machine of the member in slot has little spare CPU, while enough others have more.
func (v *View) IsBusy(slot roster.Slot) bool { return v.suitability.isBusyLoad[v.GetLoad(slot)] }

// updateSuitability follows the published loads.
func (v *View) updateSuitability() {
	s := &v.suitability
	for _, load := range [...]liveness.Load{liveness.HighLoad, liveness.FullLoad} {
		s.isBusyLoad[load] = 1-v.GetLoadShare(load) >= minLessLoadedShare
	}
	for _, slot := range slices.Concat(v.roles.current.Collectors, v.roles.current.RemoteCollectors) {
		if v.GetLoad(slot) == liveness.FullLoad && v.IsBusy(slot) && !v.isUnsuitable(slot) {
			s.unsuitable.Add(slot)
			v.roles.isStale = true
		}
	}
}

// findCommonBuild returns the build that the most live members run.
func (v *View) findCommonBuild() uint64 {
	commonBuild, counts := v.suitability.commonBuild, map[uint64]int{}
	for _, slot := range v.population {
		build := v.GetProfile(slot).Build
		if counts[build]++; counts[build] > counts[commonBuild] {
			commonBuild = build
		}
	}
	return commonBuild
}

func (v *View) findUnsuitable() {
	s := &v.suitability
	s.commonBuild, s.unsuitable = v.findCommonBuild(), nil
	for _, slot := range v.population {
		if v.GetLoad(slot) == liveness.FullLoad || v.IsBusy(slot) || v.HasUnsuitableBuild(slot) || v.topology.IsOnRootMachine(slot) {
			s.unsuitable.Add(slot)
		}
	}
}

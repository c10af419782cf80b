package peers

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
)

// Each change of who is live costs a rebuild in proportion to the roster, and in a large one some straggler
// changes at every tick. So changes wait for each other, while they concern under one member in minorChangeDivisor.
const minorChangeDivisor = 100

// classifySlot returns what live and degraded should hold for slot.
func (v *View) classifySlot(slot roster.Slot, avoidsDegraded bool) (isLive, isDegraded bool) {
	isDegraded = avoidsDegraded && v.table.IsLive(slot) && v.table.IsDegraded(slot)
	return v.table.IsLive(slot) && !isDegraded, isDegraded
}

// adoptSuspicions copies the table's verdicts to live and degraded, unless the changes are few, recent, and concern no role.
func (v *View) adoptSuspicions() {
	avoidsDegraded, roles := v.canAvoidDegraded(), v.GetRoles()
	changeCount, isDue := 0, v.step.Now >= v.suspicionsAdoptedAt+time.Duration(len(v.live))*v.step.Timing.RebuildTimePerSlot
	for slot := range roster.Slot(len(v.live)) {
		if isLive, isDegraded := v.classifySlot(slot, avoidsDegraded); isLive != v.live[slot] || isDegraded != v.degraded[slot] {
			changeCount++
			isDue = isDue || minorChangeDivisor*changeCount >= len(v.live) || v.IsSelf(slot) || v.hasHeavyRole(slot) || slices.Contains(roles.Backups, slot)
		}
	}
	if changeCount == 0 || !isDue {
		return
	}
	for slot := range roster.Slot(len(v.live)) {
		v.live[slot], v.degraded[slot] = v.classifySlot(slot, avoidsDegraded)
	}
	v.suspicionsAdoptedAt, v.isStale = v.step.Now, true
}

package peers

import (
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/step"
)

// SetProfiles replaces the profiles of all validators. The next Refresh regroups the machines.
func (v *View) SetProfiles(profiles step.Profiles) {
	v.step.Profiles, v.locations, v.isStale = profiles, nil, true
}

// GetProfile returns what the member in slot has published, or the zero Profile.
func (v *View) GetProfile(slot roster.Slot) step.Profile { return v.step.Profiles[v.GetID(slot)] }

// GetMachine returns the machine of the member in slot. One without a profile counts as alone on its
// machine, so a rule that needs distinct machines for safety must use GetProfile.
func (v *View) GetMachine(slot roster.Slot) step.MachineID {
	if machine := v.GetProfile(slot).Machine; machine != 0 {
		return machine
	}
	return step.MachineID(v.GetID(slot))
}

// SetOwnLoad sets what the node's next heartbeats publish, and reviews its place in the relay.
func (v *View) SetOwnLoad(load liveness.Load) {
	v.table.SetOwnLoad(load)
	v.updateBusyMembers()
	v.updateSuitability()
	v.openChunkStreams()
}

// GetLoad returns the load of the machine of the member in slot. Validators hear of a change up to a second apart.
func (v *View) GetLoad(slot roster.Slot) liveness.Load { return v.table.GetLoad(slot) }

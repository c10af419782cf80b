package recovery

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
)

var completeTipTask = newDiskTask("recovery-complete-tip", func(disk *Disk, local *host.Local, request diskRequest) (Tip, error) {
	accounts, err := local.ReadAccounts(disk.genesis)
	if err != nil {
		return Tip{}, err
	}
	return disk.CompleteTip(accounts, request.Tip, request.Blocks)
})

// CompleteTip adds to tip the checks that release 2 lacks. encodings are the blocks after the disk's head, up to
// tip.EpochBlock. This binary may be a faulty one, so its result can only cause a refusal, and changes no block.
func (d *Disk) CompleteTip(accounts chain.Accounts, tip Tip, encodings [][]byte) (Tip, error) {
	added, err := chain.DecodeBlocks(encodings)
	if err != nil {
		return tip, err
	}
	state, isChecked, _ := d.loadBase(accounts) // After an error, state is nil and isChecked is false.
	if tip.IsComplete = true; !isChecked {
		tip.UncheckedSnapshotHeight = d.base.Height
	}
	for _, block := range slices.Concat(d.accepted, added) {
		if state == nil {
			break
		}
		previousRules := state.Schedule.InForce
		if _, err := state.Apply(block); err != nil {
			break
		}
		if block == added[len(added)-1] && state.Schedule.InForce > previousRules {
			tip.UnsupportedRules = state.Schedule.InForce
		}
	}
	return tip, nil
}

// checkTipIsComplete fails if nothing has checked the snapshot and the rule version of the new epoch.
func (p *Plan) checkTipIsComplete() error {
	if p.isTipIncomplete {
		return fmt.Errorf("refused, because the agent of %s is of release 2, which neither checks the snapshot and the rule version of a new epoch nor passes on the checks of --release: "+
			"restart the survivors' agents with this binary, which changes no node's release", p.Source)
	}
	return nil
}

// listAddedBlocks returns the encodings of the valid part of extension, and of EpochBlock.
func (t Tip) listAddedBlocks(extension []LockedBlock) (encodings [][]byte) {
	for _, locked := range extension[:t.ValidCount] {
		encodings = append(encodings, locked.Encoded)
	}
	return append(encodings, t.EpochBlock)
}

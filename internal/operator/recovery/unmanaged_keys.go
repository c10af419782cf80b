package recovery

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

// checkUnmanagedKeys fails if a validator that was started by hand answers with another key than the rosters of plan have for
// its name. It may run on an empty mount point, so its answer says nothing about the blocks that the member has accepted.
func (g quorumGuard) checkUnmanagedKeys(plan *Plan) error {
	members := slices.Concat(plan.rosters...)
	for _, node := range g.Filter(func(node inventory.NodeStatus) bool { return node.Unmanaged && node.Detail != nil }) {
		index := slices.IndexFunc(members, func(member chain.Validator) bool { return member.Name == node.Name })
		if index >= 0 && !slices.ContainsFunc(members, func(member chain.Validator) bool { return member.ID.String() == node.Detail.ValidatorID }) {
			return fmt.Errorf("refused, because %s runs with the key %s, and the data directory of its roster key %s may hold newer blocks: "+
				"start it on that directory or, to give that up, stop it and name it with --destroyed", node.Name, node.Detail.ValidatorID, members[index].ID)
		}
	}
	return nil
}

package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

// listUnrecordedNodes returns the unrecorded directories with blocks on each host of group. It only
// reports a host that fails, since one broken host must prevent neither Attach nor a recovery.
func (n *Network) listUnrecordedNodes(ctx context.Context, group hostGroup) map[string][]host.UnrecordedDirectory {
	directoriesByHost, failures := callHosts(ctx, group, actionTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.UnrecordedDirectory, error) {
		found, err := host.ListUnrecordedTask.Call(ctx, target, struct{}{})
		return filterSlice(found, func(directory host.UnrecordedDirectory) bool { return directory.MayHaveBlocks }), err
	})
	maps.DeleteFunc(failures, func(_ string, err error) bool {
		return errors.Is(err, host.ErrOtherNetwork)
	})
	if err := joinHostFailures(failures); err != nil {
		n.ReportProgress("look for restored data directories: %v", err)
	}
	return directoriesByHost
}

// addUnrecordedNodes lists each node of directoriesByHost whose name s lacks, so that Up and a recovery create
// it on its data directory. A node of existing keeps its state and site.
func (s *state) addUnrecordedNodes(directoriesByHost map[string][]host.UnrecordedDirectory, existing *state) {
	for index, record := range s.Hosts {
		for _, directory := range directoriesByHost[record.Address] {
			if len(s.findEntries([]string{directory.Name})) > 0 {
				continue
			}
			entry := nodeEntry{Node: Node{Name: directory.Name, State: inventory.Active}}
			entry.Site = cmp.Or(record.Site, formatSiteName(index%max(1, len(s.Settings.Sites))))
			if earlier := existing.findEntries([]string{directory.Name}); len(earlier) > 0 {
				entry = *earlier[0]
			}
			entry.Host, entry.Archive = record.Address, entry.Archive || directory.Archive
			s.Nodes, s.Settings.NextNodeIndex = append(s.Nodes, entry), max(s.Settings.NextNodeIndex, parseNodeIndex(directory.Name)+1)
		}
	}
}

// checkUnrecordedNodesAreListed fails if an answering host holds blocks without a record, under a name that
// network.json does not list on it. A recovery could not read those.
func (n *Network) checkUnrecordedNodesAreListed(ctx context.Context, silentHosts map[string]string) error {
	current, err := n.readState()
	if err != nil || len(current.Hosts) == 0 {
		return err
	}
	group, hostsByNode := n.groupAllHosts(current), buildHostsByNode(current.Nodes)
	group.addresses = filterSlice(group.addresses, func(address string) bool { return silentHosts[address] == "" })
	directoriesByHost := n.listUnrecordedNodes(ctx, group)
	var unlisted []string
	for _, address := range group.addresses {
		for _, directory := range directoriesByHost[address] {
			if hostsByNode[directory.Name] != address {
				unlisted = append(unlisted, directory.Name+"@"+address)
			}
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	return fmt.Errorf("%s lacks %s, whose data directories hold blocks: run 'snownet attach', which lists each one unless another host has that node, or move them away to give those blocks up",
		stateFileName, inventory.FormatNames(unlisted))
}

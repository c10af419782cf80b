package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// listUnrecordedNodes returns the unrecorded directories with blocks on each host of group. It only
// reports a host that fails, since one broken host must prevent neither Attach nor a recovery.
func listUnrecordedNodes(ctx context.Context, network *apply.Executor, group observe.HostGroup) map[string][]host.UnrecordedDirectory {
	directoriesByHost, failures := observe.CallHosts(ctx, group, observe.ActionTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.UnrecordedDirectory, error) {
		found, err := host.ListUnrecordedTask.Call(ctx, target, struct{}{})
		return collections.Filter(found, func(directory host.UnrecordedDirectory) bool { return directory.MayHaveBlocks }), err
	})
	maps.DeleteFunc(failures, func(_ string, err error) bool {
		return errors.Is(err, host.ErrOtherNetwork)
	})
	if err := plan.JoinHostFailures(failures); err != nil {
		network.ReportProgress("look for restored data directories: %v", err)
	}
	return directoriesByHost
}

// addUnrecordedNodes lists each node of directoriesByHost whose name s lacks, so that Up and a recovery create
// it on its data directory. A node of existing keeps its state and site.
func addUnrecordedNodes(s *spec.State, directoriesByHost map[string][]host.UnrecordedDirectory, existing *spec.State) {
	for index, record := range s.Hosts {
		for _, directory := range directoriesByHost[record.Address] {
			if len(s.FindEntries([]string{directory.Name})) > 0 {
				continue
			}
			entry := spec.NodeEntry{Node: inventory.Node{Name: directory.Name, State: inventory.Active}}
			entry.Site = cmp.Or(record.Site, spec.FormatSiteName(index%max(1, len(s.Settings.Sites))))
			if earlier := existing.FindEntries([]string{directory.Name}); len(earlier) > 0 {
				entry = *earlier[0]
			}
			entry.Host, entry.Archive = record.Address, entry.Archive || directory.Archive
			s.Nodes, s.Settings.NextNodeIndex = append(s.Nodes, entry), max(s.Settings.NextNodeIndex, inventory.ParseNodeIndex(directory.Name)+1)
		}
	}
}

// checkUnrecordedNodesAreListed fails if an answering host holds blocks without a record, under a name that
// network.json does not list on it. A recovery could not read those.
func checkUnrecordedNodesAreListed(ctx context.Context, network *apply.Executor, silentHosts map[string]string) error {
	current, err := network.ReadState()
	if err != nil || len(current.Hosts) == 0 {
		return err
	}
	group, hostsByNode := network.GroupAllHosts(current), spec.BuildHostsByNode(current.Nodes)
	group.Addresses = collections.Filter(group.Addresses, func(address string) bool { return silentHosts[address] == "" })
	directoriesByHost := listUnrecordedNodes(ctx, network, group)
	var unlisted []string
	for _, address := range group.Addresses {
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
		spec.StateFileName, inventory.FormatNames(unlisted))
}

package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
)

// skippedNameCount names are left unused if a host is silent or empty during Attach: it may have, or have
// lost, the only record of newer nodes.
const skippedNameCount = 1000

// Attach rebuilds the directory from the agents of a running network. path is an operator file,
// and hostAddresses, if any, replace its host list. If the directory holds the secrets already,
// path may be a hosts file instead. Attaching again picks up what other operators have changed.
func Attach(ctx context.Context, network *apply.Executor, path string, hostAddresses []string) error {
	return runCreationLocked(ctx, network, func() error {
		existing, err := network.ReadState()
		if errors.Is(err, spec.ErrNoNetwork) {
			existing = &spec.State{}
		} else if err != nil {
			return err
		} else if len(existing.Hosts) == 0 {
			return fmt.Errorf("%s holds a one-machine network: pass another --dir", network.GetDirectory())
		}
		addresses, err := network.ImportOperatorFile(path)
		if err != nil {
			return err
		}
		if len(hostAddresses) > 0 {
			addresses = hostAddresses
		}
		if len(addresses) == 0 {
			return plan.NewOptionError("%s lists no hosts: pass --hosts, or use the file as 'snownet up --hosts' rewrote it", path)
		}
		current, err := collectState(ctx, network, addresses, existing)
		if err != nil {
			return err
		}
		if err := network.CheckAccountSeed(); err != nil {
			return err
		}
		err = errors.Join(network.WriteOperatorFile(addresses), statefile.RunLocked(ctx, network.Environment.Files, network.GetPath(spec.StateLockName), func() error {
			if latest, err := network.ReadState(); err == nil {
				keepConcurrentChanges(current, existing, latest, func(entry spec.NodeEntry) bool { return !network.Environment.HasExited(entry.Owner) })
			}
			return statefile.WriteJSONReserved(network.Environment.Files, network.GetPath(spec.StateFileName), current)
		}))
		if err != nil {
			return err
		}
		if err := forgetRemovedSilentHosts(ctx, network, current.Hosts); err != nil {
			return err
		}
		return access.MergeHostPolicies(ctx, network)
	})
}

// forgetRemovedSilentHosts drops those of records that have given no ID, and whose address the registry has only as removed.
// An operator file may be older than that removal.
func forgetRemovedSilentHosts(ctx context.Context, network *apply.Executor, records []inventory.HostRecord) error {
	if !slices.ContainsFunc(records, func(record inventory.HostRecord) bool { return record.ID == "" }) {
		return nil
	} else if err := network.AdoptChanges(ctx); err != nil {
		return err
	}
	return updateHosts(ctx, network, func(current *spec.State) error {
		current.SetHosts(collections.Filter(current.Hosts, func(record inventory.HostRecord) bool {
			return record.ID != "" || !current.Registry.IsRemovedAddress(record.Address)
		}))
		return nil
	})
}

// keepConcurrentChanges adds to s, which was collected from existing, what other commands of the directory have
// stored in latest: the nodes that are new or that they own, their settings and their announcements.
func keepConcurrentChanges(s *spec.State, existing, latest *spec.State, isOwned func(spec.NodeEntry) bool) {
	s.Settings.MergeChanges(latest.Settings)
	s.Announcements = latest.Announcements
	if !bytes.Equal(latest.Registry.Encode(), existing.Registry.Encode()) {
		s.Registry = latest.Registry
	}
	for _, entry := range latest.Nodes {
		isListed := slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == entry.Host })
		if isListed && (isOwned(entry) || len(existing.FindEntries([]string{entry.Name})) == 0) {
			s.Nodes = append(collections.Filter(s.Nodes, func(other spec.NodeEntry) bool { return other.Name != entry.Name }), entry)
		}
	}
	spec.SortEntries(s.Nodes)
}

// restoreLostState rebuilds the state from the nodes' records if HasLostState, so that no process is orphaned.
func restoreLostState(ctx context.Context, network *apply.Executor) error {
	if !network.HasLostState() {
		return nil
	}
	return runCreationLocked(ctx, network, func() error {
		if !network.HasLostState() {
			return nil
		}
		network.ReportProgress("%s is missing, so it is rebuilt from the nodes' files", network.GetPath(spec.StateFileName))
		current, err := collectState(ctx, network, []string{inventory.LocalHost}, &spec.State{})
		if err != nil {
			return err
		}
		current.Hosts = nil
		return statefile.WriteJSONReserved(network.Environment.Files, network.GetPath(spec.StateFileName), current)
	})
}

// collectState downloads the genesis, and returns the state that the hosts describe. The nodes of a
// silent host are taken from existing.
func collectState(ctx context.Context, network *apply.Executor, addresses []string, existing *spec.State) (*spec.State, error) {
	group := network.NewHostGroup(existing, addresses).IgnoreHostIDs()
	descriptions, failures := observe.DescribeHosts(ctx, group)
	group.Addresses = collections.Filter(addresses, func(address string) bool { return descriptions[address].HasAccounts })
	if len(group.Addresses) == 0 {
		return nil, errors.Join(errors.New("no agent that answers holds a network"), plan.JoinHostFailures(failures))
	}
	group.GenesisHash = chooseGenesis(ctx, network, group, descriptions)
	for address, description := range descriptions {
		if !description.GenesisHash.IsZero() && description.GenesisHash != group.GenesisHash {
			failures[address] = host.NewOtherNetworkError(description.GenesisHash)
			delete(descriptions, address)
		}
	}
	network.ReportHostFailures(failures)
	group.Addresses = collections.Filter(group.Addresses, func(address string) bool { return failures[address] == nil })
	reports, statusFailures := observe.CallHosts(ctx, group, observe.QueryTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{})
	})
	if err := errors.Join(plan.JoinHostFailures(statusFailures), downloadGenesis(ctx, network, group)); err != nil {
		return nil, err
	}

	current := existing.Clone()
	current.GenesisHash, current.Hosts = group.GenesisHash, nil
	if existing.Version != spec.StateVersion && awaitsUpgrade(descriptions, reports) {
		current.Version = 1
	} else if err := current.Migrate(); err != nil {
		return nil, err
	}
	current.Registry = inventory.Registry{} // It may be that of the network before a restore.
	current.Releases = nil                  // Another operator may have given a name to another binary.
	current.Nodes = collections.Filter(existing.Nodes, func(entry spec.NodeEntry) bool { return failures[entry.Host] != nil })
	chosenReports := map[string]host.NodeStatus{}
	for _, address := range addresses {
		description := descriptions[address]
		if slices.ContainsFunc(current.Hosts, func(earlier inventory.HostRecord) bool {
			return observe.HostAnswer{Description: description, Nodes: reports[address]}.IsSameHost(observe.HostAnswer{Description: descriptions[earlier.Address], Nodes: reports[earlier.Address]})
		}) {
			network.ReportProgress("host %s is left out, because it is another address of a listed host", address)
			continue
		}
		otherSettings := spec.DecodeSettings(description)
		if otherSettings.NextNodeIndex > current.Settings.NextNodeIndex {
			current.Settings, otherSettings = otherSettings, current.Settings
		}
		current.Settings.MergeChanges(otherSettings)
		current.Settings.RestoredEpoch = max(current.Settings.RestoredEpoch, otherSettings.RestoredEpoch)
		record := inventory.HostRecord{ID: description.ID, Address: address, Site: description.Site, LoadOnly: description.LoadOnly}
		for _, report := range reports[address] {
			record.Site = cmp.Or(record.Site, report.Site)
		}
		current.Hosts = append(current.Hosts, record)
	}
	for _, record := range current.Hosts {
		for _, report := range reports[record.Address] {
			if current.IsStoppedSupersededCopy(record.Address, report) {
				continue
			}
			// A node that moved during creation also has a copy that never ran, and a replaced one a superseded copy.
			if chosen := chosenReports[report.Name]; !chosen.WasStarted || report.PID != 0 && chosen.StopCause == inventory.StoppedByOperator {
				current.Nodes = slices.DeleteFunc(current.Nodes, func(entry spec.NodeEntry) bool { return entry.Name == report.Name })
				current.Nodes = append(current.Nodes, buildAttachedEntry(existing, record, report))
				chosenReports[report.Name] = report
			}
		}
	}
	group.Addresses = collections.Filter(addresses, func(address string) bool { return failures[address] == nil })
	addUnrecordedNodes(current, listUnrecordedNodes(ctx, network, group), existing)
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	spec.SortEntries(current.Nodes)
	if slices.ContainsFunc(addresses, func(address string) bool {
		if description, hasAnswered := descriptions[address]; hasAnswered {
			return description.GenesisHash.IsZero() && !description.LoadOnly
		}
		return !errors.Is(failures[address], host.ErrOtherNetwork)
	}) {
		current.Settings.NextNodeIndex += skippedNameCount
	}
	return current, nil
}

// awaitsUpgrade reports whether the hosts hold nodes of an earlier release, and no migrated one.
func awaitsUpgrade(descriptions map[string]host.Description, reports map[string][]host.NodeStatus) (hasUnmigrated bool) {
	for address, hostReports := range reports {
		for _, report := range hostReports {
			if slices.Contains(descriptions[address].UnmigratedNodes, report.Name) {
				hasUnmigrated = true
			} else if report.Release != "" { // Otherwise its record is unreadable.
				return false
			}
		}
	}
	return hasUnmigrated
}

// chooseGenesis returns the hash of the network that the account seed belongs to, or else that of the first
// host of group. A host that missed the deletion of an earlier network still holds that one.
func chooseGenesis(ctx context.Context, network *apply.Executor, group observe.HostGroup, descriptions map[string]host.Description) chain.Hash {
	firstHash := descriptions[group.Addresses[0]].GenesisHash
	seed, err := network.GetAccountSeed()
	if err != nil || !slices.ContainsFunc(group.Addresses, func(address string) bool { return descriptions[address].GenesisHash != firstHash }) {
		return firstHash
	}
	isChecked := map[chain.Hash]bool{}
	for _, address := range group.Addresses {
		genesisHash := descriptions[address].GenesisHash
		if isChecked[genesisHash] {
			continue
		}
		firstAccount := make(chain.Accounts, chain.AccountSize)
		err := group.CallHost(ctx, address, observe.QueryTimeout, func(ctx context.Context, target host.Host) error {
			contents, err := target.ReadFile(ctx, host.File{Kind: host.AccountsFile})
			if err != nil {
				return err
			}
			_, err = io.ReadFull(contents, firstAccount)
			return errors.Join(err, contents.Close())
		})
		if isChecked[genesisHash] = err == nil; err == nil && spec.IsSeedOfAccounts(seed, firstAccount, 0) {
			return genesisHash
		}
	}
	return firstHash
}

// buildAttachedEntry is BuildEntry. If the node's record is unavailable, report has only its name, so the rest is from s or the host.
func buildAttachedEntry(s *spec.State, record inventory.HostRecord, report host.NodeStatus) spec.NodeEntry {
	entry := spec.BuildEntry(record.Address, report)
	if report.Site != "" {
		return entry
	} else if known := s.FindEntries([]string{report.Name}); len(known) > 0 && known[0].Host == record.Address {
		return *known[0]
	}
	entry.Site = cmp.Or(record.Site, spec.FormatSiteName(0))
	return entry
}

// downloadGenesis copies both genesis files from the first host of group that has them intact.
func downloadGenesis(ctx context.Context, network *apply.Executor, group observe.HostGroup) error {
	failures := map[string]error{}
	for _, address := range group.Addresses {
		err := downloadGenesisFromHost(ctx, network, group, address)
		if err == nil {
			network.ReportHostFailures(failures)
			return nil
		}
		failures[address] = fmt.Errorf("download the genesis: %w", err)
	}
	return plan.JoinHostFailures(failures)
}

func downloadGenesisFromHost(ctx context.Context, network *apply.Executor, group observe.HostGroup, address string) error {
	source, err := group.ConnectHost(address)
	if err != nil {
		return err
	}
	downloadFile := func(file host.File, name string) error {
		contents, err := source.ReadFile(ctx, file)
		if err != nil {
			return fmt.Errorf("download %s from %s: %w", name, address, err)
		}
		return errors.Join(host.WriteVerified(network.Environment.Files, network.GetPath(host.GenesisDirectoryName, name), file, contents), contents.Close())
	}
	if err := downloadFile(host.File{Kind: host.GenesisFile, Hash: group.GenesisHash}, chain.GenesisFileName); err != nil {
		return err
	}
	genesis, err := network.GetGenesis()
	if err != nil {
		return err
	}
	return downloadFile(host.File{Kind: host.AccountsFile, Hash: genesis.AccountsHash}, chain.AccountsFileName)
}

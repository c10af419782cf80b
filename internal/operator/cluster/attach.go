package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
)

// skippedNameCount names are left unused if a host is silent or empty during Attach: it may have, or have
// lost, the only record of newer nodes.
const skippedNameCount = 1000

// Attach rebuilds the directory from the agents of a running network. path is an operator file,
// and hostAddresses, if any, replace its host list. If the directory holds the secrets already,
// path may be a hosts file instead. Attaching again picks up what other operators have changed.
func (n *Network) Attach(ctx context.Context, path string, hostAddresses []string) error {
	return n.runCreationLocked(ctx, func() error {
		existing, err := n.readState()
		if errors.Is(err, ErrNoNetwork) {
			existing = &state{}
		} else if err != nil {
			return err
		} else if len(existing.Hosts) == 0 {
			return fmt.Errorf("%s holds a one-machine network: pass another --dir", n.directory)
		}
		addresses, err := n.importOperatorFile(path)
		if err != nil {
			return err
		}
		if len(hostAddresses) > 0 {
			addresses = hostAddresses
		}
		if len(addresses) == 0 {
			return newOptionError("%s lists no hosts: pass --hosts, or use the file as 'snownet up --hosts' rewrote it", path)
		}
		current, err := n.collectState(ctx, addresses, existing)
		if err != nil {
			return err
		}
		if err := n.checkAccountSeed(); err != nil {
			return err
		}
		return errors.Join(n.writeOperatorFile(addresses), statefile.RunLocked(ctx, n.Environment.Files, n.getPath(stateLockName), func() error {
			if latest, err := n.readState(); err == nil {
				current.keepConcurrentChanges(existing, latest, func(entry nodeEntry) bool { return !n.Environment.HasExited(entry.Owner) })
			}
			return statefile.WriteJSONReserved(n.Environment.Files, n.getPath(stateFileName), current)
		}))
	})
}

// keepConcurrentChanges adds to s, which was collected from existing, what other commands of the directory have
// stored in latest: the nodes that are new or that they own, their settings and their announcements.
func (s *state) keepConcurrentChanges(existing, latest *state, isOwned func(nodeEntry) bool) {
	s.Settings.mergeChanges(latest.Settings)
	s.Announcements = latest.Announcements
	for _, entry := range latest.Nodes {
		isListed := slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == entry.Host })
		if isListed && (isOwned(entry) || len(existing.findEntries([]string{entry.Name})) == 0) {
			s.Nodes = append(filterSlice(s.Nodes, func(other nodeEntry) bool { return other.Name != entry.Name }), entry)
		}
	}
	sortEntries(s.Nodes)
}

// hasLostState reports whether the directory is that of a one-machine network without its state file.
// An agent's directory has no account seed.
func (n *Network) hasLostState() bool {
	return !statefile.Exists(n.getPath(stateFileName)) && n.local.HasNodes() && statefile.Exists(n.getPath(accountSeedFileName))
}

// restoreLostState rebuilds the state from the nodes' records if hasLostState, so that no process is orphaned.
func (n *Network) restoreLostState(ctx context.Context) error {
	if !n.hasLostState() {
		return nil
	}
	return n.runCreationLocked(ctx, func() error {
		if !n.hasLostState() {
			return nil
		}
		n.ReportProgress("%s is missing, so it is rebuilt from the nodes' files", n.getPath(stateFileName))
		current, err := n.collectState(ctx, []string{inventory.LocalHost}, &state{})
		if err != nil {
			return err
		}
		current.Hosts = nil
		return statefile.WriteJSONReserved(n.Environment.Files, n.getPath(stateFileName), current)
	})
}

// collectState downloads the genesis, and returns the state that the hosts describe. The nodes of a
// silent host are taken from existing.
func (n *Network) collectState(ctx context.Context, addresses []string, existing *state) (*state, error) {
	group := n.newHostGroup(existing, addresses).ignoreHostIDs()
	descriptions, failures := describeHosts(ctx, group)
	group.addresses = filterSlice(addresses, func(address string) bool { return descriptions[address].HasAccounts })
	if len(group.addresses) == 0 {
		return nil, errors.Join(errors.New("no agent that answers holds a network"), joinHostFailures(failures))
	}
	group.genesisHash = n.chooseGenesis(ctx, group, descriptions)
	for address, description := range descriptions {
		if !description.GenesisHash.IsZero() && description.GenesisHash != group.genesisHash {
			failures[address] = host.NewOtherNetworkError(description.GenesisHash)
			delete(descriptions, address)
		}
	}
	n.reportHostFailures(failures)
	group.addresses = filterSlice(group.addresses, func(address string) bool { return failures[address] == nil })
	reports, statusFailures := callHosts(ctx, group, queryTimeout, func(ctx context.Context, _ string, target host.Host) ([]host.NodeStatus, error) {
		return target.GetStatus(ctx, host.StatusRequest{})
	})
	if err := errors.Join(joinHostFailures(statusFailures), n.downloadGenesis(ctx, group)); err != nil {
		return nil, err
	}

	current := existing.clone()
	current.Version, current.GenesisHash, current.Hosts = stateVersion, group.genesisHash, nil
	current.Releases = nil // Another operator may have given a name to another binary.
	current.Nodes = filterSlice(existing.Nodes, func(entry nodeEntry) bool { return failures[entry.Host] != nil })
	chosenReports := map[string]host.NodeStatus{}
	for _, address := range addresses {
		description := descriptions[address]
		if slices.ContainsFunc(current.Hosts, func(earlier inventory.HostRecord) bool {
			return hostAnswer{description, reports[address]}.isSameHost(hostAnswer{descriptions[earlier.Address], reports[earlier.Address]})
		}) {
			n.ReportProgress("host %s is left out, because it is another address of a listed host", address)
			continue
		}
		otherSettings := decodeSettings(description)
		if otherSettings.NextNodeIndex > current.Settings.NextNodeIndex {
			current.Settings, otherSettings = otherSettings, current.Settings
		}
		current.Settings.mergeChanges(otherSettings)
		record := inventory.HostRecord{ID: description.ID, Address: address, Site: description.Site, LoadOnly: description.LoadOnly}
		for _, report := range reports[address] {
			record.Site = cmp.Or(record.Site, report.Site)
		}
		current.Hosts = append(current.Hosts, record)
	}
	for _, record := range current.Hosts {
		for _, report := range reports[record.Address] {
			if current.isStoppedSupersededCopy(record.Address, report) {
				continue
			}
			// A node that moved during creation also has a copy that never ran, and a replaced one a superseded copy.
			if chosen := chosenReports[report.Name]; !chosen.WasStarted || report.PID != 0 && chosen.StopCause == inventory.StoppedByOperator {
				current.Nodes = slices.DeleteFunc(current.Nodes, func(entry nodeEntry) bool { return entry.Name == report.Name })
				current.Nodes = append(current.Nodes, existing.buildAttachedEntry(record, report))
				chosenReports[report.Name] = report
			}
		}
	}
	group.addresses = filterSlice(addresses, func(address string) bool { return failures[address] == nil })
	current.addUnrecordedNodes(n.listUnrecordedNodes(ctx, group), existing)
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	sortEntries(current.Nodes)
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

// chooseGenesis returns the hash of the network that the account seed belongs to, or else that of the first
// host of group. A host that missed the deletion of an earlier network still holds that one.
func (n *Network) chooseGenesis(ctx context.Context, group hostGroup, descriptions map[string]host.Description) chain.Hash {
	firstHash := descriptions[group.addresses[0]].GenesisHash
	seed, err := n.GetAccountSeed()
	if err != nil || !slices.ContainsFunc(group.addresses, func(address string) bool { return descriptions[address].GenesisHash != firstHash }) {
		return firstHash
	}
	isChecked := map[chain.Hash]bool{}
	for _, address := range group.addresses {
		genesisHash := descriptions[address].GenesisHash
		if isChecked[genesisHash] {
			continue
		}
		firstAccount := make(chain.Accounts, chain.AccountSize)
		err := group.callHost(ctx, address, queryTimeout, func(ctx context.Context, target host.Host) error {
			contents, err := target.ReadFile(ctx, host.File{Kind: host.AccountsFile})
			if err != nil {
				return err
			}
			_, err = io.ReadFull(contents, firstAccount)
			return errors.Join(err, contents.Close())
		})
		if isChecked[genesisHash] = err == nil; err == nil && isSeedOfAccounts(seed, firstAccount) {
			return genesisHash
		}
	}
	return firstHash
}

// buildAttachedEntry is buildEntry. If the node's record is unavailable, report has only its name, so the rest is from s or the host.
func (s *state) buildAttachedEntry(record inventory.HostRecord, report host.NodeStatus) nodeEntry {
	entry := buildEntry(record.Address, report)
	if report.Site != "" {
		return entry
	} else if known := s.findEntries([]string{report.Name}); len(known) > 0 && known[0].Host == record.Address {
		return *known[0]
	}
	entry.Site = cmp.Or(record.Site, formatSiteName(0))
	return entry
}

func buildEntry(address string, report host.NodeStatus) nodeEntry {
	node := Node{
		Name: report.Name, Site: report.Site, Host: address, APIURL: report.APIURL, PeerAddress: report.PeerAddress,
		DataDirectory: report.DataDirectory, Instance: report.Instance, Archive: report.Archive, State: inventory.Active,
	}
	if report.Drained {
		node.State = inventory.Drained
	} else if report.Draining {
		node.State = inventory.Draining
	}
	return nodeEntry{Node: node}
}

// downloadGenesis copies both genesis files from the first host of group that has them intact.
func (n *Network) downloadGenesis(ctx context.Context, group hostGroup) error {
	failures := map[string]error{}
	for _, address := range group.addresses {
		err := n.downloadGenesisFromHost(ctx, group, address)
		if err == nil {
			n.reportHostFailures(failures)
			return nil
		}
		failures[address] = fmt.Errorf("download the genesis: %w", err)
	}
	return joinHostFailures(failures)
}

func (n *Network) downloadGenesisFromHost(ctx context.Context, group hostGroup, address string) error {
	source, err := group.connectHost(address)
	if err != nil {
		return err
	}
	downloadFile := func(file host.File, name string) error {
		contents, err := source.ReadFile(ctx, file)
		if err != nil {
			return fmt.Errorf("download %s from %s: %w", name, address, err)
		}
		return errors.Join(host.WriteVerified(n.Environment.Files, n.getPath(host.GenesisDirectoryName, name), file, contents), contents.Close())
	}
	if err := downloadFile(host.File{Kind: host.GenesisFile, Hash: group.genesisHash}, chain.GenesisFileName); err != nil {
		return err
	}
	genesis, err := n.GetGenesis()
	if err != nil {
		return err
	}
	return downloadFile(host.File{Kind: host.AccountsFile, Hash: genesis.AccountsHash}, chain.AccountsFileName)
}

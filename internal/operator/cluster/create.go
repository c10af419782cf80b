package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/wal"
)

// creationLockName serializes the commands that create, attach to or delete a network.
const creationLockName = "creation.lock"

// Create makes the network's genesis and the files of its nodes, without starting them. On an
// existing network it checks that options agree with it, and finishes an interrupted creation.
func (n *Network) Create(ctx context.Context, options UpOptions) error {
	_, err := n.ensureNetwork(ctx, options, func() error { return nil })
	return err
}

// ensureNetwork is Create. It also returns the error of each host that could not create its lost nodes again.
// It calls registerCommand before each long step, and at least once while the network exists.
func (n *Network) ensureNetwork(ctx context.Context, options UpOptions, registerCommand func() error) (hostFailures map[string]error, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := n.restoreLostState(ctx); err != nil {
		return nil, err
	}
	if !statefile.Exists(n.getPath(stateFileName)) {
		if err := options.ValidateForCreation(); err != nil {
			return nil, err
		}
	} else if err := registerCommand(); err != nil {
		return nil, err
	}
	err = n.runCreationLocked(ctx, func() error {
		if err := registerCommand(); err != nil && !errors.Is(err, ErrNoNetwork) {
			return err
		}
		err := n.moveHosts(ctx, options.HostAddresses)
		if errors.Is(err, ErrNoNetwork) {
			return n.createNetwork(ctx, options, registerCommand)
		} else if err != nil {
			return err
		}
		current, err := n.readState()
		if err != nil {
			return err
		}
		if err := n.continueRestoration(options.Origin); err != nil {
			return err
		}
		if err := n.checkAgreement(ctx, current, options); err != nil {
			return err
		}
		if err := n.addHosts(ctx, options.HostAddresses); err != nil {
			return err
		}
		if err := n.adoptDisks(ctx, options.AdoptedNames); err != nil {
			return err
		}
		if hostFailures, err = n.replaceMissingNodes(ctx, options.ToRelease); err != nil {
			return err
		}
		return n.resumeCreation(ctx)
	})
	return hostFailures, err
}

func (n *Network) runCreationLocked(ctx context.Context, run func() error) error {
	if err := n.Environment.Files.MakeDirectory(n.directory); err != nil {
		return err
	}
	return statefile.RunLocked(ctx, n.Environment.Files, n.getPath(creationLockName), run)
}

// createNetwork commits the network by writing its state. Until then, a second attempt starts afresh.
func (n *Network) createNetwork(ctx context.Context, options UpOptions, registerCommand func() error) error {
	if n.local.HasNodes() {
		return fmt.Errorf("%s holds nodes but no %s, like an agent's directory: pass another --dir", n.directory, stateFileName)
	}
	if paths := n.listForeignFiles(options); len(paths) > 0 {
		return newOptionError("the network would replace %s, which snownet did not write: move that away, or pass another --dir", strings.Join(paths, " and "))
	}
	current := &state{Version: stateVersion, Settings: settings{
		HistoryStores:  options.HistoryStores,
		RetentionBytes: options.RetentionBytes, ReceiveIntervalMs: convertToMs(options.ReceiveInterval), FirstRelease: cmp.Or(options.Release, host.DefaultRelease),
	}}
	current.Settings.ClientAccounts = options.ClientAccounts
	if options.Origin != nil {
		options.Origin.adoptSettings(&current.Settings)
	}
	current.appendHosts(options.HostAddresses)
	for index := range options.GetSiteCount() {
		current.Settings.Sites = append(current.Settings.Sites, formatSiteName(index))
	}
	current.Settings.SiteRoundTripsMs = options.expandRoundTripsMs(len(current.Settings.Sites))
	if err := n.prepareDirectory(options); err != nil {
		return err
	}
	locations, failures := n.surveyHosts(ctx, current, current.Settings.FirstRelease)
	if len(locations) == 0 {
		return newPlacementError("", failures)
	}
	n.reportHostFailures(failures)
	if err := cmp.Or(checkHostIDsDiffer(current.Hosts), current.placeGenesisNodes(locations, options)); err != nil {
		return err
	} else if err := current.checkMemory(locations, options.GetAccountCount(), len(current.Nodes)); err != nil {
		return err
	}
	n.ReportProgress("creating %s in %s, and %d accounts", FormatNodeCount(len(current.Nodes)), english.Plural(len(current.Settings.Sites), "site", ""), options.GetAccountCount())
	if err := n.writeGenesis(current, options); err != nil {
		return err
	}
	names := mapSlice(current.Nodes, func(entry nodeEntry) string { return entry.Name })
	if err := n.writeOperatorFile(options.HostAddresses); err != nil {
		return err
	}
	if err := statefile.WriteJSONReserved(n.Environment.Files, n.getPath(stateFileName), current); err != nil {
		return err
	}
	return errors.Join(registerCommand(), n.RecordEvent(events.Event{Action: events.Create, Nodes: names}), n.provisionNodes(ctx, names, locations, provisioning{}))
}

// listForeignFiles returns the user's files that have the name of one of a new network's. An interrupted
// creation leaves such files too, but only after the account seed.
func (n *Network) listForeignFiles(options UpOptions) []string {
	paths := n.local.ListForeignFiles(len(options.HostAddresses) == 0)
	if statefile.Exists(n.getPath(accountSeedFileName)) {
		return paths
	}
	return appendAllUnique(paths, filterSlice([]string{
		n.getPath(OperatorFileName), n.getPath(host.GenesisDirectoryName, chain.GenesisFileName), n.getPath(host.GenesisDirectoryName, chain.AccountsFileName),
	}, statefile.Exists))
}

// prepareDirectory writes the secrets and the first release of a one-machine network. Agents must
// already have the credential, so a network on hosts needs Init first.
func (n *Network) prepareDirectory(options UpOptions) error {
	if len(options.HostAddresses) > 0 {
		if !statefile.Exists(n.getPath(CredentialFileName)) {
			return fmt.Errorf("%s is missing: run 'snownet init', and start the agents with that file", n.getPath(CredentialFileName))
		}
		return n.Init()
	}
	releases, err := n.local.ListReleases()
	if err != nil {
		return err
	}
	executable, err := n.Environment.GetExecutable()
	if err != nil {
		return err
	}
	// The binary is copied, because the original may be rebuilt or, under `go run`, deleted.
	// A file that was not added to this directory may be a deleted network's, and is refused unless it is this binary.
	isForeign := func(release host.Release) bool { return release.Name == options.Release && !n.local.WasAdded(release) }
	if options.Release == "" || !slices.ContainsFunc(releases, n.local.WasAdded) || slices.ContainsFunc(releases, isForeign) {
		if options.Release != "" {
			n.ReportProgress("no release was added to %s, so release %q is this binary", n.directory, options.Release)
		}
		if err := n.local.AddRelease(cmp.Or(options.Release, host.DefaultRelease), cmp.Or(options.Executable, executable)); err != nil {
			return err
		}
	}
	return n.Init()
}

func (s *state) placeGenesisNodes(locations []location, options UpOptions) error {
	s.Settings.Sites = nil
	for _, candidate := range locations {
		s.Settings.Sites = appendUnique(s.Settings.Sites, candidate.site)
	}
	if options.SiteCount != 0 && options.SiteCount != len(s.Settings.Sites) {
		return newOptionError("site count %d contradicts the usable hosts, which are in %s", options.SiteCount, inventory.FormatNames(s.Settings.Sites))
	}
	placer := newPlacer(locations, nil)
	for range cmp.Or(options.NodeCount, DefaultNodeCount) {
		chosen, _ := placer.placeNode("")
		s.appendNode(nodeEntry{
			Node:      Node{Site: chosen.site, Host: chosen.host},
			GenesisID: wal.NewValidatorID(), FirstRelease: s.Settings.FirstRelease,
		})
	}
	s.Settings.ArchiveCount = len(placer.countsBySite)
	if options.ArchiveCount != nil {
		s.Settings.ArchiveCount = *options.ArchiveCount
	}
	assignArchives(s.Nodes, s.Settings.ArchiveCount)
	return nil
}

func (n *Network) writeGenesis(current *state, options UpOptions) error {
	validators := mapSlice(current.Nodes, func(entry nodeEntry) chain.Validator {
		return chain.Validator{ID: entry.GenesisID, Name: entry.Name, Site: entry.Site}
	})
	if options.Origin != nil {
		return n.writeOriginGenesis(current, options.Origin, validators)
	}
	seed, err := n.GetAccountSeed()
	if err != nil {
		return err
	}
	accounts := seed.BuildAccounts(options.GetAccountCount(), options.getOpeningBalance)
	genesis, err := chain.NewGenesis(options.chooseGenesisParameters(), accounts, validators)
	if err != nil {
		return err
	}
	// A restore may have been interrupted before it created its network.
	return errors.Join(n.EndRestoration(), n.writeGenesisFiles(current, genesis, accounts))
}

func (n *Network) writeGenesisFiles(current *state, genesis *chain.Genesis, accounts chain.Accounts) error {
	current.GenesisHash = genesis.Hash
	return errors.Join(
		statefile.Write(n.Environment.Files, n.getPath(host.GenesisDirectoryName, chain.AccountsFileName), accounts),
		statefile.Write(n.Environment.Files, n.getPath(host.GenesisDirectoryName, chain.GenesisFileName), genesis.Bytes()))
}

// resumeCreation provisions the genesis validators that an interrupted Create left without files.
func (n *Network) resumeCreation(ctx context.Context) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	unfinished := filterSlice(current.Nodes, func(entry nodeEntry) bool { return entry.GenesisID != 0 })
	if len(unfinished) == 0 {
		return nil
	}
	locations, failures := n.surveyHosts(ctx, current, current.Settings.FirstRelease)
	n.reportHostFailures(failures)
	return n.provisionNodes(ctx, mapSlice(unfinished, func(entry nodeEntry) string { return entry.Name }), locations, provisioning{})
}

func (s *state) appendHosts(addresses []string) {
	for _, address := range addresses {
		if !slices.ContainsFunc(s.Hosts, func(record inventory.HostRecord) bool { return record.Address == address }) {
			s.Hosts = append(s.Hosts, inventory.HostRecord{Address: address})
		}
	}
}

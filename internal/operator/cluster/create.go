package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/wal"
)

// creationLockName serializes the commands that create, attach to or delete a network.
const creationLockName = "creation.lock"

// Create makes the network's genesis and the files of its nodes, without starting them. On an
// existing network it checks that options agree with it, and finishes an interrupted creation.
func Create(ctx context.Context, network *apply.Executor, options UpOptions) error {
	return CreateCancelably(ctx, network, options, func() error { return nil })
}

// CreateCancelably is Create. It calls registerCommand as ensureNetwork does, so that Down can cancel the caller.
func CreateCancelably(ctx context.Context, network *apply.Executor, options UpOptions, registerCommand func() error) error {
	_, err := ensureNetwork(ctx, network, options, registerCommand)
	return err
}

// ensureNetwork is Create. It also returns the error of each host that could not create its lost nodes again.
// It calls RegisterCommand before each long step, and at least once while the network exists.
func ensureNetwork(ctx context.Context, network *apply.Executor, options UpOptions, registerCommand func() error) (hostFailures map[string]error, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := restoreLostState(ctx, network); err != nil {
		return nil, err
	}
	if !statefile.Exists(network.GetPath(spec.StateFileName)) {
		if err := options.ValidateForCreation(); err != nil {
			return nil, err
		}
	} else if err := registerCommand(); err != nil {
		return nil, err
	}
	err = runCreationLocked(ctx, network, func() error {
		if err := registerCommand(); err != nil && !errors.Is(err, spec.ErrNoNetwork) {
			return err
		}
		if network.CheckExists() == nil && network.CheckUpgraded() == nil { // Otherwise it follows the creation or the migration.
			if err := access.Prepare(ctx, network, options.HostAddresses); err != nil {
				return err
			}
		}
		err := moveHosts(ctx, network, options.HostAddresses)
		if errors.Is(err, spec.ErrNoNetwork) {
			return createNetwork(ctx, network, options, registerCommand)
		} else if err != nil {
			return err
		}
		if len(options.HostAddresses) > 0 { // They are compared with the hosts that other operators have added and removed.
			if _, err := network.QueryNodes(ctx, nil, observe.ProcessLimits); err != nil {
				return err
			}
		}
		current, err := network.ReadState()
		if err != nil {
			return err
		}
		if err := network.ContinueRestoration(options.Origin); err != nil {
			return err
		}
		if err := checkAgreement(ctx, network, current, options); err != nil {
			return err
		}
		if err := addHosts(ctx, network, options.HostAddresses); err != nil {
			return err
		}
		if err := adoptDisks(ctx, network, options.AdoptedNames); err != nil {
			return err
		}
		if hostFailures, err = replaceMissingNodes(ctx, network, options.ToRelease); err != nil {
			return err
		}
		return resumeCreation(ctx, network)
	})
	if err == nil && len(options.HistoryStores.URLs) > 0 {
		err = network.MarkHistoryStores(ctx)
	}
	return hostFailures, err
}

func runCreationLocked(ctx context.Context, network *apply.Executor, run func() error) error {
	if err := network.Environment.Files.MakeDirectory(network.GetDirectory()); err != nil {
		return err
	}
	return statefile.RunLocked(ctx, network.Environment.Files, network.GetPath(creationLockName), run)
}

// createNetwork commits the network by writing its state. Until then, a second attempt starts afresh.
func createNetwork(ctx context.Context, network *apply.Executor, options UpOptions, registerCommand func() error) error {
	if network.Local.HasNodes() {
		return fmt.Errorf("%s holds nodes but no %s, like an agent's directory: pass another --dir", network.GetDirectory(), spec.StateFileName)
	}
	if paths := listForeignFiles(network, options); len(paths) > 0 {
		return plan.NewOptionError("the network would replace %s, which snownet did not write: move that away, or pass another --dir", strings.Join(paths, " and "))
	}
	current := &spec.State{Version: spec.StateVersion, Settings: spec.Settings{
		HistoryStores:  options.HistoryStores,
		RetentionBytes: options.RetentionBytes, ReceiveIntervalMs: convertToMs(options.ReceiveInterval), FirstRelease: cmp.Or(options.Release, host.DefaultRelease),
	}}
	if options.Parameters.Verify != "" {
		current.Settings.SetVerification(options.Parameters.Verify, 0)
	}
	if current.Settings.ClientAccounts = options.ClientAccounts; len(options.HistoryStores.URLs) > 0 {
		current.Settings.HistoryStoresSetAtUnixMs = apply.NewStoresSetAtUnixMs
	}
	if options.Origin != nil {
		options.Origin.AdoptSettings(current)
	}
	current.AppendHosts(options.HostAddresses)
	for index := range options.GetSiteCount() {
		current.Settings.Sites = append(current.Settings.Sites, spec.FormatSiteName(index))
	}
	current.Settings.SiteRoundTripsMs = options.expandRoundTripsMs(len(current.Settings.Sites))
	if err := prepareDirectory(network, options); err != nil {
		return err
	} else if err := access.Prepare(ctx, network, options.HostAddresses); err != nil {
		return err
	}
	locations, failures, err := surveyFirstHosts(ctx, network, current, options.Origin)
	if err != nil {
		return err
	}
	network.ReportHostFailures(failures)
	if err := cmp.Or(checkHostIDsDiffer(current.Hosts), placeGenesisNodes(current, locations, options)); err != nil {
		return err
	}
	isLimitFitted := options.Origin == nil && options.Parameters.OpenedAccounts == 0
	if isLimitFitted {
		options.Parameters.OpenedAccounts = fitOpeningLimit(current, locations, options.GetAccountCount())
	}
	openingLimit := options.chooseGenesisParameters().OpenedAccounts
	if err := checkMemory(current, locations, options.GetAccountCount(), openingLimit, len(current.Nodes)); err != nil {
		return err
	} else if isLimitFitted && openingLimit < chain.MaxOpenedAccounts {
		network.ReportProgress("limiting opened accounts to %d to fit the hosts' memory; --max-opened-accounts sets another limit", openingLimit)
	}
	if err := access.SwitchAPITLS(ctx, network, options.HostAddresses, options.UsesAPITLS); err != nil {
		return err
	}
	network.ReportProgress("creating %s in %s, and %d accounts", inventory.FormatNodeCount(len(current.Nodes)), english.Plural(len(current.Settings.Sites), "site", ""), options.GetAccountCount())
	if err := writeGenesis(network, current, options); err != nil {
		return err
	}
	names := collections.Map(current.Nodes, func(entry spec.NodeEntry) string { return entry.Name })
	if err := network.WriteOperatorFile(options.HostAddresses); err != nil {
		return err
	}
	if err := statefile.WriteJSONReserved(network.Environment.Files, network.GetPath(spec.StateFileName), current); err != nil {
		return err
	}
	return errors.Join(registerCommand(), network.RecordEvent(events.Event{Action: events.Create, Nodes: names}), provisionNodes(ctx, network, names, locations, provisioning{}))
}

// listForeignFiles returns the user's files that have the name of one of a new network's. An interrupted
// creation leaves such files too, but only after the account seed.
func listForeignFiles(network *apply.Executor, options UpOptions) []string {
	paths := network.Local.ListForeignFiles(len(options.HostAddresses) == 0)
	if statefile.Exists(network.GetPath(spec.AccountSeedFileName)) {
		return paths
	}
	return collections.AppendAllUnique(paths, collections.Filter([]string{
		network.GetPath(spec.OperatorFileName), network.GetPath(host.GenesisDirectoryName, chain.GenesisFileName), network.GetPath(host.GenesisDirectoryName, chain.AccountsFileName),
	}, statefile.Exists))
}

// prepareDirectory writes the secrets and the first release of a one-machine network. Agents must
// already have the credential, so a network on hosts needs Init first.
func prepareDirectory(network *apply.Executor, options UpOptions) error {
	if len(options.HostAddresses) > 0 {
		if !network.HasCredential() {
			return fmt.Errorf("%s is missing: run 'snownet init', and start the agents with that file", network.GetPath(spec.CredentialFileName))
		}
		return network.Init()
	}
	releases, err := network.Local.ListReleases()
	if err != nil {
		return err
	}
	executable, err := network.Environment.GetExecutable()
	if err != nil {
		return err
	}
	// The binary is copied, because the original may be rebuilt or, under `go run`, deleted.
	// A file that was not added to this directory may be a deleted network's, and is refused unless it is this binary.
	isForeign := func(release host.Release) bool {
		return release.Name == options.Release && !network.Local.WasAdded(release)
	}
	if options.Release == "" || !slices.ContainsFunc(releases, network.Local.WasAdded) || slices.ContainsFunc(releases, isForeign) {
		if options.Release != "" {
			network.ReportProgress("no release was added to %s, so release %q is this binary", network.GetDirectory(), options.Release)
		}
		if err := network.Local.AddRelease(cmp.Or(options.Release, host.DefaultRelease), cmp.Or(options.Executable, executable)); err != nil {
			return err
		}
	}
	return network.Init()
}

func placeGenesisNodes(s *spec.State, locations []location, options UpOptions) error {
	s.Settings.Sites = nil
	for _, candidate := range locations {
		s.Settings.Sites = collections.AppendUnique(s.Settings.Sites, candidate.site)
	}
	if options.SiteCount != 0 && options.SiteCount != len(s.Settings.Sites) {
		return plan.NewOptionError("site count %d contradicts the usable hosts, which are in %s", options.SiteCount, inventory.FormatNames(s.Settings.Sites))
	}
	placer := newPlacer(locations, nil)
	for range cmp.Or(options.NodeCount, DefaultNodeCount) {
		chosen, _ := placer.placeNode("")
		s.AppendNode(s.Settings.NextNodeIndex, spec.NodeEntry{
			Node:      inventory.Node{Site: chosen.site, Host: chosen.host},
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

func writeGenesis(network *apply.Executor, current *spec.State, options UpOptions) error {
	validators := collections.Map(current.Nodes, func(entry spec.NodeEntry) chain.Validator {
		return chain.Validator{ID: entry.GenesisID, Name: entry.Name, Site: entry.Site}
	})
	if options.Origin != nil {
		return network.WriteOriginGenesis(current, options.Origin, validators)
	}
	seed, err := network.GetAccountSeed()
	if err != nil {
		return err
	}
	accounts := seed.BuildAccounts(options.GetAccountCount(), options.getOpeningBalance)
	for index, key := range options.PublicKeys {
		*accounts.GetPublicKey(index) = key.Bytes()
	}
	external := accountset.Collect(slices.Values(slices.Sorted(maps.Keys(options.PublicKeys))))
	genesis, err := chain.NewGenesisWithExternalAccounts(options.chooseGenesisParameters(), accounts, validators, external.String())
	if err != nil {
		return err
	}
	// A restore may have been interrupted before it created its network.
	return errors.Join(network.EndRestoration(), network.WriteGenesisFiles(current, genesis, accounts))
}

// resumeCreation provisions the genesis validators that an interrupted Create left without files.
func resumeCreation(ctx context.Context, network *apply.Executor) error {
	current, err := network.ReadState()
	if err != nil {
		return err
	}
	unfinished := collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool { return entry.GenesisID != 0 })
	if len(unfinished) == 0 {
		return nil
	}
	locations, failures := surveyHosts(ctx, network, current, current.Settings.FirstRelease)
	network.ReportHostFailures(failures)
	return provisionNodes(ctx, network, collections.Map(unfinished, func(entry spec.NodeEntry) string { return entry.Name }), locations, provisioning{})
}

package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/replay"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/verify/audit"
)

// formatVersion is the only value of the optional key "version".
const formatVersion = 1

// fileDecoder holds the state of decoding one file.
type fileDecoder struct {
	Scenario
	overrides Overrides
	// directory is the base of the file's relative paths.
	directory string
	// deferredChecks depend on several sections, which may come in any order.
	deferredChecks []func() error
	// requirementChecks run after those, because they need referencedReleases.
	requirementChecks []func() error
	// referencedReleases holds the releases that the network or a step names.
	referencedReleases []string
}

// ReadFile reads and validates a scenario. The error for a mistake in it wraps a *LineError.
func ReadFile(path string, overrides Overrides) (*Scenario, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	scenario, err := decodeScenario(data, filepath.Dir(path), overrides)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	scenario.Name = cmp.Or(scenario.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return scenario, nil
}

func decodeScenario(data []byte, directory string, overrides Overrides) (*Scenario, error) {
	root, err := parseDocument(data)
	if err != nil {
		return nil, err
	}
	d := &fileDecoder{overrides: overrides, directory: directory}
	d.Releases, d.Load.DoubleSpend = map[string]string{host.DefaultRelease: selfPath}, replay.DefaultDoubleSpend
	d.Requirements, d.Fees = map[string][]exercise{}, audit.FeeTable{}
	networkNode := root
	err = decodeFields(fields{
		"version": decodeScalar(new(int), fmt.Sprint(formatVersion), func(text string) (int, bool) { return formatVersion, text == fmt.Sprint(formatVersion) }),
		"name":    decodeText(&d.Name), "description": decodeText(&d.Description), "seed": decodeInteger(&d.Seed, 1),
		"network": func(node ast.Node) error {
			networkNode = node
			return d.decodeNetwork(node)
		},
		"releases": decodeEntries(d.decodeRelease), "load": d.decodeLoad, "timeline": decodeSequence(d.decodeStep),
		"limits": decodeLimits(&d.Limits, wholeRun), "require": decodeRequirements(d),
		"rules": d.deferCheck("rules", decodeEntries(d.decodeFee), func() error {
			if d.hasExistingGenesis() {
				return nil
			}
			return d.Fees.CheckAccounts(d.Network.GetAccountCount())
		}),
		"conformance": decodeAndStore(decodeBool, func(isEnabled bool) { d.SkipsConformance = !isEnabled }),
	}, nil)(root)
	if err != nil {
		return nil, attachLine(root, "the scenario", err)
	}
	d.BackupLocation = cmp.Or(overrides.BackupLocation, d.BackupLocation)
	if err := cmp.Or(d.checkBackupKeys(), d.checkSavedNetwork()); err != nil {
		return nil, attachLine(networkNode, "network", err)
	}
	if err := d.applyOverrides(); err != nil {
		return nil, err
	}
	if err := cmp.Or(d.Network.Validate(), d.Network.ValidateForCreation()); err != nil {
		return nil, attachLine(networkNode, "network", err)
	}
	for _, check := range slices.Concat(d.deferredChecks, d.requirementChecks) {
		if err := check(); err != nil {
			return nil, err
		}
	}
	if len(d.Timeline) == 0 && d.Load.Duration == 0 && d.Load.TracePath == "" {
		return nil, attachLine(root, "the scenario", errors.New("its length is unknown; expected a timeline, or a load with a duration or a trace"))
	}
	if err := d.checkReleaseOverrides(); err != nil {
		return nil, err
	}
	return &d.Scenario, nil
}

// checkReleaseOverrides refuses a --release that no node would run. After a misspelled name, the
// rehearsal would pass without having started that binary.
func (d *fileDecoder) checkReleaseOverrides() error {
	usedNames := slices.Compact(slices.Sorted(slices.Values(append(d.referencedReleases, d.Network.Release))))
	for name := range d.overrides.Releases {
		if !slices.Contains(usedNames, name) {
			return fmt.Errorf("--release %s: the scenario never runs that release; expected one of: %s", name, strings.Join(usedNames, ", "))
		}
	}
	return nil
}

// deferCheck returns a decoder that runs decode now, and check once the whole file is decoded.
func (d *fileDecoder) deferCheck(key string, decode decoder, check func() error) decoder {
	return func(node ast.Node) error {
		d.deferredChecks = append(d.deferredChecks, func() error { return attachLine(node, key, check()) })
		return decode(node)
	}
}

func (d *fileDecoder) isOnHosts() bool { return len(d.overrides.HostAddresses) > 0 }

func (d *fileDecoder) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(d.directory, path)
}

// decodePath stores the path of an existing regular file.
func (d *fileDecoder) decodePath(target *string) decoder {
	return func(node ast.Node) error {
		if err := decodeText(target)(node); err != nil {
			return err
		}
		*target = d.resolvePath(*target)
		info, err := os.Stat(*target)
		if err == nil && !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", *target)
		}
		return err
	}
}

func (d *fileDecoder) decodeNetwork(node ast.Node) error {
	network, parameters := &d.Network, &d.Network.Parameters
	return decodeFields(fields{
		"nodes": decodeInteger(&network.NodeCount, 1), "accounts": decodeInteger(&network.AccountCount, 1),
		"sites": decodeInteger(&network.SiteCount, 1), "retention": decodeSize(&network.RetentionBytes),
		"release": d.decodeReleaseName("release", &network.Release), "generate": decodeInteger(&d.GeneratedTransferCount, 1),
		"from": decodeAndStore(decodeText, func(path string) { d.SavedDirectory = d.resolvePath(path) }),
		"backup": decodeAndStore(decodeText, func(location string) {
			if d.BackupLocation = location; !strings.Contains(location, "://") {
				d.BackupLocation = d.resolvePath(location)
			}
		}),
		"backup_height": decodeInteger(&d.BackupHeight, 1),
		"client_accounts": decodeScalar(&network.ClientAccounts, "a range of accounts such as 0-99", func(text string) (accountset.Set, bool) {
			accounts, err := accountset.Parse(text)
			return accounts, err == nil
		}),
		"site_rtt": decodeSequence(decodeAndStore(decodeDurationOrZero, func(roundTrip time.Duration) {
			network.SiteRoundTrips = append(network.SiteRoundTrips, roundTrip)
		})),
		"archive": func(node ast.Node) error {
			network.ArchiveCount = new(int)
			return decodeInteger(network.ArchiveCount, 0)(node)
		},
		"balance": func(node ast.Node) error {
			network.Balance = new(uint64)
			return decodeInteger(network.Balance, 0)(node)
		},
		"balances": func(node ast.Node) (err error) {
			var path string
			if err = d.decodePath(&path)(node); err == nil {
				var accounts trace.OpeningAccounts
				accounts, err = trace.ReadBalances(path)
				network.Balances, network.PublicKeys = accounts.Balances, accounts.PublicKeys
			}
			if mapping := new(customers.Mapping); err == nil {
				err = trace.ScanBalances(path, mapping, func(trace.Balance) {})
				d.CustomerAccounts = mapping.ListAccounts()
			}
			return err
		},
		"consensus": decodeScalar(&parameters.Consensus, string(chain.Locking), func(text string) (chain.Rule, bool) {
			return chain.Rule(text), chain.Rule(text) == chain.Locking
		}),
		"signature_budget": decodeInteger(&parameters.SignatureBudget, 1),
		"verify": decodeScalar(&parameters.Verify, "shared, all or budgeted", func(text string) (chain.Verification, bool) {
			return chain.Verification(text), text != "" && chain.Verification(text).Validate() == nil
		}),
		"evidence": decodeScalar(&parameters.Evidence, "sampled or counted", func(text string) (chain.Evidence, bool) {
			return chain.Evidence(text), text == "sampled" || text == "counted"
		}),
		"proposers": decodeInteger(&parameters.Proposers, 1), "sample_size": decodeInteger(&parameters.SampleSize, 1),
		"theta": decodePositiveNumber(&parameters.Theta), "epsilon": decodePositiveNumber(&parameters.Epsilon),
		"query_rate": decodeInteger(&parameters.QueryRate, 1), "depth": decodeInteger(&parameters.Depth, 1),
		"snapshot_interval": decodeInteger(&parameters.SnapshotInterval, 1), "max_block_transfers": decodeInteger(&parameters.BlockTransfers, 1),
		"eviction_timeout": decodeAndStore(decodeDuration, func(timeout time.Duration) { parameters.EvictionTimeoutMs = int(timeout.Milliseconds()) }),
	}, func() error { return network.Validate() })(node)
}

// checkSavedNetwork requires that the key "from" names a network, which fixes all else but the release.
func (d *fileDecoder) checkSavedNetwork() error {
	switch {
	case d.SavedDirectory == "":
		return nil
	case d.isOnHosts() || d.overrides.NodeCount != 0:
		return errors.New("from copies a one-machine network, so --hosts and --nodes do not apply; save it with 'snownet backup', and use the key backup")
	case d.GeneratedTransferCount != 0 || !reflect.DeepEqual(d.Network, cluster.UpOptions{Release: d.Network.Release}):
		return errors.New("the network in from has its own settings; expected no other key than release")
	}
	_, err := apply.OpenExecutor(d.SavedDirectory)
	return err
}

func (d *fileDecoder) decodeRelease(name string, node ast.Node) error {
	var path string
	if err := cmp.Or(host.ValidateLabel("release", name), decodeText(&path)(node)); err != nil {
		return err
	}
	if path != selfPath {
		path = d.resolvePath(path)
	}
	d.Releases[name] = path
	if _, isOverridden := d.overrides.Releases[name]; isOverridden || d.isOnHosts() {
		return nil
	}
	return checkBinary(path)
}

func (d *fileDecoder) decodeFee(version string, node ast.Node) error {
	var fee audit.Fee
	err := decodeEntries(func(key string, value ast.Node) error {
		var text string
		return cmp.Or(decodeText(&text)(value), fee.SetField(key, text))
	})(node)
	return cmp.Or(err, d.Fees.AddFee(version, fee))
}

func checkBinary(path string) error {
	if path == selfPath {
		return nil
	}
	path, err := filepath.Abs(path)
	if err == nil {
		_, err = exec.LookPath(path)
	}
	return err
}

// decodeReleaseName stores the name of a release that is declared. Hosts hold their own releases,
// which Run checks.
func (d *fileDecoder) decodeReleaseName(key string, target *string) decoder {
	return d.deferCheck(key, decodeText(target), func() error {
		d.referencedReleases = append(d.referencedReleases, *target)
		if _, isDeclared := d.Releases[*target]; isDeclared || d.isOnHosts() {
			return host.ValidateLabel("release", *target)
		}
		return fmt.Errorf("release %q is not declared; add it under releases, or pass --release NAME=BINARY", *target)
	})
}

func (d *fileDecoder) decodeLoad(node ast.Node) error {
	load, hasDoubleSpend, isOrdered := &d.Load, false, false
	err := decodeFields(fields{
		"rate": decodePositiveNumber(&load.Rate), "duration": d.decodeScaledDuration(&load.Duration),
		"trace": d.decodePath(&load.TracePath), "drain_timeout": decodeDuration(&load.DrainTimeout),
		"ordered": decodeBool(&isOrdered), "schedule": d.decodeSchedule(&load.Schedule),
		"senders": decodeScalar(&load.Senders, "zipf, uniform or moving", func(text string) (replay.Senders, bool) { return replay.Senders(text), text != "" }),
		"double_spend": decodeScalar(&load.DoubleSpend, "a number from 0 to 0.5", func(text string) (float64, bool) {
			hasDoubleSpend = true
			return parseFiniteNumber(text)
		}),
		"from_sites": d.deferCheck("from_sites", decodeBool(&load.FromSites), func() error {
			if load.FromSites && !d.isOnHosts() {
				return errors.New("sending from sites requires --hosts")
			}
			return nil
		}),
	}, func() error { return load.Validate() })(node)
	if load.TracePath != "" && !hasDoubleSpend {
		load.DoubleSpend = 0
	}
	load.Duration = cmp.Or(load.Duration, load.Schedule.GetDuration())
	load.Ordered = isOrdered // It is valid only together with the other keys.
	return cmp.Or(err, load.Validate())
}

func (d *fileDecoder) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(min(float64(duration)*cmp.Or(d.overrides.TimeScale, 1), float64(maxDuration)))
}

func (d *fileDecoder) decodeScaledDuration(target *time.Duration) decoder {
	return decodeAndStore(decodeDuration, func(duration time.Duration) { *target = max(d.scaleDuration(duration), time.Millisecond) })
}

// decodeSchedule applies the time scale, and makes an overriding rate the peak.
func (d *fileDecoder) decodeSchedule(target *replay.Schedule) decoder {
	return func(node ast.Node) error {
		var text string
		if err := decodeScalar(&text, "a schedule such as 100:5s,100-500:30s", func(text string) (string, bool) { return text, true })(node); err != nil {
			return err
		} else if err := target.UnmarshalText([]byte(text)); err != nil {
			return err
		}
		rateFactor := cmp.Or(d.overrides.Rate/target.GetPeakRate(), 1)
		*target = target.Scale(rateFactor, func(duration time.Duration) time.Duration { return max(d.scaleDuration(duration), time.Millisecond) })
		return nil
	}
}

func (d *fileDecoder) applyOverrides() error {
	if d.Seed = cmp.Or(d.overrides.Seed, d.Seed); len(d.Load.Schedule) == 0 {
		d.Load.Rate = cmp.Or(d.overrides.Rate, d.Load.Rate)
	}
	d.Network.NodeCount = cmp.Or(d.overrides.NodeCount, d.Network.NodeCount, cluster.DefaultNodeCount)
	d.Network.Release = cmp.Or(d.Network.Release, host.DefaultRelease)
	if d.isOnHosts() {
		d.Network.HostAddresses, d.Network.SiteRoundTrips = d.overrides.HostAddresses, nil
	}
	for name, path := range d.overrides.Releases {
		if err := cmp.Or(host.ValidateLabel("release", name), checkBinary(path)); err != nil {
			return fmt.Errorf("--release %s: %w", name, err)
		}
	}
	maps.Copy(d.Releases, d.overrides.Releases)
	return d.Load.Validate()
}

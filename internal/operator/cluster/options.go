package cluster

import (
	"cmp"
	"errors"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/storage/history"
)

// The defaults and limits of UpOptions.
const (
	DefaultNodeCount    = 6
	DefaultAccountCount = 100_000
	DefaultBalance      = 1_000_000_000
	DefaultMinReady     = 0.98

	maxAccountCount    = 200_000_000
	maxSiteCount       = 64
	maxRoundTrip       = 2 * time.Second
	maxReceiveInterval = 20 * time.Millisecond
)

// UpOptions describe a network. A zero field means the default for a new network, and "as it is"
// for an existing one. Any other value must agree with an existing network.
type UpOptions struct {
	NodeCount    int
	AccountCount int
	// Balance is every account's opening balance. Balances gives one for each account instead.
	Balance  *uint64
	Balances []uint64
	// PublicKeys replace the derived keys of some accounts of Balances, which then count as ClientAccounts.
	PublicKeys map[uint32]chain.PublicKey
	// ClientAccounts are signed for by the users' own clients. Generated load never touches them.
	ClientAccounts accountset.Set
	// SiteCount is 1 by default, or what SiteRoundTrips or the agents' site names imply.
	SiteCount int
	// SiteRoundTrips are emulated inside the nodes of a one-machine network: one value for all pairs
	// of sites, or one for each pair in the order 0-1, 1-2, ..., 0-2, 1-3, ...
	SiteRoundTrips []time.Duration
	// ArchiveCount is the number of archive nodes. The default is one in each site.
	ArchiveCount   *int
	Parameters     chain.Parameters
	RetentionBytes int64
	// HistoryStores are those to which the archive nodes tier their history.
	HistoryStores history.StoreConfig
	// ReceiveInterval is how often nodes read datagrams: a longer one saves CPU and delays every hop.
	// The default is nodeconfig.DefaultReceiveIntervalMs. See journal/cpu.md.
	ReceiveInterval time.Duration
	// Release is the release of the genesis validators. The default is host.DefaultRelease.
	Release string
	// ToRelease is the release on which every node of an existing network starts. Those that run another are stopped first.
	ToRelease string
	// AdoptedNames lists nodes whose data directories, if they are unavailable, become new instances with new keys.
	AdoptedNames []string
	// Executable is the snownet binary that becomes the first release of a one-machine network. The
	// default is the running program.
	Executable string
	// HostAddresses lists the agents. Those that an existing network lacks are added to it.
	HostAddresses []string
	// UsesAPITLS makes the client API require TLS and a token. It belongs to the credentials, and a stopped network may change it.
	// It is off so that existing clients keep working. Turn it on if strangers can reach the API's ports. See journal/access.md.
	UsesAPITLS *bool
	// Origin, if set, replaces the fields that describe a genesis: the network continues a backup.
	Origin *spec.Origin
	// MinReady is the share of the nodes that must serve for Up to succeed. By default it is
	// DefaultMinReady, and the others may be slow or unreachable, but must not have failed.
	MinReady float64
}

// Validate checks each field by itself.
func (o UpOptions) Validate() error {
	var violations []error
	require := func(holds bool, format string, arguments ...any) {
		if !holds {
			violations = append(violations, plan.NewOptionError(format, arguments...))
		}
	}
	require(o.NodeCount >= 0 && o.NodeCount <= chain.MaxRosterSize, "node count %d must be 1 to %d", o.NodeCount, chain.MaxRosterSize)
	require(o.AccountCount >= 0 && o.GetAccountCount() <= maxAccountCount, "account count %d must be 1 to %d", o.GetAccountCount(), maxAccountCount)
	require(o.Balance == nil || o.Balances == nil, "balance and balances exclude each other")
	require(o.AccountCount == 0 || o.AccountCount >= len(o.Balances), "account count %d is below the %d opening balances", o.AccountCount, len(o.Balances))
	require(o.SiteCount >= 0 && o.SiteCount <= maxSiteCount, "site count %d must be 1 to %d", o.SiteCount, maxSiteCount)
	require(o.ArchiveCount == nil || *o.ArchiveCount >= 0, "the archive count must not be negative")
	require(o.RetentionBytes == 0 || o.RetentionBytes >= nodeconfig.MinRetentionBytes, "retention of %d bytes must be at least %d", o.RetentionBytes, nodeconfig.MinRetentionBytes)
	require(!o.HistoryStores.IsDurable || len(o.HistoryStores.URLs) > 0, "--durable-store needs --history-store")
	require(len(o.HistoryStores.URLs) == 0 || o.ArchiveCount == nil || *o.ArchiveCount > 0, "--history-store needs an archive node")
	require(o.ReceiveInterval >= 0 && o.ReceiveInterval <= maxReceiveInterval, "receive interval %s must be 0 to %s", o.ReceiveInterval, maxReceiveInterval)
	require(o.MinReady >= 0 && o.MinReady <= 1, "min-ready %g must be above 0 and at most 1", o.MinReady)
	require(len(o.SiteRoundTrips) == 0 || !slices.ContainsFunc(o.HostAddresses, mayBeRemote),
		"site round trips are emulated on one machine only, not with hosts, unless all have loopback addresses")
	for _, roundTrip := range o.SiteRoundTrips {
		require(roundTrip >= 0 && roundTrip <= maxRoundTrip, "site round trip %s must be 0 to %s", roundTrip, maxRoundTrip)
	}
	require(o.Release == "" || o.ToRelease == "", "release and to-release exclude each other")
	if o.Release != "" {
		err := host.ValidateLabel("release", o.Release)
		require(err == nil, "%w", err)
	}
	return errors.Join(violations...)
}

// ValidateForCreation checks what matters only for a new network, before any file is written.
func (o UpOptions) ValidateForCreation() error {
	nodeCount, siteCount := cmp.Or(o.NodeCount, DefaultNodeCount), o.GetSiteCount()
	// Unlike an existing genesis, a new one may not have parameters that Upgrade replaces.
	if err := o.mergeParameters(chain.DefaultParameters()).Validate(); err != nil {
		return plan.OptionError{Cause: err}
	}
	if err := o.checkSignatureBudget(""); err != nil {
		return err
	}
	if err := snow.CheckSafety(o.chooseGenesisParameters(), nodeCount); err != nil {
		return plan.OptionError{Cause: err}
	}
	if o.ArchiveCount != nil && *o.ArchiveCount > nodeCount {
		return plan.NewOptionError("archive count %d exceeds the node count %d", *o.ArchiveCount, nodeCount)
	}
	if valueCount, pairCount := len(o.SiteRoundTrips), len(spec.ListSitePairs(siteCount)); valueCount > 0 && (pairCount == 0 || valueCount != 1 && valueCount != pairCount) {
		return plan.NewOptionError("%d site round trips do not fit %d sites: give one for each of their %d pairs, or one for all", valueCount, siteCount, pairCount)
	}
	if o.ClientAccounts.GetEnd() > o.GetAccountCount() {
		return plan.NewOptionError("client accounts %s do not all exist; indexes run from 0 to %d", o.ClientAccounts, o.GetAccountCount()-1)
	}
	var supply, carry uint64
	for index := range uint32(o.GetAccountCount()) {
		if supply, carry = bits.Add64(supply, o.getOpeningBalance(index), 0); carry != 0 {
			return plan.NewOptionError("the opening balances of accounts 0 to %d add up to more than 2^64-1", index)
		}
	}
	return nil
}

// checkSignatureBudget refuses a budget that would have no effect in a network whose mode has been networkMode.
func (o UpOptions) checkSignatureBudget(networkMode chain.Verification) error {
	if o.Parameters.SignatureBudget != 0 && cmp.Or(o.Parameters.Verify, networkMode) != chain.VerifyBudgeted {
		return plan.NewOptionError("--signature-budget %d has no effect without --verify budgeted", o.Parameters.SignatureBudget)
	}
	return nil
}

// GetAccountCount returns the number of accounts of a new network.
func (o UpOptions) GetAccountCount() int {
	if o.Origin != nil {
		return o.Origin.Genesis.AccountCount
	}
	return cmp.Or(o.AccountCount, len(o.Balances), DefaultAccountCount)
}

// getOpeningBalance gives 0 to the accounts beyond Balances.
func (o UpOptions) getOpeningBalance(index uint32) uint64 {
	switch {
	case int(index) < len(o.Balances):
		return o.Balances[index]
	case o.Balances != nil:
		return 0
	case o.Balance != nil:
		return *o.Balance
	}
	return DefaultBalance
}

// GetSiteCount returns the number of sites of a one-machine network.
func (o UpOptions) GetSiteCount() int {
	if o.SiteCount > 0 {
		return o.SiteCount
	}
	siteCount := 1
	for siteCount*(siteCount-1)/2 < len(o.SiteRoundTrips) {
		siteCount++
	}
	return siteCount
}

// mergeParameters returns base, with the nonzero fields of o.Parameters.
func (o UpOptions) mergeParameters(base chain.Parameters) chain.Parameters {
	given := o.Parameters
	return chain.Parameters{
		Consensus: cmp.Or(given.Consensus, base.Consensus), Evidence: cmp.Or(given.Evidence, base.Evidence), SampleSize: cmp.Or(given.SampleSize, base.SampleSize),
		Theta: cmp.Or(given.Theta, base.Theta), Epsilon: cmp.Or(given.Epsilon, base.Epsilon),
		QueryRate: cmp.Or(given.QueryRate, base.QueryRate), Proposers: cmp.Or(given.Proposers, base.Proposers),
		Depth: cmp.Or(given.Depth, base.Depth), SnapshotInterval: cmp.Or(given.SnapshotInterval, base.SnapshotInterval),
		SnapshotStep: base.SnapshotStep, SnapshotBytes: base.SnapshotBytes, ExtraSnapshotDelay: base.ExtraSnapshotDelay,
		Verify: cmp.Or(given.Verify, base.Verify), SignatureBudget: cmp.Or(given.SignatureBudget, base.SignatureBudget),
		EvictionTimeoutMs: cmp.Or(given.EvictionTimeoutMs, base.EvictionTimeoutMs), BlockTransfers: cmp.Or(given.BlockTransfers, base.BlockTransfers),
		OpenedAccounts: cmp.Or(given.OpenedAccounts, base.OpenedAccounts),
	}
}

// chooseGenesisParameters returns the parameters of a new network.
func (o UpOptions) chooseGenesisParameters() chain.Parameters {
	if o.Origin != nil {
		return o.Origin.Genesis.Parameters
	}
	return o.mergeParameters(chain.DefaultParameters()).Upgrade().ScheduleSnapshots(o.GetAccountCount(), o.Parameters.SnapshotInterval != 0)
}

// mayBeRemote reports whether hostAddress is anything but a loopback ip:port.
func mayBeRemote(hostAddress string) bool {
	address, err := netip.ParseAddrPort(hostAddress)
	return err != nil || !address.Addr().IsLoopback()
}

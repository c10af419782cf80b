package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

// CheckAgreement returns an OptionError if options contradict the existing network.
func checkAgreement(ctx context.Context, network *apply.Executor, current *spec.State, options UpOptions) error {
	genesis, err := network.GetGenesis()
	if err != nil {
		return err
	}
	var contradictions []string
	require := func(agrees bool, name string, given, actual any) {
		if !agrees {
			contradictions = append(contradictions, fmt.Sprintf("%s %+v, but it has %+v", name, given, actual))
		}
	}
	existing := current.Settings
	activeCount := len(collections.Filter(current.Nodes, func(entry spec.NodeEntry) bool { return entry.State == inventory.Active || entry.GenesisID != 0 }))
	require(slices.Contains([]int{0, len(genesis.Validators), activeCount}, options.NodeCount), "nodes", options.NodeCount, activeCount)
	require(options.AccountCount == 0 && len(options.Balances) <= genesis.AccountCount || options.GetAccountCount() == genesis.AccountCount,
		"accounts", options.GetAccountCount(), genesis.AccountCount)
	require(options.ClientAccounts == nil || slices.Equal(options.ClientAccounts, existing.ClientAccounts),
		"client accounts", options.ClientAccounts, cmp.Or(existing.ClientAccounts.String(), "none"))
	require(options.SiteCount == 0 || options.SiteCount == len(existing.Sites), "sites", options.SiteCount, len(existing.Sites))
	roundTripsMs := options.expandRoundTripsMs(len(existing.Sites))
	require(len(roundTripsMs) == 0 || slices.Equal(roundTripsMs, existing.SiteRoundTripsMs), "site round trips (ms)", roundTripsMs, existing.SiteRoundTripsMs)
	if options.ArchiveCount != nil {
		require(*options.ArchiveCount == existing.ArchiveCount, "archive nodes", *options.ArchiveCount, existing.ArchiveCount)
	}
	// The flags that created a network of release 1 agree with it, although Parameters.Upgrade replaces their values.
	var stored chain.Genesis
	if err := json.Unmarshal(genesis.Bytes(), &stored); err != nil {
		return err
	}
	if err := options.checkSignatureBudget(existing.GetVerification()); err != nil {
		return err
	}
	options.Parameters.Verify = "" // See switchVerification.
	existingParameters, storedParameters := reflect.ValueOf(genesis.Parameters), reflect.ValueOf(stored.Parameters)
	for field, given := range reflect.ValueOf(options.mergeParameters(genesis.Parameters)).Fields() {
		actual := existingParameters.FieldByIndex(field.Index)
		require(given.Equal(actual) || given.Equal(storedParameters.FieldByIndex(field.Index)), strings.TrimSuffix(field.Tag.Get("json"), ",omitempty"), given, actual)
	}
	require(options.RetentionBytes == 0 || options.RetentionBytes == existing.RetentionBytes, "retention bytes", options.RetentionBytes, existing.RetentionBytes)
	options.HistoryStores.IDs = existing.HistoryStores.IDs // No flag names them.
	require(len(options.HistoryStores.URLs) == 0 || reflect.DeepEqual(options.HistoryStores, existing.HistoryStores), "history stores", options.HistoryStores, existing.HistoryStores)
	intervalMs := convertToMs(options.ReceiveInterval)
	require(intervalMs == 0 || intervalMs == existing.ReceiveIntervalMs, "receive interval (ms)", intervalMs, existing.ReceiveIntervalMs)
	var omitted []string
	for _, record := range current.Hosts {
		if !record.IsFromRegistry && !slices.Contains(options.HostAddresses, record.Address) {
			omitted = append(omitted, record.Address)
		}
	}
	if len(options.HostAddresses) > 0 && len(omitted) > 0 {
		return plan.NewOptionError("the hosts file lacks host %s of the network: list it again, or run 'snownet host remove' on it", inventory.FormatNames(omitted))
	}
	require(len(options.HostAddresses) == 0 || len(current.Hosts) > 0, "hosts", "on other machines", "only this one")
	if options.Release != "" && options.Release != existing.FirstRelease {
		statuses, err := network.CollectStatuses(ctx, nil, observe.ProcessLimits)
		if err != nil {
			return err
		}
		release := plan.FindMostCommonRelease(statuses, existing.FirstRelease)
		require(options.Release == release, "release", options.Release, release)
	}
	if options.Balance != nil || options.Balances != nil {
		balances, err := network.GetOpeningBalances()
		if err != nil {
			return err
		}
		for index, actual := range balances {
			if given := options.getOpeningBalance(uint32(index)); given != actual {
				require(false, fmt.Sprintf("account %d's opening balance", index), given, actual)
				break
			}
		}
	}
	if options.Balances != nil {
		publicKeys, err := network.ReadExternalKeys(genesis)
		if err != nil {
			return err
		}
		require(maps.Equal(options.PublicKeys, publicKeys), "public keys for accounts:", len(options.PublicKeys), fmt.Sprint("others for ", len(publicKeys)))
	}
	if len(contradictions) > 0 {
		return plan.NewOptionError("the options contradict the network in %s: %s. Leave them out, pass another --dir, or run 'snownet down --delete'",
			network.GetDirectory(), strings.Join(contradictions, "; "))
	}
	return nil
}

package generate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/store"
)

// CreateNetwork creates a network whose nodes, once started, continue a generated chain. The host of
// the first archive node builds it from transfers that this machine signs.
// CreateNetwork also accepts a network that has never started,
// and finishes an interrupted call.
func CreateNetwork(ctx context.Context, network *apply.Executor, upOptions cluster.UpOptions, options Options) (*preload.Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := cluster.Create(ctx, network, upOptions); err != nil {
		return nil, err
	}
	seed, seedErr := network.GetAccountSeed()
	genesis, genesisErr := network.GetGenesis()
	clientAccounts, err := network.GetClientAccounts()
	if err := errors.Join(seedErr, genesisErr, err); err != nil {
		return nil, err
	}
	if options.excludedAccounts = clientAccounts.Union(options.CustomerAccounts); options.excludedAccounts.Count() >= genesis.AccountCount {
		return nil, fmt.Errorf("all %d accounts are client accounts or named customers', which generated transfers never use; create the network with more --accounts", genesis.AccountCount)
	}
	return preload.FillNetwork(ctx, network, func(ctx context.Context, sourceHost host.Host, sourceName string) (staged preload.Staged, err error) {
		network.ReportProgress("generating the chain on the host of %s", sourceName)
		err = network.Local.UseAccounts(ctx, genesis, func(accounts chain.Accounts) (err error) {
			transfers, closeStream := openTransferStream(ctx, genesis, keys.NewSigner(seed, genesis.Hash).WithPublicKeys(accounts), options)
			defer closeStream()
			staged, err = stageTask.Call(ctx, sourceHost, stageRequest{sourceName, options}, transfers)
			return err
		})
		return staged, err
	}, nil)
}

// bytesPerTransfer is a transfer, its outcome and its share of the indexes, rounded up.
const bytesPerTransfer = 106

type stageRequest struct {
	SourceName string  `json:"source_name"`
	Options    Options `json:"options"`
}

var stageTask = host.InputTask[stageRequest, preload.Staged]{Name: "generate-stage", Run: stageChain}

// ListTasks returns the tasks that an agent must run for CreateNetwork, besides those of package preload.
func ListTasks() []host.AnyTask { return []host.AnyTask{stageTask} }

func stageChain(ctx context.Context, local *host.Local, request stageRequest, transfers io.Reader) (preload.Staged, error) {
	config, err := local.ReadNodeConfig(request.SourceName)
	if err != nil {
		return preload.Staged{}, err
	}
	neededBytes := request.Options.TransferCount * bytesPerTransfer
	if (history.StoreConfig{URLs: config.HistoryStores, IsDurable: config.DurableStore}).DropsSegments() {
		neededBytes = min(neededBytes, request.Options.TransferCount*history.TieredBytesPerTransfer+cmp.Or(config.RetentionBytes, store.DefaultRetentionBytes)+maxExcessBytes)
	}
	return preload.Stage(ctx, local, request.SourceName, neededBytes, func(staged *store.Store, genesis *chain.Genesis) error {
		return local.UseAccounts(ctx, genesis, func(accounts chain.Accounts) error {
			return WriteChain(ctx, staged, genesis, accounts, transfers, request.Options)
		})
	})
}

package ledgerclient

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// Only the directory that imported customers has their names. So the agents that keep the leases also store the
// set of their accounts, and so does each directory. The set only grows, and every exchange spreads it to all of them.

// CustomerAccountsFileName is in the genesis directory.
const CustomerAccountsFileName = "customer-accounts.json"

// customerAccounts is the contents of CustomerAccountsFileName, and the request and response of CustomerAccountsTask.
type customerAccounts struct {
	GenesisHash chain.Hash     `json:"genesis_hash"`
	Accounts    accountset.Set `json:"accounts"`
}

// CustomerAccountsTask adds to the customers' accounts that an agent stores, and returns all of them.
var CustomerAccountsTask = host.Task[customerAccounts, customerAccounts]{
	Name: "customer-accounts-v1",
	Run: func(ctx context.Context, local *host.Local, added customerAccounts) (customerAccounts, error) {
		if err := local.CheckNetwork(added.GenesisHash); err != nil {
			return added, err
		}
		return addCustomerAccounts(ctx, local.Environment.Files, local.GetGenesisDirectory(), added)
	},
}

// addCustomerAccounts returns the union of added and the set in directory, which it stores if that has grown.
func addCustomerAccounts(ctx context.Context, files vfs.FileSystem, directory string, added customerAccounts) (customerAccounts, error) {
	path := filepath.Join(directory, CustomerAccountsFileName)
	mergeStored := func() (hasGrown bool, err error) {
		stored, err := statefile.ReadJSON[customerAccounts](path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && stored.GenesisHash != added.GenesisHash {
			return len(added.Accounts) > 0, nil
		}
		added.Accounts = added.Accounts.Union(stored.Accounts)
		return err == nil && added.Accounts.Count() > stored.Accounts.Count(), err
	}
	hasGrown, err := mergeStored()
	if hasGrown {
		if err := files.MakeDirectory(directory); err != nil {
			return added, err
		}
		err = statefile.RunDirectoryLocked(ctx, files, directory, func() error {
			if hasGrown, err := mergeStored(); !hasGrown {
				return err
			}
			return statefile.WriteJSON(files, path, added)
		})
	}
	return added, err
}

// ExchangeCustomerAccounts adds named, the accounts in this directory's customers.json, to the set that the directory and
// the agents store, and returns that set. It leaves out an agent that is down.
func (c *Client) ExchangeCustomerAccounts(ctx context.Context, named accountset.Set) (accountset.Set, error) {
	directory := filepath.Join(c.network.GetDirectory(), host.GenesisDirectoryName)
	known, knownErr := addCustomerAccounts(ctx, c.network.GetEnvironment().Files, directory, customerAccounts{c.Genesis.Hash, named})
	records, hostsErr := c.network.ListHosts()
	if err := errors.Join(knownErr, hostsErr); err != nil {
		return nil, err
	}
	responses, callErr := callHosts(ctx, c, selectLeaseHosts(records), CustomerAccountsTask, known)
	for _, response := range responses {
		known.Accounts = known.Accounts.Union(response.Accounts)
	}
	known, err := addCustomerAccounts(ctx, c.network.GetEnvironment().Files, directory, known)
	return known.Accounts, errors.Join(callErr, err)
}

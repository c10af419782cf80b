package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/memory"
)

// loadGenesis reads and checks the files in directory. The accounts are an immutable copy that the validators of
// a machine share, so a later change of the file cannot alter the keys that were verified.
func loadGenesis(ctx context.Context, directory string, expectedHash chain.Hash) (*chain.Genesis, *memory.Copy, error) {
	path := filepath.Join(directory, chain.GenesisFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if hash := chain.ComputeHash(data); hash != expectedHash {
		return nil, nil, fmt.Errorf("%s has hash %s, but genesis_hash is %s; use an empty genesis_directory to download that genesis", path, hash, expectedHash)
	}
	genesis, err := chain.DecodeGenesis(data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	path = filepath.Join(directory, chain.AccountsFileName)
	accounts, err := memory.MapCopy(ctx, path)
	if err == nil {
		if err = genesis.VerifyAccounts(accounts.Data); err != nil {
			err = errors.Join(err, accounts.Unmap())
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("load %s: %w; delete it to download it again", path, err)
	}
	return genesis, accounts, nil
}

package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rowena.example/snownet/internal/chain"
)

// loadGenesis reads and checks the files in directory. The accounts are a private copy, so a later
// change of the file cannot alter the keys that were verified. The copy lasts as long as the process.
func loadGenesis(directory string, expectedHash chain.Hash) (*chain.Genesis, chain.Accounts, error) {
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
	accounts, err := mapFile(path)
	if err == nil {
		if err = genesis.VerifyAccounts(accounts); err != nil {
			err = errors.Join(err, unix.Munmap(accounts))
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("load %s: %w; delete it to download it again", path, err)
	}
	return genesis, accounts, nil
}

// mapFile copies the file into an anonymous mapping, which does not count toward the garbage collector's target.
func mapFile(path string) (data []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if data, err = unix.Mmap(-1, 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", info.Size(), err)
	}
	if _, err = io.ReadFull(file, data); err != nil {
		return nil, errors.Join(err, unix.Munmap(data))
	}
	return data, unix.Mprotect(data, unix.PROT_READ)
}

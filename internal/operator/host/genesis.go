package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"rowena.example/snownet/internal/chain"
)

// ErrOtherNetwork is the cause of the error of NewOtherNetworkError.
var ErrOtherNetwork = errors.New("the host holds another network")

// ReadGenesis returns the genesis of the network that the host holds.
func (l *Local) ReadGenesis() (*chain.Genesis, error) {
	data, err := os.ReadFile(l.getPath(GenesisDirectoryName, chain.GenesisFileName))
	if err != nil {
		return nil, err
	}
	return chain.DecodeGenesis(data)
}

// ReadAccounts reads the genesis accounts and checks them against genesis.
func (l *Local) ReadAccounts(genesis *chain.Genesis) (chain.Accounts, error) {
	accounts, err := os.ReadFile(l.getPath(GenesisDirectoryName, chain.AccountsFileName))
	if err != nil {
		return nil, err
	}
	return accounts, genesis.VerifyAccounts(accounts)
}

// GetGenesisHash returns the hash of the network that the host holds, or zero.
func (l *Local) GetGenesisHash() (chain.Hash, error) {
	data, err := os.ReadFile(l.getPath(GenesisDirectoryName, chain.GenesisFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return chain.Hash{}, nil
	}
	return chain.ComputeHash(data), err
}

// CheckNetwork returns an error if the host holds a network other than the one with genesisHash.
func (l *Local) CheckNetwork(genesisHash chain.Hash) error {
	installed, err := l.GetGenesisHash()
	if err == nil && !installed.IsZero() && installed != genesisHash {
		return NewOtherNetworkError(installed)
	}
	return err
}

// NewOtherNetworkError returns the error for a host that is bound to the network with genesisHash.
func NewOtherNetworkError(genesisHash chain.Hash) error {
	return fmt.Errorf("%w (genesis %.16s): attach to that one and run 'snownet down --delete'", ErrOtherNetwork, genesisHash)
}

// GetGenesisDirectory returns the directory of the genesis files. Uninstall deletes all that is in it.
func (l *Local) GetGenesisDirectory() string { return l.getPath(GenesisDirectoryName) }

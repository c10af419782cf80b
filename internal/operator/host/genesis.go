package host

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/platform/statefile"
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

// UseAccounts calls use with the genesis accounts, which it checks against genesis. They share their memory with
// the host's validators, and must not be read after use returns.
func (l *Local) UseAccounts(ctx context.Context, genesis *chain.Genesis, use func(chain.Accounts) error) error {
	accounts, err := memory.MapCopy(ctx, l.getPath(GenesisDirectoryName, chain.AccountsFileName))
	if err != nil {
		return err
	}
	if err = genesis.VerifyAccounts(accounts.Data); err == nil {
		err = use(accounts.Data)
	}
	return errors.Join(err, accounts.Unmap())
}

// ScanAccounts calls visit with consecutive parts of the genesis accounts, in constant memory. They are right only if it returns nil.
func (l *Local) ScanAccounts(genesis *chain.Genesis, visit func(part chain.Accounts)) error {
	file, err := os.Open(l.getPath(GenesisDirectoryName, chain.AccountsFileName))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // Nothing was written to it.
	hasher, buffer := sha256.New(), make(chain.Accounts, 4096*chain.AccountSize)
	for {
		size, err := io.ReadFull(io.TeeReader(file, hasher), buffer)
		if size >= chain.AccountSize {
			visit(buffer[:size])
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return genesis.VerifyAccountsHash(chain.Hash(hasher.Sum(nil)))
		} else if err != nil {
			return err
		}
	}
}

// GetGenesisHash returns the hash of the network that the host holds, or zero.
func (l *Local) GetGenesisHash() (chain.Hash, error) {
	data, err := os.ReadFile(l.getPath(GenesisDirectoryName, chain.GenesisFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return chain.Hash{}, nil
	}
	return chain.ComputeHash(data), err
}

// OpenLineage opens the lineage file that the named node reads, and ignores a damaged one, as the node does.
func (l *Local) OpenLineage(name string) (*lineage.File, error) {
	if err := validateNodeName(name); err != nil {
		return nil, err
	}
	genesisHash, err := l.readGenesisHash(name)
	if err != nil {
		return nil, err
	}
	epochs, _ := lineage.Open(l.Environment.Files, l.getMarkDirectory(name), name, genesisHash)
	return epochs, nil
}

// readGenesisHash returns the hash in the named node's configuration, which outlasts the host's genesis files, or else the host's.
func (l *Local) readGenesisHash(name string) (chain.Hash, error) {
	config, configErr := statefile.ReadJSON[nodeconfig.Config](l.getPath(nodesDirectoryName, name, configFileName))
	if configErr == nil {
		return config.GenesisHash, nil
	}
	genesis, err := l.ReadGenesis()
	if err != nil {
		return chain.Hash{}, errors.Join(configErr, err)
	}
	return genesis.Hash, nil
}

func (l *Local) getMarkDirectory(name string) string {
	return nodeconfig.FormatMarkDirectory(l.GetGenesisDirectory(), name)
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
	return fmt.Errorf("%w (genesis %.16s): attach to that one and run 'snownet down --delete', or stop the host's agent and validators and delete its genesis and nodes directories", ErrOtherNetwork, genesisHash)
}

// RemoveGenesis deletes the files that snownet has written to the genesis directory.
func (l *Local) RemoveGenesis() error {
	return statefile.RemoveMatchingOrUnlink(l.Environment.Files, l.GetGenesisDirectory(), genesisEntryPattern)
}

// ListForeignFiles returns the files that a new network would replace, and that no network has written.
// includesHost adds the files of a root directory that holds nodes.
func (l *Local) ListForeignFiles(includesHost bool) []string {
	var paths []string
	if _, err := l.ReadGenesis(); err != nil {
		if paths = append(paths, l.getPath(GenesisDirectoryName, chain.GenesisFileName)); includesHost {
			paths = append(paths, l.getPath(settingsFileName))
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return !statefile.Exists(path) })
}

// GetGenesisDirectory returns the directory of the genesis files. A file that is added there must match genesisEntryPattern.
func (l *Local) GetGenesisDirectory() string { return l.getPath(GenesisDirectoryName) }

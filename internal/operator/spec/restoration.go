package spec

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func (d *Directory) WriteGenesisFiles(current *State, genesis *chain.Genesis, accounts chain.Accounts) error {
	current.GenesisHash = genesis.Hash
	return errors.Join(
		statefile.Write(d.Environment.Files, d.GetPath(host.GenesisDirectoryName, chain.AccountsFileName), accounts),
		statefile.Write(d.Environment.Files, d.GetPath(host.GenesisDirectoryName, chain.GenesisFileName), genesis.Bytes()))
}

// Origin is what a network that continues a backup takes from it.
type Origin struct {
	// Backup identifies the backup.
	Backup         string
	Genesis        *chain.Genesis
	Accounts       chain.Accounts
	AccountSeed    keys.Seed
	ClientAccounts accountset.Set
	// UsedNames are names of earlier nodes. The new ones get higher indexes.
	UsedNames []string
	// Epoch is the number of the epoch that the network begins.
	Epoch uint32
}

// Validate checks that the accounts and their seed belong to the genesis.
func (o *Origin) Validate() error {
	derived, err := ListDerivedAccounts(o.Genesis)
	if err != nil {
		return err
	} else if chain.ComputeHash(o.Accounts) != o.Genesis.AccountsHash || len(derived) > 0 && !IsSeedOfAccounts(o.AccountSeed, o.Accounts, derived[0].First) {
		return fmt.Errorf("the accounts or their seed do not belong to genesis %s", o.Genesis.Hash)
	}
	return nil
}

// Restoration is the record of a restore, from the creation of the network until its nodes have served.
// It fixes the first block of the new epoch, so that a repeated command builds the same one.
type Restoration struct {
	Backup      string            `json:"backup"`
	Epoch       uint32            `json:"epoch"`
	TimeUnixMs  int64             `json:"time_unix_ms"`
	Validators  []chain.Validator `json:"validators"`
	IsInstalled bool              `json:"is_installed,omitempty"`
}

var errDirectoryHoldsNetwork = errors.New("--dir already holds a network: pass another one, or run 'snownet down --delete' first")

var errChainNotInstalled = errors.New("the nodes lack their chain, because 'snownet restore' has not finished: run it again, or run 'snownet down --delete'")

// AdoptSettings gives a new network's state what origin fixes. After a rollback, other directories still list the earlier nodes.
func (o *Origin) AdoptSettings(target *State) {
	target.Settings.ClientAccounts, target.Settings.RestoredEpoch = o.ClientAccounts, o.Epoch
	target.DeleteNodes(o.UsedNames)
	for _, name := range o.UsedNames {
		if index, isLauncherName := inventory.ParseLauncherName(name); isLauncherName {
			target.Settings.NextNodeIndex = max(target.Settings.NextNodeIndex, index+1)
		}
	}
}

// ErrRestoredSince means that a directory describes the network from before a rollback.
var ErrRestoredSince = errors.New("the network was deleted and restored since this directory attached: run 'snownet attach' in a new directory")

// CheckNotRestoredSince fails if the host of description holds a later restore of the network. A restore keeps the genesis hash.
func (s *State) CheckNotRestoredSince(description host.Description) error {
	if description.GenesisHash == s.GenesisHash && DecodeSettings(description).RestoredEpoch > s.Settings.RestoredEpoch {
		return ErrRestoredSince
	}
	return nil
}

// getRestorationPath is in the genesis directory, so that the file is deleted with the network.
func (d *Directory) getRestorationPath() string {
	return d.GetPath(host.GenesisDirectoryName, "restoration.json")
}

// FindRestoration returns the record of an unfinished restore, or nil if the directory holds no network.
// It fails for any other network.
func (d *Directory) FindRestoration() (*Restoration, error) {
	if err := d.CheckExists(); errors.Is(err, ErrNoNetwork) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	restoration, err := statefile.ReadJSON[Restoration](d.getRestorationPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errDirectoryHoldsNetwork
	}
	return &restoration, err
}

// ContinueRestoration says why a command with origin, which may be nil, cannot continue an existing network.
// A command without one takes over once the chain is installed.
func (d *Directory) ContinueRestoration(origin *Origin) error {
	switch restoration, err := d.FindRestoration(); {
	case origin == nil && errors.Is(err, errDirectoryHoldsNetwork):
		return nil
	case err != nil:
		return err
	case origin == nil && restoration.IsInstalled:
		return d.EndRestoration()
	case origin == nil:
		return errChainNotInstalled
	case origin.Backup != restoration.Backup:
		return fmt.Errorf("--dir holds an unfinished restore of another backup, %s: repeat that command, or run 'snownet down --delete'", restoration.Backup)
	}
	return nil
}

// CheckChainIsInstalled fails until a restore has installed its chain, which it cannot do once a node has run or has another key.
func (d *Directory) CheckChainIsInstalled() error {
	restoration, err := statefile.ReadJSON[Restoration](d.getRestorationPath())
	if errors.Is(err, fs.ErrNotExist) || err == nil && restoration.IsInstalled {
		return nil
	}
	return cmp.Or(err, errChainNotInstalled)
}

// RecordChainInstalled lets the nodes of restoration start.
func (d *Directory) RecordChainInstalled(restoration Restoration) error {
	restoration.IsInstalled = true
	return statefile.WriteJSON(d.Environment.Files, d.getRestorationPath(), restoration)
}

// EndRestoration makes a later restore refuse the directory, instead of starting its nodes.
func (d *Directory) EndRestoration() error {
	if err := vfs.RemoveDurably(d.Environment.Files, d.getRestorationPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteOriginGenesis is writeGenesis for a restored network. The keys of its nodes are in no roster until the new epoch.
func (d *Directory) WriteOriginGenesis(current *State, origin *Origin, validators []chain.Validator) error {
	return errors.Join(
		origin.AccountSeed.Replace(d.GetPath(AccountSeedFileName)), // No network has used the seed from Init.
		d.WriteGenesisFiles(current, origin.Genesis, origin.Accounts),
		statefile.WriteJSON(d.Environment.Files, d.getRestorationPath(), Restoration{Backup: origin.Backup, Epoch: origin.Epoch, TimeUnixMs: time.Now().UnixMilli(), Validators: validators}))
}

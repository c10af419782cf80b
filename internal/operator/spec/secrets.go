package spec

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/statefile"
)

const operatorFileVersion = 1

// operatorFile is the contents of OperatorFileName.
type operatorFile struct {
	Version int `json:"version"`
	// Credential and AccountSeed are the contents of their files.
	Credential  string   `json:"credential"`
	AccountSeed string   `json:"account_seed"`
	Hosts       []string `json:"hosts"`
}

// Init writes the credential, the account seed and the operator file. It keeps those that exist.
func (d *Directory) Init() error {
	if err := d.Environment.Files.MakeDirectory(d.directory); err != nil {
		return err
	}
	if path := d.GetPath(CredentialFileName); !statefile.Exists(path) {
		if err := p2p.NewCredential().Write(path); err != nil {
			return err
		}
	}
	if path := d.GetPath(AccountSeedFileName); !statefile.Exists(path) {
		if err := keys.NewSeed().Write(path); err != nil {
			return err
		}
	}
	if statefile.Exists(d.GetPath(OperatorFileName)) {
		return nil
	}
	return d.WriteOperatorFile(nil)
}

// CheckAccountSeed fails if the seed does not belong to the genesis. Hosts keep
// their credential from one network to the next, so an old operator file still reaches them.
func (d *Directory) CheckAccountSeed() error {
	seed, seedErr := d.GetAccountSeed()
	genesis, genesisErr := d.GetGenesis()
	if err := errors.Join(seedErr, genesisErr); err != nil {
		return err
	}
	var firstAccount chain.Accounts
	err := d.Local.ScanAccounts(genesis, func(part chain.Accounts) {
		if firstAccount == nil {
			firstAccount = slices.Clone(part[:chain.AccountSize])
		}
	})
	if err != nil || IsSeedOfAccounts(seed, firstAccount) {
		return err
	}
	return fmt.Errorf("the account seed in %s belongs to an earlier network of these hosts: attach another --dir with the current %s", d.directory, OperatorFileName)
}

func IsSeedOfAccounts(seed keys.Seed, accounts chain.Accounts) bool {
	return *seed.BuildAccounts(1, func(uint32) uint64 { return 0 }).GetPublicKey(0) == *accounts.GetPublicKey(0)
}

func (d *Directory) WriteOperatorFile(hostAddresses []string) error {
	credential, credentialErr := os.ReadFile(d.GetPath(CredentialFileName))
	seed, seedErr := os.ReadFile(d.GetPath(AccountSeedFileName))
	if err := errors.Join(credentialErr, seedErr); err != nil {
		return err
	}
	return statefile.WriteJSON(d.Environment.Files, d.GetPath(OperatorFileName), operatorFile{operatorFileVersion, string(credential), string(seed), hostAddresses})
}

// ImportOperatorFile stores the secrets of the file at path, and returns its hosts. It never
// replaces different secrets.
func (d *Directory) ImportOperatorFile(path string) ([]string, error) {
	file, err := statefile.ReadJSON[operatorFile](path)
	switch {
	case err != nil && statefile.Exists(d.GetPath(CredentialFileName)):
		return ReadHostsFile(path)
	case err != nil:
		return nil, plan.NewOptionError("expected the %s of a network's directory: %w", OperatorFileName, err)
	case file.Version != operatorFileVersion || file.Credential == "" || file.AccountSeed == "":
		return nil, plan.NewOptionError("%s is not an operator file of format version %d", path, operatorFileVersion)
	}
	if _, err := statefile.ReadSecret(path); err != nil {
		return nil, plan.OptionError{Cause: err}
	}
	for index, address := range file.Hosts {
		if file.Hosts[index], err = agent.ParseAddress(address); err != nil {
			return nil, plan.NewOptionError("%s: %w", path, err)
		}
	}
	secrets := map[string]string{d.GetPath(CredentialFileName): file.Credential, d.GetPath(AccountSeedFileName): file.AccountSeed}
	for secretPath, contents := range secrets {
		if existing, err := os.ReadFile(secretPath); err == nil && string(existing) != contents {
			return nil, fmt.Errorf("%s belongs to another network: pass another --dir", secretPath)
		}
	}
	for secretPath, contents := range secrets {
		if err := statefile.Write(d.Environment.Files, secretPath, []byte(contents)); err != nil {
			return nil, err
		}
	}
	return file.Hosts, nil
}

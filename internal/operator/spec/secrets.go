package spec

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

// In version 1 the credential is that of releases 1 to 3.
const operatorFileVersion = 2

// operatorFile is the contents of OperatorFileName.
type operatorFile struct {
	Version int `json:"version"`
	// Credential and AccountSeed are the contents of their files. A viewer gets no AccountSeed.
	Credential  string   `json:"credential"`
	AccountSeed string   `json:"account_seed,omitempty"`
	Hosts       []string `json:"hosts"`
}

// ReadOperatorCredential returns the credential with which the directory calls agents.
func (d *Directory) ReadOperatorCredential() (*credential.Credential, error) {
	own, err := d.Credential.Read()
	if err == nil && !own.GetHolder().HasRole(credential.Operator, credential.Viewer) {
		return nil, fmt.Errorf("%s is missing, and %s is for hosts only: copy it from the directory of 'snownet init' too", d.GetPath(OperatorCredentialFileName), CredentialFileName)
	}
	return own, err
}

// StoreCredential makes own the directory's credential. The operator file and the hosts' credential follow it,
// so that after an interruption neither has a policy whose keys the directory lacks.
func (d *Directory) StoreCredential(own *credential.Credential) error {
	if own.IsLegacy() {
		return own.Write(d.Environment.Files, d.GetPath(CredentialFileName))
	}
	if stored, err := credential.Read(d.GetPath(OperatorCredentialFileName)); err != nil || !bytes.Equal(stored.Encode(), own.Encode()) {
		if err := own.Write(d.Environment.Files, d.GetPath(OperatorCredentialFileName)); err != nil {
			return err
		}
	}
	if file, err := statefile.ReadJSON[operatorFile](d.GetPath(OperatorFileName)); err == nil && file.Credential != "" && file.Credential != string(own.Encode()) {
		file.Version, file.Credential = operatorFileVersion, string(own.Encode())
		if err := statefile.WriteJSON(d.Environment.Files, d.GetPath(OperatorFileName), file); err != nil {
			return err
		}
	}
	if stored, err := credential.Read(d.GetPath(CredentialFileName)); !own.IsOwner() || err == nil && stored.HasSamePolicy(own) {
		return nil
	}
	return own.IssueHost(credential.SharedHostName).Write(d.Environment.Files, d.GetPath(CredentialFileName))
}

// HasCredential reports whether Init or an attach has written a credential.
func (d *Directory) HasCredential() bool {
	return statefile.Exists(d.GetPath(OperatorCredentialFileName)) || statefile.Exists(d.GetPath(CredentialFileName))
}

// Init writes the credentials, the account seed and the operator file. It keeps those that exist.
func (d *Directory) Init() error {
	if err := d.Environment.Files.MakeDirectory(d.directory); err != nil {
		return err
	}
	if !statefile.Exists(d.GetPath(CredentialFileName)) {
		own, err := d.Credential.Read()
		if !d.HasCredential() {
			own, err = credential.NewOwner(), nil
		}
		if err != nil {
			return err
		} else if err := d.StoreCredential(own); err != nil {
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
	if d.IsViewer() {
		return nil
	}
	seed, seedErr := d.GetAccountSeed()
	genesis, genesisErr := d.GetGenesis()
	if err := errors.Join(seedErr, genesisErr); err != nil {
		return err
	}
	derived, err := ListDerivedAccounts(genesis)
	if err != nil || len(derived) == 0 {
		return err
	}
	index := derived[0].First
	publicKeys, err := d.ReadGenesisKeys(genesis, derived.Slice(0, 1))
	if err != nil || seed.DerivePublicKey(index) == publicKeys[index].Bytes() {
		return err
	}
	return fmt.Errorf("the account seed in %s belongs to an earlier network of these hosts: attach another --dir with the current %s", d.directory, OperatorFileName)
}

// IsSeedOfAccounts reports whether seed derives the key of the account at index.
func IsSeedOfAccounts(seed keys.Seed, accounts chain.Accounts, index uint32) bool {
	return seed.DerivePublicKey(index) == *accounts.GetPublicKey(index)
}

// WriteOperatorFile writes OperatorFileName.
func (d *Directory) WriteOperatorFile(hostAddresses []string) error {
	own, err := d.Credential.Read()
	if err != nil {
		return err
	}
	return d.ExportOperatorFile(d.GetPath(OperatorFileName), own, hostAddresses)
}

// ExportOperatorFile writes the file with which the holder of exported attaches. A viewer's has no account seed.
func (d *Directory) ExportOperatorFile(path string, exported *credential.Credential, hostAddresses []string) error {
	file := operatorFile{Version: operatorFileVersion, Credential: string(exported.Encode()), Hosts: hostAddresses}
	if exported.IsLegacy() {
		file.Version = 1 // Its release can still run the network.
	}
	if exported.GetHolder().Role != credential.Viewer {
		seed, err := os.ReadFile(d.GetPath(AccountSeedFileName))
		if err != nil {
			return err
		}
		file.AccountSeed = string(seed)
	}
	return statefile.WriteJSON(d.Environment.Files, path, file)
}

// ImportOperatorFile stores the secrets of the file at path, and returns its hosts. It never
// replaces another network's secrets, and never loses the key of an authority in use.
func (d *Directory) ImportOperatorFile(path string) ([]string, error) {
	file, err := statefile.ReadJSON[operatorFile](path)
	switch {
	case err != nil && d.HasCredential():
		return ReadHostsFile(path)
	case err != nil:
		return nil, plan.NewOptionError("expected the %s of a network's directory: %w", OperatorFileName, err)
	case file.Version < 1 || file.Version > operatorFileVersion || file.Credential == "":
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
	imported, err := credential.Parse([]byte(file.Credential))
	if err != nil {
		return nil, plan.NewOptionError("%s: %w", path, err)
	}
	if d.HasCredential() {
		existing, err := d.Credential.Read()
		if err != nil {
			return nil, err
		} else if !existing.IsSameLineage(imported) {
			return nil, fmt.Errorf("the credential in %s belongs to another network: pass another --dir", d.directory)
		}
		imported = chooseCredential(existing, imported)
	}
	if seedPath := d.GetPath(AccountSeedFileName); file.AccountSeed != "" {
		if existing, err := os.ReadFile(seedPath); err == nil && string(existing) != file.AccountSeed {
			return nil, fmt.Errorf("%s belongs to another network: pass another --dir", seedPath)
		} else if err := statefile.Write(d.Environment.Files, seedPath, []byte(file.AccountSeed)); err != nil {
			return nil, err
		}
	}
	return file.Hosts, d.StoreCredential(imported)
}

// chooseCredential returns the one of two credentials of a lineage that a directory keeps.
func chooseCredential(existing, imported *credential.Credential) *credential.Credential {
	isReplaced := imported.IsNewer(existing) && (imported.IsOwner() || !imported.HasSameAuthority(existing))
	if existing.IsOwner() && !isReplaced || existing.IsNewer(imported) && !existing.HasSameAuthority(imported) {
		return existing
	}
	return imported
}

// IsViewer reports whether the directory's credential may change nothing.
func (d *Directory) IsViewer() bool {
	own, err := d.Credential.Read()
	return err == nil && own.GetHolder().Role == credential.Viewer
}

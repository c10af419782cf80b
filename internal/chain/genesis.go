package chain

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
)

const (
	genesisVersion = 1

	// GenesisFileName and AccountsFileName are the two files of a genesis directory.
	GenesisFileName  = "genesis.json"
	AccountsFileName = "accounts.bin"

	// AccountSize is the size of one entry of Accounts: publicKey(32) openingBalance(8).
	AccountSize = 40
	// MaxRosterSize bounds the number of validators.
	MaxRosterSize = 20_000
)

// Accounts is the table of accounts opened at genesis. Its format belongs to the genesis version.
type Accounts []byte

// Count returns the number of accounts.
func (a Accounts) Count() int { return len(a) / AccountSize }

// GetPublicKey returns the Ed25519 key of the account at index.
func (a Accounts) GetPublicKey(index uint32) *[32]byte {
	return (*[32]byte)(a[int(index)*AccountSize:])
}

// GetOpeningBalance returns the genesis balance of the account at index.
func (a Accounts) GetOpeningBalance(index uint32) uint64 {
	return binary.BigEndian.Uint64(a[int(index)*AccountSize+32:])
}

// SetAccount fills the entry at index.
func (a Accounts) SetAccount(index uint32, publicKey [32]byte, openingBalance uint64) {
	*a.GetPublicKey(index) = publicKey
	binary.BigEndian.PutUint64(a[int(index)*AccountSize+32:], openingBalance)
}

// Genesis describes a network. Its hash, over the bytes of its JSON encoding, identifies the network.
type Genesis struct {
	Version      int        `json:"version"`
	Parameters   Parameters `json:"parameters"`
	AccountCount int        `json:"account_count"`
	AccountsHash Hash       `json:"accounts_hash"`
	// ExternalAccounts lists, as ranges, the accounts whose private keys the operator has never had. No rule reads it.
	ExternalAccounts string      `json:"external_accounts,omitempty"`
	Supply           uint64      `json:"supply,string"`
	Validators       []Validator `json:"validators"`

	Hash Hash `json:"-"`
	// IsFromRelease1 means that the stored Parameters have no Evidence.
	IsFromRelease1 bool `json:"-"`
	encoded        []byte
}

// NewGenesis builds and validates a genesis. The validators' random IDs make its hash unique.
func NewGenesis(parameters Parameters, accounts Accounts, validators []Validator) (*Genesis, error) {
	return NewGenesisWithExternalAccounts(parameters, accounts, validators, "")
}

// NewGenesisWithExternalAccounts is NewGenesis with Genesis.ExternalAccounts.
func NewGenesisWithExternalAccounts(parameters Parameters, accounts Accounts, validators []Validator, externalAccounts string) (*Genesis, error) {
	if parameters.Verify == VerifyShared {
		parameters.Verify = ""
	}
	genesis := Genesis{
		Version: genesisVersion, ExternalAccounts: externalAccounts, Parameters: parameters, Validators: validators,
		AccountCount: accounts.Count(), AccountsHash: ComputeHash(accounts),
	}
	for index := range uint32(accounts.Count()) {
		var carry uint64
		if genesis.Supply, carry = bits.Add64(genesis.Supply, accounts.GetOpeningBalance(index), 0); carry != 0 {
			return nil, fmt.Errorf("the opening balances of accounts 0 to %d add up to more than 2^64-1", index)
		}
	}
	encoded, err := json.MarshalIndent(genesis, "", " ")
	if err != nil {
		return nil, fmt.Errorf("encode genesis: %w", err)
	}
	return DecodeGenesis(encoded)
}

// DecodeGenesis decodes and validates the contents of GenesisFileName. The Genesis keeps data.
func DecodeGenesis(data []byte) (*Genesis, error) {
	genesis := &Genesis{Hash: ComputeHash(data), encoded: data}
	if err := json.Unmarshal(data, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	genesis.Parameters, genesis.IsFromRelease1 = genesis.Parameters.Upgrade(), genesis.Parameters.Evidence == ""
	if err := genesis.validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return genesis, nil
}

func (g *Genesis) validate() error {
	switch {
	case g.Version != genesisVersion:
		return fmt.Errorf("format version %d is not supported, expected %d", g.Version, genesisVersion)
	case g.AccountCount < 1:
		return errors.New("at least one account is required")
	case len(g.Validators) < 1 || len(g.Validators) > MaxRosterSize:
		return fmt.Errorf("validator count %d must be 1 to %d", len(g.Validators), MaxRosterSize)
	}
	ids, names := map[ValidatorID]bool{}, map[string]bool{}
	for _, validator := range g.Validators {
		if err := validator.Validate(); err != nil {
			return err
		}
		if ids[validator.ID] || names[validator.Name] {
			return fmt.Errorf("validator %q (%s) repeats a name or an ID", validator.Name, validator.ID)
		}
		ids[validator.ID], names[validator.Name] = true, true
	}
	return g.Parameters.Validate()
}

// Bytes returns the contents of GenesisFileName, which the caller must not modify.
func (g *Genesis) Bytes() []byte { return g.encoded }

// GetMaxAccountCount returns the limit on the accounts of the genesis and the opened ones together.
func (g *Genesis) GetMaxAccountCount() int { return g.AccountCount + g.Parameters.OpenedAccounts }

// VerifyAccounts checks that accounts is the table that g commits to.
func (g *Genesis) VerifyAccounts(accounts Accounts) error {
	return g.VerifyAccountsHash(ComputeHash(accounts))
}

// VerifyAccountsHash is VerifyAccounts for a table with that hash.
func (g *Genesis) VerifyAccountsHash(hash Hash) error {
	if hash != g.AccountsHash {
		return fmt.Errorf("%s has hash %s, but the genesis expects %s", AccountsFileName, hash, g.AccountsHash)
	}
	return nil
}

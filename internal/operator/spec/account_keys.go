package spec

import (
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
)

// ListExternalAccounts returns the accounts of the genesis whose public keys the users supplied.
func ListExternalAccounts(genesis *chain.Genesis) (accountset.Set, error) {
	if genesis.ExternalAccounts == "" {
		return nil, nil
	}
	accounts, err := accountset.Parse(genesis.ExternalAccounts)
	if err != nil {
		return nil, fmt.Errorf("the external accounts of genesis %s: %w", genesis.Hash, err)
	}
	return accounts, nil
}

// ListDerivedAccounts returns the other accounts of the genesis, whose keys derive from the account seed.
func ListDerivedAccounts(genesis *chain.Genesis) (accountset.Set, error) {
	external, err := ListExternalAccounts(genesis)
	return accountset.NewPrefix(genesis.AccountCount).Subtract(external), err
}

// ReadGenesisKeys returns the public keys that the genesis gives to accounts.
func (d *Directory) ReadGenesisKeys(genesis *chain.Genesis, accounts accountset.Set) (map[uint32]chain.PublicKey, error) {
	publicKeys, firstIndex := map[uint32]chain.PublicKey{}, uint32(0)
	if len(accounts) == 0 {
		return publicKeys, nil
	}
	err := d.Local.ScanAccounts(genesis, func(part chain.Accounts) {
		for offset := range uint32(part.Count()) {
			if accounts.Contains(firstIndex + offset) {
				publicKeys[firstIndex+offset] = chain.NewPublicKey(*part.GetPublicKey(offset))
			}
		}
		firstIndex += uint32(part.Count())
	})
	return publicKeys, err
}

// ReadExternalKeys returns the public keys of ListExternalAccounts.
func (d *Directory) ReadExternalKeys(genesis *chain.Genesis) (map[uint32]chain.PublicKey, error) {
	external, err := ListExternalAccounts(genesis)
	if err != nil {
		return nil, err
	}
	return d.ReadGenesisKeys(genesis, external)
}

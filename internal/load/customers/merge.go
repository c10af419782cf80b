package customers

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// An account that a trace has paid under a name must keep that name, or an import hands it out again. A restored
// mapping can be older than the traces, so a restore keeps the directory's later names, and a replay adds those of its trace.

// AddNames assigns each account of names to its customer. It fails if the mapping contradicts one.
func (m *Mapping) AddNames(names map[uint32]string) error {
	m.LacksOpeningNames = m.LacksOpeningNames || len(m.Names) == 0
	for _, account := range slices.Sorted(maps.Keys(names)) {
		if err := m.AssignAccount(account, names[account]); err != nil {
			return fmt.Errorf("%q: %w", names[account], err)
		}
	}
	return nil
}

// MergeFiles returns the contents of a mapping's file with the customers and the unit of both arguments. It fails if they contradict
// each other, or if a customer that only the first has may have got an account that is taken on the second's network.
func MergeFiles(firstData, secondData []byte) ([]byte, error) {
	var first, second Mapping
	if err := cmp.Or(json.Unmarshal(firstData, &first), json.Unmarshal(secondData, &second)); err != nil {
		return nil, err
	}
	isContradiction := func(a, b string) bool { return a != b && a != "" && b != "" }
	if first.Version != second.Version || isContradiction(first.FormatAmount(1), second.FormatAmount(1)) ||
		isContradiction(first.Currency, second.Currency) || isContradiction(first.CurrencySymbol, second.CurrencySymbol) {
		return nil, errors.New("the two have different versions, currencies or decimals")
	}
	if first.UncheckedCount > len(second.Names) {
		return nil, fmt.Errorf("%q was imported while the directory had no network, so that import must be repeated afterwards", first.GetName(uint32(first.UncheckedCount-1)))
	}
	merged := Mapping{
		Version: first.Version, Decimals: cmp.Or(first.Decimals, second.Decimals), LacksOpeningNames: first.LacksOpeningNames && second.LacksOpeningNames,
		Currency: cmp.Or(first.Currency, second.Currency), CurrencySymbol: cmp.Or(first.CurrencySymbol, second.CurrencySymbol),
	}
	accountsByName := map[string]uint32{}
	for account := range uint32(max(len(first.Names), len(second.Names))) {
		name := cmp.Or(first.GetName(account), second.GetName(account))
		if isContradiction(name, second.GetName(account)) {
			return nil, fmt.Errorf("account %d belongs to %q in one, and to %q in the other", account, name, second.GetName(account))
		} else if other, exists := accountsByName[name]; exists && name != "" {
			return nil, fmt.Errorf("%q has account %d in one, and %d in the other", name, other, account)
		}
		merged.Names, accountsByName[name] = append(merged.Names, name), account
	}
	return json.MarshalIndent(merged, "", " ")
}

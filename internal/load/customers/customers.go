// Package customers keeps the one mapping from names to accounts of a network's directory, with the
// unit of its amounts. Every import extends the mapping, and nothing renumbers it.
//
// The mapping is the file customers.json. It outlives `down --delete`, because the traces that
// were numbered by it do.
package customers

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	// FileName is the mapping's file in a network's directory.
	FileName = "customers.json"
	// MaxAccountCount and maxNameSize bound a mapping's memory.
	MaxAccountCount = 20_000_000
	maxNameSize     = 256

	lockFileName  = "customers.lock"
	formatVersion = 1
)

// ErrEncoding is the cause of the error for a name that is not UTF-8.
var ErrEncoding = errors.New("the text is not UTF-8")

var (
	// roundedNumberPattern matches what a spreadsheet leaves of a long account number.
	roundedNumberPattern = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+\d+$`)
	// lostNamePattern matches the result of a failed formula or a narrow column, and a name of which a code page has no character.
	lostNamePattern   = regexp.MustCompile(`^(#(N/A|NV|[A-Z/0]+!|NAME\?|##+)|\?[? .,-]*\?[ .]*)$`)
	nullPattern       = regexp.MustCompile(`^(NULL|null|\\N|NaN|<NA>|)$`)
	floatPattern      = regexp.MustCompile(`^(\d+)\.0$`)
	addressPattern    = regexp.MustCompile(`^0[xX][0-9a-fA-F]{40}$`)
	paddedBankPattern = regexp.MustCompile(`^0+(\d+/[0-9A-F]{9})$`)
)

// Mapping is not safe for concurrent use. The zero value is empty.
type Mapping struct {
	Version int `json:"version"`
	// Decimals is the number of decimal digits in a minor unit, or nil until a file has fixed it.
	Decimals *int `json:"decimals,omitempty"`
	// Currency is the first value of a currency column, and CurrencySymbol the first one in an amount.
	Currency       string `json:"currency,omitempty"`
	CurrencySymbol string `json:"currency_symbol,omitempty"`
	// Names is indexed by account. An account without a customer has "".
	Names []string `json:"names"`
	// LacksOpeningNames means that the first names came from a trace, so those of the opening balances may be missing.
	LacksOpeningNames bool `json:"lacks_opening_names,omitempty"`
	// UncheckedCount is the length of Names after the last import that added a customer while no network limited its account.
	UncheckedCount int `json:"unchecked_count,omitempty"`

	// AccountCount, unless 0, bounds the accounts of new customers, who also avoid ClientAccounts.
	AccountCount   int            `json:"-"`
	ClientAccounts accountset.Set `json:"-"`
	// IsTaken, unless nil, reports the accounts with money or a key of their own, which new customers avoid too.
	IsTaken func(account uint32) (bool, error) `json:"-"`
	// Path is the mapping's file, for messages.
	Path string `json:"-"`

	indexes map[string]uint32
	// variantIndexes has the customers whose names removeArtifacts changes, by its result.
	variantIndexes map[string]uint32
	// earlierCount is the length of Names before the first look-up. Only those customers are also found under
	// other spellings, so two spellings in the file that introduces them stay two customers.
	earlierCount int
}

// Read returns the mapping of directory, which is empty if there is none.
func Read(directory string) (*Mapping, error) {
	path := filepath.Join(directory, FileName)
	mapping, err := statefile.ReadJSON[Mapping](path)
	if err == nil && mapping.Version != formatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, mapping.Version, formatVersion)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	mapping.Version, mapping.Path = formatVersion, path
	return &mapping, nil
}

// ReadAccounts returns the accounts of the customers in directory.
func ReadAccounts(directory string) (accountset.Set, error) {
	mapping, err := Read(directory)
	if err != nil {
		return nil, err
	}
	return mapping.ListAccounts(), nil
}

// ListAccounts returns the accounts that have a customer.
func (m *Mapping) ListAccounts() accountset.Set {
	return accountset.Collect(func(yield func(uint32) bool) {
		for account, name := range m.Names {
			if name != "" && !yield(uint32(account)) {
				return
			}
		}
	})
}

// Update calls change with the mapping of directory, while it excludes other updates. Only Save
// stores a change.
func Update(ctx context.Context, directory string, change func(*Mapping) error) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return statefile.RunLocked(ctx, vfs.OS{}, filepath.Join(directory, lockFileName), func() error {
		mapping, err := Read(directory)
		if err != nil {
			return err
		}
		return change(mapping)
	})
}

// AddSpareAccounts returns the default account count of a new network whose customers lie below customerEnd.
func AddSpareAccounts(customerEnd, minSpareCount int) int {
	return min(customerEnd+max(customerEnd/2, minSpareCount), MaxAccountCount)
}

// Save stores a mapping that Update has read.
func (m *Mapping) Save() error { return statefile.WriteJSON(vfs.OS{}, m.Path, m) }

// normalizeName makes Unicode compatibility forms, such as a no-break space, one name. Letter case
// is significant, as it is in many account identifiers.
func normalizeName(name string) (string, error) {
	if !utf8.ValidString(name) {
		return "", ErrEncoding
	} else if name = strings.TrimFunc(norm.NFKC.String(name), isPadding); len(name) == 0 || len(name) > maxNameSize {
		return "", fmt.Errorf("expected an account name of 1 to %d bytes", maxNameSize)
	}
	return name, nil
}

func isPadding(character rune) bool { return character == 0 || unicode.IsSpace(character) }

// FindAccount returns the account of the customer with name.
func (m *Mapping) FindAccount(name string) (account uint32, exists bool) {
	name, _ = normalizeName(name) // No customer has the name "".
	return m.findNormalized(name)
}

func (m *Mapping) findNormalized(name string) (account uint32, exists bool) {
	if m.indexes == nil {
		m.indexes, m.variantIndexes = make(map[string]uint32, len(m.Names)), map[string]uint32{}
		for index, known := range m.Names {
			m.indexName(uint32(index), known)
		}
		for index, known := range m.Names {
			if canonical := canonicalizeName(known); canonical != known {
				if _, isTaken := m.indexes[canonical]; !isTaken {
					m.indexes[canonical] = uint32(index)
				}
			}
		}
		delete(m.indexes, "")
		m.earlierCount = len(m.Names)
	}
	if account, exists = m.indexes[name]; exists {
		return account, true
	} else if account, exists = m.indexes[canonicalizeName(name)]; exists && int(account) < m.earlierCount {
		return account, true
	}
	return 0, false
}

// canonicalizeName returns the spelling that an import gives to a hexadecimal address or to BANK/ACCOUNT.
func canonicalizeName(name string) string {
	if !strings.HasPrefix(name, "0") {
		return name
	} else if addressPattern.MatchString(name) {
		return strings.ToLower(name)
	}
	return paddedBankPattern.ReplaceAllString(name, "$1")
}

func (m *Mapping) indexName(account uint32, name string) {
	m.indexes[name] = account
	if plain := removeArtifacts(name); plain != name {
		m.variantIndexes[plain] = account
	}
}

// removeArtifacts returns name without the invisible characters around pasted text, and without the .0 of an integer that was stored as a float.
func removeArtifacts(name string) string {
	name = strings.TrimFunc(name, func(character rune) bool { return isPadding(character) || unicode.Is(unicode.Cf, character) })
	if strings.HasSuffix(name, ".0") {
		return floatPattern.ReplaceAllString(name, "$1")
	}
	return name
}

// checkNewName returns an error if name, which no customer has, may stand for no customer or for an existing one.
func (m *Mapping) checkNewName(name string) error {
	plain := removeArtifacts(name)
	if nullPattern.MatchString(plain) {
		return errors.New("this marks a missing value, so it may stand for several customers; enter the name, or leave the cell empty")
	}
	for _, indexes := range []map[string]uint32{m.indexes, m.variantIndexes} {
		if account, exists := indexes[plain]; exists {
			return fmt.Errorf("this differs from the customer %q only in a final .0 or in invisible characters; write both alike", m.Names[account])
		}
	}
	return nil
}

// GetName returns the name of account's customer, or "".
func (m *Mapping) GetName(account uint32) string {
	if int(account) < len(m.Names) {
		return m.Names[account]
	}
	return ""
}

// AddCustomer returns the account of name. A new customer takes the one above all others.
func (m *Mapping) AddCustomer(name string) (uint32, error) {
	name, err := normalizeName(name)
	if strings.ContainsRune(name, utf8.RuneError) { // A decoder writes it for any byte that it cannot read, which merges names.
		return 0, ErrEncoding
	} else if roundedNumberPattern.MatchString(name) {
		return 0, errors.New("a spreadsheet has rounded this account number, so it may stand for several customers; export the column as text")
	} else if lostNamePattern.MatchString(name) {
		return 0, errors.New("a spreadsheet has replaced this name, so it may stand for several customers; correct its formula, or save the file as CSV UTF-8")
	}
	if account, exists := m.findNormalized(name); exists || err != nil {
		return account, err
	} else if err := m.checkNewName(name); err != nil {
		return 0, err
	}
	account := uint32(len(m.Names))
	for ; ; account++ {
		isTaken := m.ClientAccounts.Contains(account)
		if !isTaken && m.IsTaken != nil {
			isTaken, err = m.IsTaken(account)
		}
		if err != nil {
			return 0, err
		} else if !isTaken {
			break
		}
	}
	switch {
	case m.AccountCount > 0 && int(account) >= m.AccountCount:
		return 0, fmt.Errorf("the network's %d accounts have none left for this new customer; create it again with a higher --accounts", m.AccountCount)
	case account >= MaxAccountCount:
		return 0, fmt.Errorf("there are more than %d customers", MaxAccountCount)
	}
	if m.setName(account, name); m.AccountCount == 0 {
		m.UncheckedCount = len(m.Names)
	}
	return account, nil
}

func (m *Mapping) setName(account uint32, name string) {
	name = strings.Clone(name) // A field shares its row's memory.
	m.Names = append(m.Names, make([]string, max(0, int(account)+1-len(m.Names)))...)
	m.Names[account] = name
	m.indexName(account, name)
}

// CheckName returns an error if the mapping gives account to another customer, or name another account.
func (m *Mapping) CheckName(account uint32, name string) error {
	known := m.GetName(account)
	if known == name {
		return nil
	}
	const advice = "the file was numbered for another --dir; import its export again, or delete that mapping"
	if other, exists := m.FindAccount(name); exists && other != account {
		return fmt.Errorf("this customer has account %d, not %d, in %s: %s", other, account, m.Path, advice)
	} else if !exists && known != "" {
		return fmt.Errorf("account %d belongs to %q in %s: %s", account, known, m.Path, advice)
	}
	return nil
}

// AssignAccount gives account to the customer with name, unless CheckName refuses.
func (m *Mapping) AssignAccount(account uint32, name string) error {
	name, err := normalizeName(name)
	if err == nil {
		err = m.CheckName(account, name)
	}
	if err == nil && m.GetName(account) == "" {
		m.setName(account, name)
	}
	return err
}

// FormatAmount returns minorUnits in major units, such as "12.50", or "" if Decimals is nil.
func (m *Mapping) FormatAmount(minorUnits uint64) string {
	if m.Decimals == nil {
		return ""
	}
	digits := fmt.Sprintf("%0*d", *m.Decimals+1, minorUnits)
	point := len(digits) - *m.Decimals
	return strings.TrimSuffix(digits[:point]+"."+digits[point:], ".")
}

package audit

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"rowena.example/snownet/internal/chain"
)

// MaxBasisPoints is a fee of the whole amount.
const MaxBasisPoints = 10_000

// Fee specifies the ledger of a rule version that this program does not implement. It is version 2's, except that the
// sender of an accepted transfer also pays Flat, and BasisPoints of the amount rounded down, to Account. A transfer
// whose sender cannot pay all of that is rejected and costs nothing. The zero value is version 2's ledger.
type Fee struct {
	Flat        uint64 `json:"fee,omitempty"`
	BasisPoints uint64 `json:"fee_basis_points,omitempty"`
	Account     uint32 `json:"fee_account,omitempty"`
}

// FeeTable has the Fee of each rule version that the user has specified. It is a pflag.Value.
type FeeTable map[uint8]Fee

// computeCharge returns the fee for amount. isPayable is false if their sum exceeds every balance.
func (f Fee) computeCharge(amount uint64) (charge uint64, isPayable bool) {
	high, low := bits.Mul64(amount, f.BasisPoints)
	share, _ := bits.Div64(high, low, MaxBasisPoints)
	charge, carry := bits.Add64(share, f.Flat, 0)
	return charge, carry == 0 && charge <= math.MaxUint64-amount
}

// SetField sets the field that key names to the decimal number in text.
func (f *Fee) SetField(key, text string) error {
	limit, isKnown := map[string]uint64{"fee": math.MaxUint64, "fee_basis_points": MaxBasisPoints, "fee_account": math.MaxUint32}[key]
	value, err := strconv.ParseUint(strings.ReplaceAll(text, "_", ""), 10, 64)
	switch {
	case !isKnown:
		return fmt.Errorf("key %.80q is unknown; expected fee, fee_basis_points or fee_account", key)
	case err != nil || value > limit:
		return fmt.Errorf("%s %.80q must be an integer from 0 to %d", key, text, limit)
	case key == "fee":
		f.Flat = value
	case key == "fee_basis_points":
		f.BasisPoints = value
	default:
		f.Account = uint32(value)
	}
	return nil
}

// AddFee adds fee for the rule version whose number is versionText.
func (t FeeTable) AddFee(versionText string, fee Fee) error {
	version, err := strconv.ParseUint(versionText, 10, 8)
	if _, exists := t[uint8(version)]; err != nil || uint8(version) <= highestKnownRules || exists {
		return fmt.Errorf("rule version %.80q must be from %d to %d, and occur once", versionText, chain.Rules2+1, math.MaxUint8)
	}
	t[uint8(version)] = fee
	return nil
}

// CheckAccounts returns an error unless every fee goes to one of the accountCount accounts of the genesis.
func (t FeeTable) CheckAccounts(accountCount int) error {
	for version, fee := range t {
		if int(fee.Account) >= accountCount {
			return fmt.Errorf("fee_account %d of rule version %d must be below the genesis's %d accounts", fee.Account, version, accountCount)
		}
	}
	return nil
}

// Set adds an entry such as "3:fee=1,fee_account=0", or "3" for no fee.
func (t FeeTable) Set(text string) error {
	versionText, fields, _ := strings.Cut(text, ":")
	var fee Fee
	for field := range strings.FieldsFuncSeq(fields, func(character rune) bool { return character == ',' }) {
		key, value, _ := strings.Cut(field, "=")
		if err := fee.SetField(key, value); err != nil {
			return err
		}
	}
	return t.AddFee(versionText, fee)
}

// String returns nothing, since the flag has no default.
func (FeeTable) String() string { return "" }

// Type names the flag's value.
func (FeeTable) Type() string { return "VERSION:FEE" }

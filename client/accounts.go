package client

import (
	"context"
	"crypto/ed25519"
	"iter"
	"net/url"
	"strconv"

	"rowena.example/snownet/internal/chain"
)

// PublicKey is an Ed25519 public key, or none if it is zero. Equal keys are ==. Its text form is 64 hexadecimal digits.
type PublicKey = chain.PublicKey

// GetPublicKey returns the public key of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey {
	return chain.NewPublicKey([ed25519.PublicKeySize]byte(key.Public().(ed25519.PublicKey)))
}

// ParsePublicKey reads the text form of a PublicKey.
func ParsePublicKey(text string) (key PublicKey, err error) {
	err = key.UnmarshalText([]byte(text))
	return key, err
}

// NewAccount is the To of an opening that is not executed yet.
const NewAccount = chain.NewAccount

// The kinds of account changes. A transfer's kind is "".
const (
	KindOpenAccount = "open_account"
	KindSetKey      = "set_key"
)

// The values of Result.Reason that reject an account change. Like ReasonInsufficientFunds, each uses the nonce.
const (
	ReasonAccountLimit = "account_limit"
	ReasonKeyPending   = "key_pending"
	ReasonKeyReused    = "key_reused"
	ReasonKeyLimit     = "key_limit"
)

// ReasonAwaitingKey is the Result.Reason of a pending transfer whose key is not in force yet.
const ReasonAwaitingKey = "awaiting_key"

// NewOpening returns the payment by which the account from opens an account for key, and pays it amount. Sign and
// submit it like any other. Its Result.Account is the new index, and is the same for every retry.
func NewOpening(from uint32, key PublicKey, amount, nonce uint64) Payment {
	return Payment{From: from, To: NewAccount, Amount: amount, Nonce: nonce, PublicKey: key}
}

// NewKeyReplacement returns the payment that replaces the key of account from Result.KeyHeight on. Sign it with the key in force.
func NewKeyReplacement(account uint32, key PublicKey, nonce uint64) Payment {
	return Payment{From: account, To: account, Nonce: nonce, PublicKey: key}
}

// GetKind returns the kind of a payment as it is signed.
func (p Payment) GetKind() string {
	switch payment := chain.Payment(p); {
	case payment.IsOpening():
		return KindOpenAccount
	case payment.IsKeyReplacement():
		return KindSetKey
	}
	return ""
}

// GetSignedPayment returns the Payment as its sender signed it. Only the To of an opening differs.
func (t BlockTransfer) GetSignedPayment() Payment {
	if t.Kind == KindOpenAccount {
		t.To = NewAccount
	}
	return t.Payment
}

// UsesNonce reports whether t is the transfer that used its nonce.
func (t BlockTransfer) UsesNonce() bool {
	return t.Status == StatusAccepted || t.Status == StatusRejected && t.Reason != ReasonNonceConflict && t.Reason != ReasonNonceExpired
}

// AccountChange is an accepted opening or key replacement. To is the account that got PublicKey.
type AccountChange struct {
	ID   string `json:"id"`
	Kind string `json:"kind" enum:"open_account,set_key"`
	Payment
	Height    uint64 `json:"height"`
	KeyHeight uint64 `json:"key_height" doc:"The first height at which public_key is in force."`
}

// AccountChangePage is consecutive account changes up to AcceptedHeight, in the chain's order.
type AccountChangePage struct {
	Changes        []AccountChange `json:"changes"`
	Next           int             `json:"next" doc:"Pass it as from, on any node, to get the following changes."`
	HasMore        bool            `json:"has_more"`
	AcceptedHeight uint64          `json:"accepted_height"`
	ChainView
}

// AccountChangeFilter selects the account changes that match each field which is not zero.
type AccountChangeFilter struct {
	Kind      string
	PublicKey PublicKey
}

// GetAccountChanges returns the first page of account changes if from is 0, and otherwise the one after the page with that
// Next. Every node has all accepted openings and key replacements, whatever history it keeps.
func (c *Client) GetAccountChanges(ctx context.Context, filter AccountChangeFilter, from int) (AccountChangePage, error) {
	query := url.Values{"from": {strconv.Itoa(from)}}
	if filter.Kind != "" {
		query.Set("kind", filter.Kind)
	}
	if !filter.PublicKey.IsZero() {
		query.Set("public_key", filter.PublicKey.String())
	}
	return getJSON[AccountChangePage](ctx, c, "/v1/account-changes", query)
}

// ListAccountChanges yields the changes of all pages, oldest first. An error is the last value.
func (c *Client) ListAccountChanges(ctx context.Context, filter AccountChangeFilter) iter.Seq2[AccountChange, error] {
	return func(yield func(AccountChange, error) bool) {
		for page := (AccountChangePage{HasMore: true}); page.HasMore; {
			var err error
			if page, err = c.GetAccountChanges(ctx, filter, page.Next); err != nil {
				yield(AccountChange{}, err)
				return
			}
			for _, change := range page.Changes {
				if !yield(change, nil) {
					return
				}
			}
		}
	}
}

// Package client is the Go SDK of snownet, and defines the JSON types of a node's HTTP API.
//
// A [Signer] signs payments. A [Client] calls one node and never retries. A [Pool] submits
// transfers to many nodes, and resends each one until some node gives its final answer. Sending a
// transfer again moves money at most once, and gets its original outcome unless the chain has been replaced.
//
// Signer, Client and Pool are safe for concurrent use. docs/api.md describes the protocol.
package client

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"rowena.example/snownet/internal/chain"
)

// Payment is a transfer without its signature. Equal Payments are the same transfer. Two that differ
// only in Reference compete for their nonce, so give each payout a Reference of its own.
type Payment struct {
	From      uint32 `json:"from" doc:"Index of the paying account."`
	To        uint32 `json:"to" doc:"Index of the receiving account."`
	Amount    uint64 `json:"amount,string" doc:"Minor units, as a decimal string below 2^64."`
	Nonce     uint64 `json:"nonce,string" doc:"Single-use number of the paying account, as a decimal string below 2^64."`
	Reference uint64 `json:"reference,string,omitzero" doc:"Optional signed number that is part of the transfer's identity, as a decimal string below 2^64. 0 means none."`
	// PublicKey is, in a transfer to an opened account, the key with which that account was opened. Store it with the index, and do
	// not look it up by the index, which a recovery can give to another owner. A transfer to a genesis account or to From has none:
	// with To equal to From, the Payment is that of NewKeyReplacement.
	PublicKey PublicKey `json:"public_key,omitzero" doc:"An Ed25519 key, as 64 hexadecimal digits. In an opening or a key replacement, the new key. In a transfer to an opened account other than from, the key with which that account was opened. Otherwise absent."`
}

// Transfer is a Payment signed by the key of its From account.
type Transfer struct {
	Payment
	Signature Signature `json:"signature" doc:"Ed25519 signature, as 128 hexadecimal digits."`
	// AgeMs is not signed. A Pool adds the time for which it has held the transfer.
	AgeMs uint64 `json:"age_ms,omitempty" doc:"Milliseconds for which the client has already waited for this transfer. Under overload, it sets the order of service."`
}

// Signature is an Ed25519 signature. Its text form is 128 hexadecimal digits.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	if len(text) != 2*len(s) {
		return fmt.Errorf("signature must have %d hexadecimal digits, got %d characters", 2*len(s), len(text))
	}
	if _, err := hex.Decode(s[:], text); err != nil {
		return fmt.Errorf("signature: %w", err)
	}
	return nil
}

// Signer signs payments for one network.
type Signer struct {
	genesisHash chain.Hash
}

// NewSigner returns a Signer for the network whose [Network.GenesisHash] is genesisHash.
func NewSigner(genesisHash string) (*Signer, error) {
	signer := &Signer{}
	if err := signer.genesisHash.UnmarshalText([]byte(genesisHash)); err != nil {
		return nil, fmt.Errorf("genesis hash: %w", err)
	}
	return signer, nil
}

// Sign signs payment with key, the private key of payment.From. [ParseKey] returns such a key.
func (s *Signer) Sign(key ed25519.PrivateKey, payment Payment) Transfer {
	return Transfer{Payment: payment, Signature: Signature(ed25519.Sign(key, s.EncodeMessage(payment)))}
}

// EncodeMessage returns the 44 bytes that the signature of payment covers.
func (s *Signer) EncodeMessage(payment Payment) []byte {
	message := chain.Payment(payment).SignedBytes(s.genesisHash)
	return message[:]
}

// FormatID returns the ID that every node gives to payment.
func (s *Signer) FormatID(payment Payment) string {
	return chain.Payment(payment).FormatID(s.genesisHash)
}

// ParseKey returns the private key for a seed printed by `snownet keys export`.
func ParseKey(seed string) (ed25519.PrivateKey, error) {
	decoded, err := hex.DecodeString(seed)
	if err != nil || len(decoded) != ed25519.SeedSize {
		return nil, fmt.Errorf("account seed must be %d hexadecimal digits", 2*ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(decoded), nil
}

// The values of Result.Status.
const (
	// StatusPending means that the node took the transfer and knows no decision. It may take effect.
	StatusPending = "pending"
	// StatusAccepted is final and durable: the money has moved.
	StatusAccepted = "accepted"
	// StatusRejected is final and durable: the money will never move. Result.Reason says why.
	StatusRejected = "rejected"
	// StatusPruned means that the nonce is settled, and that the network no longer keeps the outcome.
	StatusPruned = "pruned"
	// StatusRefused means that this submission will never have an effect. It says nothing about
	// other submissions of the same transfer. Result.Reason is an error code. It appears only in a
	// transfer stream and in Error.Results.
	StatusRefused = "refused"
)

// The values of Result.Reason for StatusRejected.
const (
	ReasonInsufficientFunds = "insufficient_funds"
	ReasonNonceConflict     = "nonce_conflict"
	ReasonNonceExpired      = "nonce_expired"
)

// ReasonAwaitingNonces is the Result.Reason of a pending transfer that cannot enter a block until
// its account has used more of the lower nonces.
const ReasonAwaitingNonces = "awaiting_earlier_nonces"

// ReasonUnconfirmed is the Result.Reason of the pending result that a Client returns for a stalled node's outcome.
const ReasonUnconfirmed = "unconfirmed"

// Result is what one node knows about one transfer.
type Result struct {
	ID             string `json:"id,omitempty" doc:"Transfer ID. Absent only for an invalid line of a stream."`
	Status         string `json:"status" enum:"pending,accepted,rejected,pruned,refused"`
	Height         uint64 `json:"height,omitempty" doc:"Height of the block that decided the transfer."`
	Reason         string `json:"reason,omitempty" doc:"If rejected: insufficient_funds, nonce_conflict, nonce_expired, account_limit, key_pending, key_reused or key_limit. If pending: awaiting_earlier_nonces, awaiting_key, or unavailable if the node may have dropped the transfer. If refused: an error code."`
	AlreadyKnown   bool   `json:"already_known,omitempty" doc:"True if this same transfer was pending at the node, or decided, before this submission. The submission then pays nothing more."`
	WinnerID       string `json:"winner_id,omitempty" doc:"For nonce_conflict, the ID of the transfer that used the nonce."`
	Message        string `json:"message,omitempty" doc:"If refused, pending with a reason, or rejected by a rule for account changes, the cause in English."`
	Account        uint32 `json:"account,omitempty" doc:"For an accepted opening, the index of the new account."`
	KeyHeight      uint64 `json:"key_height,omitempty" doc:"For an accepted opening or key replacement, the first height at which the key is in force."`
	AcceptedHeight uint64 `json:"accepted_height"`
	ChainView
}

// IsFinal reports whether the transfer is accepted or rejected, by a confirmed answer.
func (r Result) IsFinal() bool {
	return !bool(r.Unconfirmed) && (r.Status == StatusAccepted || r.Status == StatusRejected)
}

func (r Result) hasOutcome() bool {
	return r.Status == StatusAccepted || r.Status == StatusRejected || r.Status == StatusPruned
}

// withholdUnconfirmed makes an unconfirmed outcome pending, for callers that read only Status.
func (r *Result) withholdUnconfirmed() {
	if bool(r.Unconfirmed) && r.hasOutcome() {
		*r = Result{
			ID: r.ID, Status: StatusPending, Reason: ReasonUnconfirmed, AlreadyKnown: r.AlreadyKnown, AcceptedHeight: r.AcceptedHeight, ChainView: r.ChainView,
			Message: fmt.Sprintf("the transfer is %s on the chain of this stalled node, which a recovery may have replaced; ask a serving node", r.Status),
		}
	}
}

// StreamVersion is the version of the transfer stream. Version 2 added age_ms. Version 1 has no number.
const StreamVersion = 2

// StreamEvent is one line of the response of POST /v1/transfers/stream: an answer or a heartbeat.
type StreamEvent struct {
	Index          uint64   `json:"index,omitempty" doc:"In an answer, the number of its transfer in the request, counted from 1."`
	Result         *Result  `json:"result,omitempty" doc:"Present in an answer. Never pending."`
	RetryAfterMs   int64    `json:"retry_after_ms,omitempty" doc:"In a refusal for lack of capacity, how long to send nothing to this node."`
	AccountOnly    bool     `json:"account_only,omitempty" doc:"With retry_after_ms, true if the node may still have room for the transfers of other accounts."`
	Health         string   `json:"health,omitempty" doc:"Present in a heartbeat."`
	Busy           bool     `json:"busy,omitempty" doc:"In a heartbeat, true while the node has less spare CPU than most or gets blocks late, so that others answer sooner."`
	Node           string   `json:"node,omitempty" doc:"The node's name. Present in the first heartbeat."`
	Version        int      `json:"version,omitempty" doc:"The version of the stream's format. Present in the first heartbeat."`
	GenesisHash    string   `json:"genesis_hash,omitempty" doc:"Present in the first heartbeat."`
	Epoch          uint32   `json:"epoch,omitempty" doc:"Epoch of the block at accepted_height."`
	AcceptedHeight uint64   `json:"accepted_height"`
	Position       Position `json:"position,omitzero" doc:"The position of this answer and of those after it. Present in the first answer after it has changed."`
}

package api

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// The errors of a Backend. It may wrap them. Any other error is answered with HTTP 500.
var (
	// ErrPoolFull means that Submit did not take a transfer, which the client may send again later.
	ErrPoolFull = errors.New("the transfer pool is full")
	// ErrAccountFull is an ErrPoolFull that is due to transfers which wait. The node
	// may still take those of other accounts.
	ErrAccountFull = fmt.Errorf("%w of transfers that wait for earlier nonces, a key or a rival", ErrPoolFull)
	// ErrAlreadyPending means that the node held the transfer before this call of Submit.
	ErrAlreadyPending = errors.New("the transfer is already pending")
	// ErrNonceSettled means that the ledger has used or expired the nonce of a submitted transfer.
	// The Server then calls FindNonceUse.
	ErrNonceSettled = errors.New("the nonce is used or expired")
	// ErrKeyReplaced means that the nonce of a submitted transfer is unused, and that no undecided or later block can hold its key.
	ErrKeyReplaced = errors.New("the key that signed the transfer has been replaced")
	// ErrNonceUnused means that the ledger has neither used nor expired a nonce.
	ErrNonceUnused = errors.New("the nonce is unused")
	// ErrPruned means that no node stores the requested history any more. A node that cannot tell
	// returns ErrUnavailable.
	ErrPruned = errors.New("the history is pruned")
	// ErrUnavailable means that the node cannot answer now, and that another node may.
	ErrUnavailable = errors.New("the node is unavailable")
)

// Backend is the node behind a Server. Its methods are called concurrently, and report durable
// state only. Only RefreshState, GetStatus and ListEndpoints are called before State.ServesReads is first true.
// The Server holds no lock during a call, so a method may wait for a goroutine that is publishing.
type Backend interface {
	// Submit adds transfers to the pool, and returns one error for each: nil, ErrAlreadyPending,
	// ErrNonceSettled, ErrKeyReplaced, ErrPoolFull or ErrUnavailable. It does not keep the slice. After the first two,
	// the node later calls Server.PublishDecisions or PublishKeyRefusal, or publishes a State without ServesReads. After
	// any other, the submission must have no effect. ErrKeyReplaced follows a State at whose height the key is replaced.
	Submit(submissions []Submission) []error
	// CheckThrottle returns nothing, or for each submission the ErrPoolFull with which Submit would refuse it for now whatever its signature, or nil.
	CheckThrottle(submissions []Submission) []error
	// DescribePending returns one state for each payment.
	DescribePending(payments []chain.Payment) []PendingState
	// FindNonceUse returns the use that decides every transfer with key, and may ask peers for it.
	// For an expired nonce, the Outcome is chain.NonceExpired and the Payment is ignored. The errors
	// are ErrNonceUnused, ErrPruned and ErrUnavailable. It finds every use that the ledger has.
	FindNonceUse(ctx context.Context, key chain.NonceKey) (chain.NonceUse, error)

	// ReadLedger calls read once with the ledger and its height. The ledger does not change during
	// the call, which reads at most one page of accounts.
	ReadLedger(read func(ledger Ledger, height uint64)) error
	// GetKeyTable returns the key table that belongs to the ledger. Only its concurrent methods may be called.
	GetKeyTable() (*keytable.Table, error)
	// CountUndecidedKeys is keytable.View.CountKeys for the newest block that the node prefers, which need not be durable.
	CountUndecidedKeys(account uint32) int
	// ReadBlock returns the block at a height from 1 to the published accepted height, or ErrPruned.
	ReadBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error)
	// StoresBlock reports whether ReadBlock is expected to answer without a peer or a history store.
	StoresBlock(height uint64) bool
	// ReadHeader is ReadBlock for the header and the block's ID only.
	ReadHeader(ctx context.Context, height uint64) (chain.Header, chain.Hash, error)
	// ExtendStatement advances statement, which is not finished, unless ctx ends. Its errors are those of ReadBlock, for statement.Next.
	ExtendStatement(ctx context.Context, statement *chain.Statement) error
	// CheckAncestry decides whether the accepted chain has blockID at height. ancestry.Unknown has an error that says why.
	CheckAncestry(ctx context.Context, height uint64, blockID chain.Hash) (ancestry.Verdict, error)
	CursorBackend

	// RefreshState publishes another State if the last one is out of date, as after a pause of the
	// process. The Server calls it before it relies on the State's health.
	RefreshState()
	// GetStatus returns the node's report on itself.
	GetStatus() client.Status
	// ListEndpoints returns the live nodes that this node knows. The Server shows a sample of them.
	ListEndpoints() []client.Endpoint
	// ListMembers returns the roster after the accepted block at height.
	ListMembers() (members []client.Member, height uint64, err error)
	// BeginDrain makes the node leave the roster, or returns ErrForbidden. It may be called in any state.
	BeginDrain(token string) error
	// ChangeArchives proposes change once, or returns ErrForbidden or ErrUnavailable. It may be called in any state.
	ChangeArchives(change client.ArchiveChange) error
}

// Submission is a transfer whose account indexes and signature are checked.
type Submission struct {
	Transfer chain.Transfer
	// Age is how long the transfer has waited for an answer, by its client's word plus its time in
	// the Server. It is at most a little over maxAge.
	Age time.Duration
	// IsSettled says that the nonce is settled, and that the signature is not checked. Submit must return ErrNonceSettled.
	IsSettled bool
}

// PendingState says whether a node holds an undecided transfer.
type PendingState uint8

// The values of PendingState.
const (
	NotPending PendingState = iota
	Pending
	// AwaitingNonces means that the transfer is pending, and can enter no block until its account has
	// used more of the lower nonces.
	AwaitingNonces
	// AwaitingKey means that the transfer is pending, and that its key is not in force yet.
	AwaitingKey
)

// Decision is the durable use of the nonce of a pending payment, by that payment or by a rival.
type Decision struct {
	Payment chain.Payment
	Use     chain.NonceUse
}

// Ledger is the read-only part of a *ledger.Ledger and of its *keytable.Table. NewLedger returns one.
type Ledger interface {
	GetBalance(index uint32) uint64
	GetNextNonce(index uint32) uint64
	GetNonceState(key chain.NonceKey) ledger.NonceState
	GetSupply() *big.Int
	CountAccounts() int
	AppendKeys(keys []keytable.Key, account uint32, limit int) []keytable.Key
	GetOpening(account uint32) (key chain.PublicKey, height uint64)
}

// NewLedger returns the accounts of state.
func NewLedger(state *execution.State) Ledger {
	return struct {
		*ledger.Ledger
		*keytable.Table
	}{state.Ledger, state.Keys}
}

// State is the part of a node's status that every request consults.
type State struct {
	// AcceptedHeight is the durable height. The Backend can read every block up to it.
	AcceptedHeight uint64
	// BlockID and Epoch are those of the block at AcceptedHeight.
	BlockID chain.Hash
	Epoch   uint32
	// IsConfirmed is false while the node is stalled, whatever else its Health reports.
	IsConfirmed bool
	// Health is one of the client.Health constants, and Reason explains any but HealthServing.
	Health, Reason string
	// IsBusy asks clients to prefer other nodes.
	IsBusy bool
	// ServesReads is false while the node is catching up or has diverged. Reads and submissions
	// then get HTTP 503, and waiting requests and streams end.
	ServesReads bool
}

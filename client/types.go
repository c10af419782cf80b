package client

// Account is the state of one account at AcceptedHeight.
type Account struct {
	Index           uint32 `json:"index"`
	Balance         uint64 `json:"balance,string"`
	NextNonce       uint64 `json:"next_nonce,string" doc:"The highest used nonce plus one, or 0. It ignores pending transfers."`
	PublicKey       string `json:"public_key" doc:"Ed25519 public key, in hexadecimal."`
	KeyHeight       uint64 `json:"key_height,omitempty" doc:"The first height at which public_key is in force. Absent for a key of the genesis."`
	NextPublicKey   string `json:"next_public_key,omitempty" doc:"The key that replaces public_key from next_key_height on, if one is pending."`
	NextKeyHeight   uint64 `json:"next_key_height,omitempty"`
	OpeningKey      string `json:"opening_key,omitempty" doc:"The key with which the account was opened. Absent for an account of the genesis."`
	NeedsOpeningKey bool   `json:"needs_opening_key,omitempty" doc:"Whether a transfer to the account must name opening_key, because a recovery or a restore preceded its opening."`
	AcceptedHeight  uint64 `json:"accepted_height"`
	ChainView
}

// AccountPage is the state of consecutive accounts, all at AcceptedHeight.
type AccountPage struct {
	From           uint32   `json:"from" doc:"Index of the first account."`
	Balances       []string `json:"balances" doc:"Decimal strings, one for each account."`
	NextNonces     []string `json:"next_nonces" doc:"Decimal strings, one for each account."`
	AccountCount   int      `json:"account_count" doc:"The number of all accounts at accepted_height."`
	AcceptedHeight uint64   `json:"accepted_height"`
	ChainView
}

// Supply is the sum of all balances at AcceptedHeight.
type Supply struct {
	Total          string `json:"total" doc:"Sum of all balances, as a decimal string, without overflow."`
	GenesisTotal   string `json:"genesis_total" doc:"Sum of the opening balances, as a decimal string."`
	AccountCount   int    `json:"account_count"`
	AcceptedHeight uint64 `json:"accepted_height"`
	ChainView
}

// BlockHeader is the part of a block that does not depend on its number of transfers. Its hashes
// are hexadecimal. Equal IDs imply equal blocks and equal ancestors.
type BlockHeader struct {
	ID             string `json:"id"`
	ParentID       string `json:"parent_id" doc:"ID of the previous block, or the genesis hash at height 1."`
	Height         uint64 `json:"height"`
	Epoch          uint32 `json:"epoch" doc:"0, or the number that the last recovery or restore before this block chose. It only grows."`
	RuleVersion    uint8  `json:"rule_version" doc:"Version of the rules under which the block was executed."`
	Format         uint8  `json:"format" doc:"Version of the block's encoding. Blocks of format 0 hold no references."`
	Proposer       string `json:"proposer" doc:"The proposer's validator ID."`
	ProposerName   string `json:"proposer_name,omitempty" doc:"The proposer's name. Absent once a validator that joined after the genesis has left the roster."`
	TimeUnixMs     int64  `json:"time_unix_ms,omitempty" doc:"When the block was proposed, on the proposer's clock. Absent under rule version 1."`
	Digest         string `json:"digest" doc:"Execution digest after this block. Under rule version 1, the one at height minus parameters.depth."`
	SnapshotHash   string `json:"snapshot_hash,omitempty"`
	AcceptedHeight uint64 `json:"accepted_height"`
	// ChainView has the position of this block.
	ChainView
}

// Block is an accepted block with the outcome of each of its transfers.
type Block struct {
	BlockHeader
	Transfers     []BlockTransfer `json:"transfers"`
	RosterChanges []RosterChange  `json:"roster_changes,omitempty"`
}

// BlockTransfer is one transfer of a block. A retry of a decided transfer normally enters no block.
// If it does, it moves nothing, and appears there as rejected with ReasonNonceConflict.
type BlockTransfer struct {
	Payment
	Kind   string `json:"kind,omitempty" enum:"open_account,set_key" doc:"Absent for a transfer. The to of an accepted opening is the new account, and that of any other account change its from."`
	Status string `json:"status" enum:"accepted,rejected"`
	Reason string `json:"reason,omitempty" enum:"insufficient_funds,nonce_conflict,nonce_expired,account_limit,key_pending,key_reused,key_limit"`
	// Signature is set only by GetSignedBlock.
	Signature *Signature `json:"signature,omitempty" doc:"Present only with signatures=true."`
	SenderKey PublicKey  `json:"sender_key,omitzero" doc:"The key that verifies the signature, unless it is the sender's genesis key."`
}

// RosterChange is a block's request to change the roster. Execution ignores a stale one.
type RosterChange struct {
	Kind        string `json:"kind" enum:"join,leave,evict,survive,announce,activate,add_archive,remove_archive,discard,record_spans,disable_archives"`
	Name        string `json:"name"`
	Site        string `json:"site"`
	ValidatorID string `json:"validator_id"`
	RuleVersion uint8  `json:"rule_version,omitempty" doc:"For announce, the highest version that the validator runs. For activate, the requested one."`
}

// Network describes the network that a node belongs to.
type Network struct {
	GenesisHash         string     `json:"genesis_hash" doc:"In hexadecimal. Signatures cover its first 16 bytes."`
	AccountCount        int        `json:"account_count" doc:"Includes the opened accounts."`
	GenesisAccountCount int        `json:"genesis_account_count"`
	MaxAccountCount     int        `json:"max_account_count" doc:"Further openings are rejected with account_limit."`
	Supply              uint64     `json:"supply,string" doc:"Sum of the opening balances."`
	Parameters          Parameters `json:"parameters"`
	Endpoints           []Endpoint `json:"endpoints" doc:"Some nodes that this node considers live."`
	AcceptedHeight      uint64     `json:"accepted_height"`
	ChainView
}

// Parameters are the protocol settings that the network runs with. The genesis fixes them.
type Parameters struct {
	Consensus         string  `json:"consensus" enum:"locking"`
	Evidence          string  `json:"evidence" enum:"sampled,counted"`
	SampleSize        int     `json:"sample_size"`
	Theta             float64 `json:"theta"`
	Epsilon           float64 `json:"epsilon"`
	QueryRate         int     `json:"query_rate"`
	Proposers         int     `json:"proposers"`
	Depth             uint64  `json:"depth"`
	SnapshotInterval  uint64  `json:"snapshot_interval"`
	EvictionTimeoutMs int     `json:"eviction_timeout_ms"`
	Verify            string  `json:"verify,omitempty" enum:"shared,all,budgeted"`
	SignatureBudget   int     `json:"signature_budget,omitempty"`
}

// Endpoint is the HTTP API of one node.
type Endpoint struct {
	Name string `json:"name"`
	Site string `json:"site,omitempty"`
	URL  string `json:"api_url"`
}

// The values of Status.Health. A node is ready only while IsServing holds for it.
const (
	HealthServing    = "serving"
	HealthLagging    = "lagging"
	HealthCatchingUp = "catching_up"
	HealthStalled    = "stalled"
	HealthDraining   = "draining"
	HealthDiverged   = "diverged"
)

// Readiness is the answer of /readyz and /healthz.
type Readiness struct {
	Name           string `json:"name"`
	Health         string `json:"health" enum:"serving,joining,lagging,catching_up,stalled,draining,diverged"`
	Reason         string `json:"reason,omitempty"`
	AcceptedHeight uint64 `json:"accepted_height"`
}

// Status is a node's report on itself. A node gives it in every state of health.
type Status struct {
	Name        string `json:"name"`
	Site        string `json:"site"`
	ValidatorID string `json:"validator_id"`
	Instance    string `json:"instance,omitempty" doc:"The instance ID of the data directory."`
	Release     string `json:"release"`
	GenesisHash string `json:"genesis_hash"`
	Health      string `json:"health" enum:"serving,joining,lagging,catching_up,stalled,draining,diverged"`
	Reason      string `json:"reason" doc:"Why the node is not serving."`

	Disagreement *Disagreement `json:"disagreement,omitempty" doc:"Present while the node is stalled at a block that it finds invalid."`
	DisputedBy   string        `json:"disputed_by,omitempty" doc:"A peer that remembers votes which this node's disk lacks, and so keeps it from voting."`

	AcceptedHeight  uint64 `json:"accepted_height"`
	AcceptedBlockID string `json:"accepted_block_id"`
	Digest          string `json:"digest" doc:"Execution digest at accepted_height."`
	LagMs           int64  `json:"lag_ms" doc:"How long ago a peer first reported a height that this node lacks."`
	ChainView

	Epoch *uint32     `json:"epoch,omitempty" doc:"Epoch of the accepted block."`
	Rules *RuleStatus `json:"rules,omitempty" doc:"Absent until the node has loaded its state."`

	Member     bool     `json:"member" doc:"Whether the node is in the roster."`
	Voting     bool     `json:"voting"`
	Archive    bool     `json:"archive"`
	RosterSize int      `json:"roster_size"`
	LiveCount  int      `json:"live_count"`
	Proposer   string   `json:"proposer"`
	Backup     string   `json:"backup"`
	Collectors []string `json:"collectors,omitempty"`

	Demotions        []Demotion        `json:"demotions,omitempty" doc:"The proposers that this node passes over, oldest first."`
	Verify           string            `json:"verify,omitempty" doc:"The node's mode of signature checks: shared, all or budgeted."`
	ReliesOnVerdicts bool              `json:"relies_on_verdicts,omitempty" doc:"Whether the rate exceeds the signature budget, so that the node leaves signatures to its peers' verdicts."`
	Forgeries        []Forgery         `json:"forgeries,omitempty" doc:"Up to 16 invalid signatures on which three machines had issued verdicts, which is outside the fault model. Oldest first."`
	InvalidProposals []InvalidProposal `json:"invalid_proposals,omitempty" doc:"The last invalid block of each of up to 16 proposers, oldest first. Unlike demotions, these do not expire."`
	Bottleneck       string            `json:"bottleneck,omitempty" doc:"While the network or this node is overloaded, the stage that holds transfers back, in English."`

	HistoryFromHeight uint64         `json:"history_from_height" doc:"Lowest height from which the node stores every block up to accepted_height."`
	HistoryRanges     []HeightRange  `json:"history_ranges,omitempty" doc:"The heights whose blocks the node stores, in ascending order."`
	KnownArchives     []string       `json:"known_archives,omitempty" doc:"The names in archive_set, whether or not those nodes run. Until that set has a member or is disabled, the archive nodes that this node knew before the format switch."`
	ArchivedRanges    []HeightRange  `json:"archived_ranges,omitempty" doc:"The heights that archive nodes last told this node that they store. Empty on an archive node."`
	ArchiveSet        *ArchiveSet    `json:"archive_set,omitempty" doc:"Absent until the node has loaded its state."`
	UncheckedRanges   []HeightRange  `json:"unchecked_ranges,omitempty" doc:"The heights of history_ranges whose outcomes the node has not proven, and does not serve."`
	WithheldRanges    []HeightRange  `json:"withheld_ranges,omitempty" doc:"The heights of stored blocks that are not proven to be on the node's chain. The node neither serves nor prunes them."`
	UnrecordedRanges  []HeightRange  `json:"unrecorded_ranges,omitempty" doc:"The heights of stored blocks from before the format switch whose IDs the chain has not recorded yet."`
	IndexedRanges     []HeightRange  `json:"indexed_ranges,omitempty" doc:"The heights that this archive node's index of accounts and nonces covers."`
	TieredRanges      []HeightRange  `json:"tiered_ranges,omitempty" doc:"The heights of history_ranges that the node reads from its history stores."`
	UnprovenRanges    []HeightRange  `json:"unproven_ranges,omitempty" doc:"The heights that the node's disk lacks, and that a history store may hold but is not proven to. They count neither as a copy nor as lost."`
	HistoryStores     []HistoryStore `json:"history_stores,omitempty" doc:"The object stores to which this archive node tiers its history."`
	LostRanges        []HeightRange  `json:"lost_ranges,omitempty" doc:"The heights that this archive node lacks and that no peer that it asked could supply."`
	SnapshotHeight    uint64         `json:"snapshot_height"`
	SnapshotHash      string         `json:"snapshot_hash"`
	Sync              SyncStatus     `json:"sync,omitzero"`

	PendingIDs []string `json:"pending_ids,omitempty" doc:"The IDs of pending_transfers, while the node drains and has at most about 1,024."`

	PendingTransfers int      `json:"pending_transfers" doc:"Undecided transfers that clients submitted to this node."`
	PooledTransfers  int      `json:"pooled_transfers" doc:"Transfers that this node holds as a collector or proposer."`
	UndecidedBlocks  int      `json:"undecided_blocks"`
	ClockSkewMs      int64    `json:"clock_skew_ms"`
	Warnings         []string `json:"warnings,omitempty"`

	CredentialVersion   uint64            `json:"credential_version,omitempty" doc:"Version of the credentials and revocations that the node has."`
	PID                 int               `json:"pid" doc:"ID of the node's process on its host."`
	StartedAtUnixMs     int64             `json:"started_at_unix_ms"`
	FirstServedAtUnixMs int64             `json:"first_served_at_unix_ms" doc:"When this process began to serve reads, or 0 until then."`
	CPUSeconds          float64           `json:"cpu_seconds"`
	MemoryBytes         uint64            `json:"memory_bytes"`
	PeakMemoryBytes     uint64            `json:"peak_memory_bytes" doc:"Highest memory_bytes since the process started."`
	DiskBytes           uint64            `json:"disk_bytes"`
	DiskFullInSeconds   uint64            `json:"disk_full_in_seconds,omitempty" doc:"On an archive node, the time until its file system is full at the recent rate. Absent while the free space does not shrink."`
	RetentionBytes      int64             `json:"retention_bytes,omitempty" doc:"The size limit of the history. Absent on an archive node."`
	Counters            map[string]uint64 `json:"counters,omitempty"`
	// EarlierSuspensions has the begin and end, in Unix milliseconds, of up to MaxEarlierSuspensions suspensions before the one in Counters.
	EarlierSuspensions [][2]int64 `json:"earlier_suspensions,omitempty"`
	Traffic            Traffic    `json:"traffic,omitzero"`
}

// MaxEarlierSuspensions bounds Status.EarlierSuspensions. A full list may have lost older ones.
const MaxEarlierSuspensions = 16

// Demotion says why a node passes over a proposer.
type Demotion struct {
	Name   string `json:"name"`
	Fault  string `json:"fault" doc:"What the proposer did, in English."`
	Height uint64 `json:"height"`
}

// Forgery names a transfer of a block whose signature the reporting node finds invalid.
type Forgery struct {
	Height     uint64 `json:"height"`
	BlockID    string `json:"block_id"`
	Index      int    `json:"index" doc:"The transfer's index in the block."`
	TransferID string `json:"transfer_id"`
}

// InvalidProposal describes a block that the reporting node has rejected.
type InvalidProposal struct {
	Proposer        string `json:"proposer"`
	Height          uint64 `json:"height"`
	TimeUnixMs      int64  `json:"time_unix_ms" doc:"The block's time, by its proposer's clock."`
	FirstTimeUnixMs int64  `json:"first_time_unix_ms,omitempty" doc:"The earliest time of this block and of the rejected blocks that it has displaced from the list."`
}

// Disagreement describes an undecided block that the reporting node finds invalid.
type Disagreement struct {
	Height         uint64 `json:"height"`
	BlockID        string `json:"block_id"`
	Proposer       string `json:"proposer" doc:"The proposer's name."`
	ClaimedResult  string `json:"claimed_result" doc:"The result in the block's header."`
	ComputedResult string `json:"computed_result" doc:"The result that this node computed."`
	Cause          string `json:"cause,omitempty" doc:"Present if the block has another fault than its result, such as a signature. Both results are then zero."`
}

// HeightRange is the block heights from First to Last, both included.
type HeightRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Traffic holds a node's totals since its process started. Two readings give rates and percentiles.
type Traffic struct {
	AcceptedTransfers uint64       `json:"accepted_transfers" doc:"Accepted transfers of the blocks that this process executed, wherever they were submitted."`
	RejectedAnswers   uint64       `json:"rejected_answers" doc:"Transfers that were pending at this node and were rejected."`
	LatencyBoundsMs   []float64    `json:"latency_bounds_ms" doc:"Ascending upper bounds of the buckets of latency_counts."`
	LatencyCounts     []uint64     `json:"latency_counts" doc:"Transfers that were pending at this node, by time from submission to answer. The last bucket has no upper bound."`
	SlowestAnswers    []SlowAnswer `json:"slowest_answers,omitempty" doc:"Bounds on the slowest answer since any earlier status, in rising order of answer_count and falling order of latency_ms."`
	LastConflictID    string       `json:"last_conflict_id,omitempty" doc:"ID of the latest transfer that was pending at this node and lost a nonce conflict."`
}

// SlowAnswer bounds the latency of the answers after the previous SlowAnswer.
type SlowAnswer struct {
	AnswerCount uint64  `json:"answer_count" doc:"The sum of latency_counts after this answer."`
	LatencyMs   float64 `json:"latency_ms" doc:"No answer since the previous element took longer."`
}

// SyncStatus is the progress of a node's catch-up or backfill.
type SyncStatus struct {
	Phase           string  `json:"phase"`
	LagBlocks       uint64  `json:"lag_blocks"`
	BlocksPerSecond float64 `json:"blocks_per_second"`
	EtaMs           int64   `json:"eta_ms"`
}

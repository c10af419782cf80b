package chain

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// Rule names a consensus rule.
type Rule string

// Locking is the only rule: Snowball preferences, with votes and locks in ballots. Textbook Snowman keeps no
// locks, so it can fork. See journal/bugs/bug-classic-rule-forks.md.
const Locking Rule = "locking"

// Evidence names what finalizes a block under the locking rule.
type Evidence string

const (
	// SampledEvidence is the default: each validator decides on its own random samples.
	SampledEvidence Evidence = "sampled"
	// CountedEvidence decides only on sets that name a whole quorum, which queries then carry too. It
	// has no sampling error. It is off because the network exists to rehearse Snow's sampling; turn it
	// on to compare the two. See journal/pooled-evidence.md.
	CountedEvidence Evidence = "counted"
)

// Verification says whether a validator may rely on verdicts. No rule of the chain reads it, so validators may differ.
type Verification string

const (
	// VerifyShared is the default: up to four validators of one machine and build rely on one check. See journal/shared-checks.md.
	VerifyShared Verification = "shared"
	// VerifyBudgeted lets validators of one build divide the signatures above Parameters.SignatureBudget, which raises the
	// peak rate, most of all without IFMA. It is off because wrong verdicts of three machines then get a
	// forgery accepted. Turn it on to rehearse rates that VerifyShared does not carry. See journal/signature-verdicts.md.
	VerifyBudgeted Verification = "budgeted"
	// VerifyAll makes every validator verify every signature itself. It is off because that costs a machine up to four
	// times the CPU time. Turn it on to measure a validator's cost on a machine of its own. See journal/shared-checks.md.
	VerifyAll Verification = "all"
)

// Validate returns an error unless v is empty or a known mode.
func (v Verification) Validate() error {
	if v != "" && v != VerifyShared && v != VerifyAll && v != VerifyBudgeted {
		return fmt.Errorf("verify %q must be %q, %q or %q", v, VerifyShared, VerifyAll, VerifyBudgeted)
	}
	return nil
}

// Resolve returns the mode of a validator that is configured with v, in a network whose Parameters.Verify is genesisMode.
func (v Verification) Resolve(genesisMode Verification) Verification {
	if genesisMode == VerifyAll {
		return cmp.Or(v, VerifyAll)
	}
	return cmp.Or(v, VerifyShared)
}

// ForgetfulShare is the share of the roster that may forget its votes without a loss of safety.
const ForgetfulShare = 0.10

// DefaultBlockTransfers is the default of Parameters.BlockTransfers, and MinBlockTransfers its least value.
const DefaultBlockTransfers, MinBlockTransfers = 16384, 1024

// MaxOpenedAccounts is the default and the greatest value of Parameters.OpenedAccounts.
const MaxOpenedAccounts = 1_000_000

// DefaultSignatureBudget leaves room for bursts at 5,000 transfers a second. See journal/signature-verdicts.md.
const DefaultSignatureBudget = 7000

// Parameters are the protocol settings that the genesis fixes. docs/consensus.md derives them.
type Parameters struct {
	Consensus Rule `json:"consensus"`
	// Evidence is absent from the oldest genesis files. See Upgrade.
	Evidence Evidence `json:"evidence,omitempty"`
	// SampleSize is k, the number of validators that one round asks.
	SampleSize int `json:"sample_size"`
	// Theta is the share of the roster that a quorum must exceed.
	Theta float64 `json:"theta"`
	// Epsilon bounds the probability that one test passes on a claim backed by at most Theta.
	Epsilon float64 `json:"epsilon"`
	// QueryRate caps a validator's queries a second.
	QueryRate int `json:"query_rate"`
	// Proposers is the number of validators that race at every height. More than 1 costs latency
	// and CPU; it exists to make conflicting transfers meet in rival blocks. See journal/transfer-path.md.
	Proposers int `json:"proposers"`
	// ShortTerms bounds a degraded proposer's harm by a term of 4 heights, instead of fencing it. That spares the
	// takeover's ballot of votes. It is off because every change of term moves the transfers' routes, which costs
	// latency while all is well. Turn it on in the simulator to compare the two. See journal/sick-proposers.md.
	ShortTerms bool `json:"short_terms,omitempty"`
	// BlockTransfers caps the transfers of one block. It is absent from the genesis files of releases 1 to 3. See Upgrade.
	BlockTransfers int `json:"max_block_transfers,omitempty"`
	// OpenedAccounts caps the accounts that transactions open. Upgrade replaces 0 by MaxOpenedAccounts.
	OpenedAccounts int `json:"max_opened_accounts,omitempty"`
	// Verify is the mode that the network was created with. Release 4 wrote VerifyBudgeted unasked, so later ones
	// obey only VerifyAll. A genesis file omits VerifyShared, which release 4 would refuse.
	Verify Verification `json:"verify,omitempty"`
	// SignatureBudget is the most signatures a second for which each validator verifies whole blocks.
	SignatureBudget int `json:"signature_budget,omitempty"`
	// Depth is D: the longest undecided chain, and the delay of a roster change and of a digest.
	Depth uint64 `json:"depth"`
	// SnapshotInterval is the greatest number of blocks between snapshots: each of its multiples has one.
	SnapshotInterval uint64 `json:"snapshot_interval"`
	// A multiple of SnapshotStep, unless that is 0, also has one if the blocks since the last have SnapshotBytes.
	SnapshotStep  uint64 `json:"snapshot_step,omitempty"`
	SnapshotBytes uint64 `json:"snapshot_bytes,omitempty"`
	// ExtraSnapshotDelay gives validators more blocks in which to hash a large state.
	ExtraSnapshotDelay uint64 `json:"extra_snapshot_delay,omitempty"`
	// EvictionTimeoutMs is how long a validator may be silent before a proposer evicts it.
	EvictionTimeoutMs int `json:"eviction_timeout_ms"`
}

// DefaultParameters returns the settings of the reference network.
func DefaultParameters() Parameters {
	return Parameters{
		Consensus: Locking, Evidence: SampledEvidence, SampleSize: 10, Theta: 0.55, Epsilon: 1e-22, QueryRate: 130,
		Proposers: 1, BlockTransfers: DefaultBlockTransfers, Depth: 32, SnapshotInterval: 1024, EvictionTimeoutMs: 60_000,
		Verify: VerifyShared, SignatureBudget: DefaultSignatureBudget,
	}
}

// Upgrade returns the parameters that a network runs with. A genesis without Evidence has k, ε and the
// query rate for unpooled tests, so the defaults replace them. The locking rule replaces the classic one.
func (p Parameters) Upgrade() Parameters {
	if defaults := DefaultParameters(); p.Evidence == "" {
		p.Evidence, p.SampleSize, p.QueryRate, p.Epsilon = defaults.Evidence, defaults.SampleSize, defaults.QueryRate, min(p.Epsilon, defaults.Epsilon)
	}
	if p.Consensus == "classic" {
		p.Consensus = Locking
	}
	p.Verify, p.SignatureBudget = cmp.Or(p.Verify, VerifyShared), cmp.Or(p.SignatureBudget, DefaultSignatureBudget)
	p.BlockTransfers, p.OpenedAccounts = cmp.Or(p.BlockTransfers, DefaultBlockTransfers), cmp.Or(p.OpenedAccounts, MaxOpenedAccounts)
	return p
}

// EvictionTimeout returns EvictionTimeoutMs as a duration.
func (p Parameters) EvictionTimeout() time.Duration {
	return time.Duration(p.EvictionTimeoutMs) * time.Millisecond
}

// Validate returns an error that names every violated inequality.
func (p Parameters) Validate() error {
	var violations []error
	require := func(holds bool, format string, arguments ...any) {
		if !holds {
			violations = append(violations, fmt.Errorf(format, arguments...))
		}
	}
	require(p.Consensus == Locking, "consensus %q must be %q, since a rule without locks can fork", p.Consensus, Locking)
	require(p.Evidence == SampledEvidence || p.Evidence == CountedEvidence, "evidence %q must be %q or %q", p.Evidence, SampledEvidence, CountedEvidence)
	require(p.SampleSize >= 5 && p.SampleSize <= 64, "sample size %d must satisfy 5 <= k <= 64", p.SampleSize)
	require(p.Theta >= (1+ForgetfulShare)/2,
		"theta %g must satisfy 2*theta - 1 >= %g, so that two quorums share more validators than may forget", p.Theta, ForgetfulShare)
	require(p.Theta < 0.8, "theta %g must satisfy theta < 0.8, so that 80%% of the roster is a quorum", p.Theta)
	require(p.Epsilon > 0 && p.Epsilon <= 1e-12, "epsilon %g must satisfy 0 < epsilon <= 1e-12", p.Epsilon)
	require(p.QueryRate >= 2*p.SampleSize && p.QueryRate <= 10_000,
		"query rate %d must satisfy 2*k = %d <= rate <= 10000", p.QueryRate, 2*p.SampleSize)
	require(p.Proposers >= 1 && p.Proposers <= 8, "proposers %d must satisfy 1 <= proposers <= 8", p.Proposers)
	require(p.BlockTransfers >= MinBlockTransfers && p.BlockTransfers <= MaxBlockTransfers,
		"block transfers %d must satisfy %d <= transfers <= %d", p.BlockTransfers, MinBlockTransfers, MaxBlockTransfers)
	require(p.Verify.Validate() == nil, "%w", p.Verify.Validate())
	require(p.SignatureBudget >= 1, "signature budget %d must be at least 1 a second", p.SignatureBudget)
	require(p.OpenedAccounts >= 0 && p.OpenedAccounts <= MaxOpenedAccounts, "opened accounts %d must satisfy 1 <= accounts <= %d", p.OpenedAccounts, MaxOpenedAccounts)
	require(p.Depth >= 4 && p.Depth <= 64, "depth %d must satisfy 4 <= depth <= 64", p.Depth)
	require(p.SnapshotInterval > 2*p.Depth, "snapshot interval %d must exceed 2*depth = %d", p.SnapshotInterval, 2*p.Depth)
	if step := p.GetSnapshotStep(); p.SnapshotStep != 0 || p.ExtraSnapshotDelay != 0 {
		require(step > max(p.SnapshotDelay(), p.ExtraSnapshotDelay) && p.SnapshotInterval%step == 0,
			"snapshot step %d must exceed the snapshot delay %d, and divide the snapshot interval %d", step, p.SnapshotDelay(), p.SnapshotInterval)
	}
	require(p.EvictionTimeoutMs >= 3000, "eviction timeout %d ms must be at least 3000 ms", p.EvictionTimeoutMs)
	return errors.Join(violations...)
}

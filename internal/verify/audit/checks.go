package audit

type promiseIndex int

const (
	durability   promiseIndex = iota // P1
	agreement                        // P2
	latency                          // P3
	partitioning                     // P4
	freshness                        // P5
	promiseCount
)

var promiseTitles = [promiseCount]string{
	"final answers are durable",
	"nodes agree on one valid chain",
	"conflict-free transfers take at most 2 s",
	"a side without a quorum stalls, then resumes",
	"reads are served only after catching up",
}

// check is one way in which a promise can be violated or lack evidence. Its name appears in
// finding.Finding.Check, and the package comment describes it.
type check struct {
	promise promiseIndex
	name    string
}

// allChecks lets the tests require that each check is seen to affect a verdict.
var allChecks []check

func defineCheck(promise promiseIndex, name string) check {
	allChecks = append(allChecks, check{promise, name})
	return check{promise, name}
}

var (
	checkResultsFile    = defineCheck(durability, "results_file")
	checkAnswerInChain  = defineCheck(durability, "answer_in_chain")
	checkAnswerReadable = defineCheck(durability, "answer_readable")
	checkPrunedAnswer   = defineCheck(durability, "pruned_answer")
	checkAnsweredHeight = defineCheck(durability, "answered_height")
	checkRepeatedLookup = defineCheck(durability, "repeated_lookup")
	checkHistory        = defineCheck(durability, "history")
	checkDroppedBlocks  = defineCheck(durability, "dropped_blocks")

	checkHashLink     = defineCheck(agreement, "hash_link")
	checkChainPrefix  = defineCheck(agreement, "chain_prefix")
	checkDivergence   = defineCheck(agreement, "divergence")
	checkForgery      = defineCheck(agreement, "forgery")
	checkDigest       = defineCheck(agreement, "digest")
	checkOutcome      = defineCheck(agreement, "outcome")
	checkDoubleSpend  = defineCheck(agreement, "double_spend")
	checkBalance      = defineCheck(agreement, "balance")
	checkAccountTable = defineCheck(agreement, "account_table")
	checkNextNonce    = defineCheck(agreement, "next_nonce")
	checkStoredBlock  = defineCheck(agreement, "stored_block")
	checkSupply       = defineCheck(agreement, "supply")
	checkRuleVersion  = defineCheck(agreement, "rule_version")

	checkLatencyLimit    = defineCheck(latency, "latency_limit")
	checkConflictLatency = defineCheck(latency, "conflict_latency")
	checkExpiredNonce    = defineCheck(latency, "expired_nonce")

	checkStall      = defineCheck(partitioning, "stall")
	checkResumption = defineCheck(partitioning, "resumption")

	checkFirstRead = defineCheck(freshness, "first_read")
	checkReadOrder = defineCheck(freshness, "read_order")
)

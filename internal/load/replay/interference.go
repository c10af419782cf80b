package replay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// A generated load predicts each answer, which assumes that nobody else uses its accounts. A lease
// binds only snownet's own loads, so an unexpected answer is wrong only if the chain has no other
// client's transfer that explains it. The prediction of funds also assumes a built-in rule version,
// since any other may charge a fee.

// interferenceTimeout bounds the search of the chain. What it has not explained by then is wrong.
const interferenceTimeout = time.Minute

// suspicionKey separates the answers of one sender that depend on its balance from the others.
type suspicionKey struct {
	account        uint32
	dependsOnFunds bool
}

// suspicion is the unexpected answers with one suspicionKey.
type suspicion struct {
	count uint64
	// first is the first such row, and message describes its answer.
	first   *trackedRow
	message string
}

// recordUnexpected records an answer that is wrong unless another client used the row's accounts.
func (t *tracker) recordUnexpected(row *trackedRow, message string) {
	key := suspicionKey{row.From, row.Reason == client.ReasonInsufficientFunds || row.Kind == results.KindOverdraft && row.Status == results.Accepted}
	if t.suspicions[key] == nil {
		t.suspicions[key] = &suspicion{first: row, message: message}
	}
	t.suspicions[key].count++
}

// explainSuspicions removes the suspicions that another client's transfer in block explains, and
// returns the number of their answers.
func (t *tracker) explainSuspicions(block client.Block, load *generatedLoad) (count uint64) {
	for _, transfer := range block.Transfers {
		payment := chain.Payment(transfer.Payment)
		if transfer.Reason == client.ReasonNonceConflict || load.hasPlannedNonce(payment.NonceKey()) && !t.foreignWinners[chain.Payment(transfer.GetSignedPayment())] {
			continue
		}
		for _, key := range [...]suspicionKey{{payment.From, false}, {payment.From, true}, {payment.To, true}} {
			// A credit matters only to an overdraft, which it can make affordable.
			if found := t.suspicions[key]; found != nil && (key.account == payment.From || found.first.Kind == results.KindOverdraft) {
				count += found.count
				delete(t.suspicions, key)
			}
		}
	}
	return count
}

// listSuspicionKeys returns the keys in the order of their first answers.
func (t *tracker) listSuspicionKeys() []suspicionKey {
	return slices.SortedFunc(maps.Keys(t.suspicions), func(x, y suspicionKey) int {
		first, second := t.suspicions[x].first, t.suspicions[y].first
		return cmp.Or(cmp.Compare(first.Height, second.Height), cmp.Compare(first.Index, second.Index))
	})
}

// explainFees removes the suspicions about funds that began at a height with hasOwnRules, and returns the
// number of their answers. Rule versions only grow, so it bisects the heights.
func (t *tracker) explainFees(hasOwnRules func(height uint64) bool) (count uint64) {
	keys := slices.DeleteFunc(t.listSuspicionKeys(), func(key suspicionKey) bool { return !key.dependsOnFunds })
	for _, key := range keys[sort.Search(len(keys), func(index int) bool { return hasOwnRules(t.suspicions[keys[index]].first.Height) }):] {
		count += t.suspicions[key].count
		delete(t.suspicions, key)
	}
	return count
}

// convertSuspicions counts the remaining suspicions as violations.
func (t *tracker) convertSuspicions() {
	for _, key := range t.listSuspicionKeys() {
		found := t.suspicions[key]
		t.recordViolation(found.first, "%s", found.message)
		t.summary.ViolationCount += found.count - 1
	}
	clear(t.suspicions)
}

// hasOwnRules reports whether the block at height has a rule version above chain.Rules2. If it cannot be read, the nodes' status decides.
func (r *run) hasOwnRules(ctx context.Context, height uint64) bool {
	for block, err := range r.ledger.StreamBlocks(ctx, height, height) {
		if err == nil {
			return block.RuleVersion > uint8(chain.Rules2)
		}
	}
	return r.ledger.HasSeenOwnRules()
}

// resolveSuspicions searches the blocks of the run for fees and for other clients' transfers.
func (r *run) resolveSuspicions(ctx context.Context) {
	t := r.tracker
	if len(t.suspicions) == 0 {
		return
	}
	defer t.convertSuspicions()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), interferenceTimeout)
	defer cancel()
	if count := t.explainFees(func(height uint64) bool { return r.hasOwnRules(ctx, height) }); count > 0 {
		r.addWarning("%d answers differ from the plan, which knows no fee of a rule version above %d; `snownet audit --rules` checks them", count, chain.Rules2)
	}
	if len(t.suspicions) == 0 {
		return
	}
	r.options.ReportProgress("searching blocks %d to %d for the cause of unexpected answers", t.startHeight+1, t.answeredHeight)
	for block, err := range r.ledger.StreamBlocks(ctx, t.startHeight+1, t.answeredHeight) {
		if err != nil {
			r.addWarning("another client may have caused the unexpected answers, but the chain could not be searched: %v", err)
		} else if t.summary.Interfered += t.explainSuspicions(block, r.load.(*generatedLoad)); len(t.suspicions) == 0 {
			break
		}
	}
	if t.summary.Interfered > 0 {
		r.addWarning("%d answers differ from the plan, because another client used the load's accounts; reserve its accounts with `snownet up --client-accounts`",
			t.summary.Interfered)
	}
}

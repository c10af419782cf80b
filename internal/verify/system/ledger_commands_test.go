package system

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/verify/audit"
	"rowena.example/snownet/internal/verify/finding"
)

// The commands pay from the accounts from clientAccountCount on, so that they share no nonce with the SDK's clients.
const (
	commandAccountCount = accountCount - clientAccountCount
	replayRowCount      = 12
	uncheckedExitStatus = 3
)

// ledgerUse is what the test knows of one operator's use of the ledger. The world's mutex guards it.
type ledgerUse struct {
	// answered is the block of the operator's last final answer in this episode.
	answered client.Position
	// hasDroppedAnswer is set once a recovery of this operator has dropped that block.
	hasDroppedAnswer bool
}

func listLedgerCommands() []action {
	return []action{
		{name: "transfer", weight: 3, run: func(w *world, random *rand.Rand) { w.runTransfer(random, drawElement(random, w.operators...)) }},
		{name: "export", weight: 2, run: (*world).runExport},
		{name: "replay", weight: 3, run: (*world).runReplay},
		{name: "audit-outage", weight: 5, isExclusive: true, needsIntactLabels: true, run: (*world).auditOutage},
		{name: "audit", weight: 2, run: func(w *world, random *rand.Rand) {
			w.runAudit(drawElement(random, w.operators...), "--follow", "--probe-rate=0", "--duration", drawFaultDuration(random).String())
		}},
	}
}

func drawCommandAccount(random *rand.Rand) string {
	return fmt.Sprint(clientAccountCount + random.IntN(commandAccountCount))
}

// decodeOutput reports whether the command has printed a document, which it may also do before it fails.
func (c *command) decodeOutput(document any) bool {
	return json.Unmarshal([]byte(c.stdout.String()), document) == nil
}

func (c *command) hasSucceeded() bool { return isClosed(c.Exited()) && c.Wait() == 0 }

// mayLedgerCommandFail reports whether a lost block or a dropped answer can make a command fail on a healthy network.
func (w *world) mayLedgerCommandFail() bool {
	return readLocked(w, func() bool { return w.blocks.mayHaveLoss() || w.chain.mayHaveDroppedAnswers() })
}

// runTransfer sends a payment, and then reads a balance, which must not be older than the answer.
func (w *world) runTransfer(random *rand.Rand, operator *computer) {
	var receipt struct {
		client.Result
		client.Payment
	}
	arguments := []string{"transfer", "--from", drawCommandAccount(random), "--to", fmt.Sprint(random.IntN(clientAccountCount)), "--amount", fmt.Sprint(1 + random.IntN(100)), "--timeout=10s"}
	w.operate(random, operation{arguments: arguments, operator: operator, mayFail: w.mayLedgerCommandFail(), handleExit: func(finished *command) {
		if finished.decodeOutput(&receipt) && receipt.IsFinal() {
			w.claimResult(finished.String(), receipt.Payment, receipt.Result)
			w.runLocked(func() {
				operator.ledgerUse.answered = client.Position{Epoch: receipt.Position.Epoch, Height: receipt.Height}
			})
		}
	}})
	var account client.Account
	if read := w.startCommand(operator, "balance", drawCommandAccount(random), "--timeout=10s"); read.wait() && read.decodeOutput(&account) {
		if w.claimBalance(read.String(), account); receipt.IsFinal() && account.Position.Epoch == receipt.Position.Epoch && account.AcceptedHeight < receipt.Height {
			w.fail("P5", "%s has read at height %d, after an answer at height %d", read, account.AcceptedHeight, receipt.Height)
		}
	} else if episode := w.getEpisode(); episode.actionCount == 1 && !episode.hasDiskFault && !episode.needsOperator && !episode.hasCrashedAgent && !w.mayLedgerCommandFail() {
		w.fail("command", "%s has failed on a healthy network: %s", read, read.getErrorText())
	}
}

// readRows returns the rows of a CSV file, each by the names of its columns.
func (w *world) readRows(path string) (rows []map[string]string) {
	contents, err := os.ReadFile(path)
	w.requireSuccess(err)
	records, err := csv.NewReader(strings.NewReader(string(contents))).ReadAll()
	w.requireSuccess(err)
	for index := 1; index < len(records); index++ {
		row := map[string]string{}
		for column, name := range records[0] {
			row[name] = records[index][column]
		}
		rows = append(rows, row)
	}
	return rows
}

// claimInEpoch checks a command's output that names no block ID, unless the chain's epoch is no longer epoch.
func (w *world) claimInEpoch(promise string, finished *command, epoch uint32, height uint64, check func(*referenceChain) error) {
	if w.waitUntil(settleTimeout, func() bool { return readLocked(w, w.chain.getHeight) >= height }) {
		w.runLocked(func() {
			if w.chain.getEpoch() != epoch || w.chain.getHeight() < height || w.episode.destroyedDiskCount > 0 {
				return
			} else if err := check(&w.chain); err != nil {
				w.failLocked(promise, "%s has succeeded, but %v", finished, err)
			}
			w.chain.checkedCount++
		})
	}
}

// runExport compares the exported balances with the reference.
func (w *world) runExport(random *rand.Rand) {
	operator, epoch := drawElement(random, w.operators...), readLocked(w, w.chain.getEpoch)
	path := filepath.Join(operator.Root, fmt.Sprint(random.Uint32(), ".csv"))
	w.operate(random, operation{arguments: []string{"ledger", "export", path, "--timeout=20s"}, operator: operator, mayFail: w.mayLedgerCommandFail(), handleExit: func(finished *command) {
		w.checkExportedBalances(finished, path, epoch)
	}})
}

func (w *world) checkExportedBalances(finished *command, path string, epoch uint32) {
	var summary struct{ Height uint64 }
	if !finished.hasSucceeded() || !finished.decodeOutput(&summary) {
		return
	}
	var balances []string
	for _, row := range w.readRows(path) {
		balances = append(balances, row["balance"])
	}
	w.claimInEpoch("P5", finished, epoch, summary.Height, func(c *referenceChain) error {
		if expected := c.getBlock(summary.Height).balances; fmt.Sprint(balances) != fmt.Sprint(expected) {
			return fmt.Errorf("it has the balances %v at height %d, expected %v", balances, summary.Height, expected)
		}
		return nil
	})
}

// writeTrace returns the path of a new trace of replayRowCount funded payments.
func (w *world) writeTrace(random *rand.Rand, operator *computer) string {
	path, trace := filepath.Join(operator.Root, fmt.Sprint(random.Uint32(), ".csv")), "from,to,amount\n"
	for range replayRowCount {
		trace += fmt.Sprintf("%s,%d,%d\n", drawCommandAccount(random), random.IntN(clientAccountCount), 1+random.IntN(100))
	}
	w.requireSuccess(os.WriteFile(path, []byte(trace), 0o600))
	return path
}

// runReplay sends a trace, compares its results with the reference, and has them audited.
func (w *world) runReplay(random *rand.Rand) {
	operator, epoch := drawElement(random, w.operators...), readLocked(w, w.chain.getEpoch)
	tracePath := w.writeTrace(random, operator)
	resultsPath := tracePath + ".results"
	arguments := []string{"replay", tracePath, "--rate", drawElement(random, "2", "20"), "--results", resultsPath, "--drain-timeout=20s"}
	w.operate(random, operation{arguments: arguments, operator: operator, mayFail: w.mayLedgerCommandFail(), handleExit: func(finished *command) {
		if !finished.hasSucceeded() {
			return
		}
		rows := w.readRows(resultsPath)
		if len(rows) != replayRowCount {
			w.fail("command", "%s has written %d results, expected %d", finished, len(rows), replayRowCount)
		}
		for _, row := range rows {
			parseColumn := func(name string) uint64 {
				value, _ := strconv.ParseUint(row[name], 10, 64) // The comparison fails for a malformed value.
				return value
			}
			w.claimInEpoch("P1", finished, epoch, parseColumn("height"), func(c *referenceChain) error {
				decided := c.outcomes[nonceKey{uint32(parseColumn("from")), parseColumn("nonce")}]
				isEqual := uint64(decided.To) == parseColumn("to") && decided.Amount == parseColumn("amount") && decided.height == parseColumn("height")
				if row["status"] == client.StatusAccepted && (!isEqual || decided.Status != client.StatusAccepted) {
					return fmt.Errorf("it has the row %v, and the chain %+v", row, decided)
				}
				return nil
			})
		}
		w.runAudit(operator, "--results", resultsPath)
	}})
}

// runAudit fails if the audit reports a violation of P1 or P2 that no fault explains. It reports whether P1 has failed.
// The audit does not know the test's faults, so its verdicts on the other promises do not count.
func (w *world) runAudit(operator *computer, flags ...string) (hasFailedP1, hasReport bool) {
	var report audit.Report
	finished := w.startCommand(operator, append([]string{"audit", "--timeout=2m"}, flags...)...)
	if finished.wait(); !finished.decodeOutput(&report) || len(report.Promises) == 0 {
		return false, false
	}
	isExplained := readLocked(w, func() bool {
		return w.chain.mayHaveDroppedAnswers() || w.blocks.mayHaveLoss() || w.episode.destroyedDiskCount > 0 || w.hasRunFaultyRelease
	})
	for _, promise := range report.Promises {
		if promise.Verdict == finding.Fail && (promise.ID == "P1" || promise.ID == "P2") && !isExplained {
			w.fail("command", "%s reports a violation of %s on a correct chain: %v", finished, promise.ID, promise.Violations)
		}
		hasFailedP1 = hasFailedP1 || promise.ID == "P1" && promise.Verdict == finding.Fail
	}
	return hasFailedP1, true
}

// auditOutage stalls the chain during a replay, by a cause that the audit can know, and then restarts the nodes.
// The audit must report no violation.
func (w *world) auditOutage(random *rand.Rand) {
	if !w.hasWholeHistory() || readLocked(w, func() bool { return w.hasRunFaultyRelease || w.hasNewRules }) {
		return
	}
	operator, running := w.operators[0], shuffleSlice(random, w.listRunningNodes())
	resultsPath, victims := w.writeTrace(random, operator)+".results", running[:(len(running)+1)/2]
	var names []string
	for _, victim := range victims {
		names = append(names, victim.config.Name)
	}
	w.requireOperator()
	endExemption := w.exemptFromLatency()
	defer endExemption()
	replay := w.startCommand(operator, "replay", strings.TrimSuffix(resultsPath, ".results"), "--rate=3", "--results", resultsPath, "--drain-timeout=4s")
	w.sleep(time.Second + drawDuration(random, time.Second))
	cause := drawElement(random, "crash", "crash", "reboot", "kill", "pause", "partition")
	w.writeLine("test", "%s of %v", cause, names)
	for _, victim := range victims {
		if cause == "reboot" && w.hostCount > 0 {
			victim.Machine.CutPower()
		} else if cause == "crash" || cause == "reboot" {
			victim.Signal(killSignal)
		}
	}
	isLogged := cause != "crash" && cause != "reboot"
	if isLogged {
		w.requireCommand(operator, append([]string{"fault", cause}, names...)...)
	}
	replay.wait()
	w.waitForAgents(w.listHosts(false))
	w.sleep(stopCheckDelay)
	if random.IntN(3) == 0 {
		w.startCommand(operator, append([]string{"fault", "pause"}, names...)...).wait()
	}
	w.requireCommand(operator, "down")
	w.requireCommand(operator, "up")
	w.restoreHealth()
	w.requireNoViolation(w.startCommand(operator, "audit", "--results", resultsPath))
}

// requireNoViolation permits only a pass, or a lack of evidence.
func (w *world) requireNoViolation(started *command) {
	if !started.wait() && w.ctx.Err() == nil && started.Wait() != uncheckedExitStatus {
		w.fail("command", "%s has failed: %s", started, started.stdout.String())
	}
}

// noteRecovery records whether an episode's first recovery has dropped the last answer of its operator.
func (w *world) noteRecovery(operator *computer, finished *command) {
	var report struct {
		StartsEpoch bool `json:"starts_epoch"`
		Epoch       uint32
		Height      uint64
	}
	if finished.decodeOutput(&report) && report.StartsEpoch {
		w.checkDroppedCount(operator)
		w.runLocked(func() {
			use := &operator.ledgerUse
			use.hasDroppedAnswer = use.hasDroppedAnswer || w.episode.recoveryCount == 1 && use.answered.Epoch < report.Epoch && use.answered.Height >= report.Height
		})
	}
}

// checkDroppedCount fails if the last recovery of operator has logged dropped blocks in an episode that has lost no disk.
func (w *world) checkDroppedCount(operator *computer) {
	contents, _ := os.ReadFile(filepath.Join(operator.directory, "events.jsonl")) // A power loss may have removed it.
	var last events.Event
	for line := range bytes.Lines(contents) {
		var event events.Event
		if json.Unmarshal(line, &event) == nil && event.Action == events.Recover {
			last = event
		}
	}
	if episode := w.getEpisode(); last.DroppedBlockCount > 0 && episode.destroyedDiskCount == 0 && !episode.hasDiskFault && !w.hasRivalBranch.Load() {
		w.fail("command", "the recovery of %s has logged %d dropped blocks, although no disk was lost", operator.Name, last.DroppedBlockCount)
	}
}

// checkLedgerCommands runs on a healthy network. The audit of an operator whose recovery has dropped its answer must fail.
func (w *world) checkLedgerCommands() {
	for _, operator := range slices.Compact(slices.Clone(w.operators)) {
		var hasDroppedAnswer, mayHaveDroppedAnswers bool
		w.runLocked(func() {
			hasDroppedAnswer, mayHaveDroppedAnswers = operator.ledgerUse.hasDroppedAnswer, w.chain.mayHaveDroppedAnswers()
			operator.ledgerUse = ledgerUse{}
		})
		if w.ctx.Err() != nil || !statefile.Exists(filepath.Join(operator.directory, "network.json")) {
			continue
		}
		if hasDroppedAnswer || w.random.IntN(8) == 0 {
			if hasFailedP1, hasReport := w.runAudit(operator); hasDroppedAnswer && hasReport && !hasFailedP1 {
				w.fail("command", "the audit of %s does not fail P1, although its recovery has dropped one of its answers", operator.Name)
			}
		}
		if mayHaveDroppedAnswers && statefile.Exists(filepath.Join(operator.directory, "leases")) {
			w.startCommand(operator, "acknowledge").wait()
		}
	}
}

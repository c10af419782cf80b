package audit

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/verify/finding"
)

// progressRowCount is the number of rows between two calls of answerLog.reportProgress.
const progressRowCount = 1024

// answer is a row of the results file, or the result of one of the audit's own probe transfers.
type answer struct {
	results.Row
	isProbe bool
}

// answerLog is what clients sent and got back. It holds only a summary in memory, and scans its
// sources again for each check.
type answerLog struct {
	path   string
	probes *spool[results.Row]
	// rows holds the parsed file, in batches of progressRowCount.
	rows spool[[]results.Row]

	reportProgress func(format string, arguments ...any)
	scanCount      int

	rowCount     uint64
	lowestHeight uint64 // 0 if no row has a height
	hasTimes     bool
	// The client waited for a pending row without abandoned_unix_ms at least until lastUnixMs, the
	// latest time in any row, and at most until the file was modified.
	lastUnixMs, modifiedUnixMs int64
	// The conflicts in a file that has no kind column. They grow with the number of conflicts.
	contestedNonces   map[chain.NonceKey]bool
	overdrawnAccounts map[uint32]bool
}

// readAnswerLog summarizes the results file at path, which may be "". After an error the log holds
// the probes and the rows before the error. A file in which every ID has another genesis hash is an
// error, and contributes no rows.
func readAnswerLog(path string, genesisHash chain.Hash, probes *spool[results.Row], reportProgress func(string, ...any)) (*answerLog, error) {
	log := &answerLog{path: path, probes: probes, reportProgress: reportProgress, contestedNonces: map[chain.NonceKey]bool{}, overdrawnAccounts: map[uint32]bool{}}
	if path == "" {
		return log, nil
	}
	if info, err := os.Stat(path); err == nil {
		log.modifiedUnixMs = info.ModTime().UnixMilli()
	}
	pendingPayments := map[chain.NonceKey]chain.Payment{}
	isOtherNetwork := true
	// replays has the number of scheduled rows of each replay in the file, by its start height and, for a trace, that number.
	replays, countedRowCount := map[[2]uint64]uint64{}, uint64(0)
	var batch []results.Row
	err := results.ScanFile(path, func(row results.Row) error {
		batch = append(batch, row)
		if log.rowCount++; log.rowCount%progressRowCount == 0 {
			log.rows.appendValue(batch)
			batch = batch[:0]
			reportProgress("read %d rows of the results file", log.rowCount)
		}
		if isOtherNetwork {
			_, isSameNetwork, err := chain.ParseID(row.ID, genesisHash)
			isOtherNetwork = err == nil && !isSameNetwork
		}
		if row.ScheduledRowCount > 0 {
			key := [2]uint64{row.StartHeight, row.ScheduledRowCount}
			if row.Expected.Outcome == "" {
				key[1] = 0 // A generated load's number grows from line to line.
			}
			replays[key] = max(replays[key], row.ScheduledRowCount)
			countedRowCount++
		}
		log.hasTimes = log.hasTimes || row.SentUnixMilli != 0 || row.AbandonedUnixMilli != 0
		log.lastUnixMs = max(log.lastUnixMs, row.SentUnixMilli, row.ResentUnixMilli, row.AnsweredUnixMilli)
		if row.Height != 0 {
			log.lowestHeight = min(cmp.Or(log.lowestHeight, row.Height), row.Height)
		}
		switch key := row.NonceKey(); {
		case row.Kind != "":
		case row.Status == results.Rejected && row.Reason == client.ReasonInsufficientFunds:
			log.overdrawnAccounts[row.From] = true
		case row.Status == results.Rejected:
			log.contestedNonces[key] = true
		case row.Status == results.Pending:
			if other, ok := pendingPayments[key]; ok && other != row.Payment {
				log.contestedNonces[key] = true
			}
			pendingPayments[key] = row.Payment
		}
		return nil
	})
	if len(batch) > 0 {
		log.rows.appendValue(batch)
	}
	if isOtherNetwork && log.rowCount > 0 {
		log.rows.closeFile()
		return &answerLog{path: path, probes: probes}, fmt.Errorf("%s is from another network, since no ID in it has this genesis hash: pass that network's --dir, or replay again", path)
	}
	if err == nil && log.rowCount == 0 {
		err = fmt.Errorf("%s has no rows", path)
	}
	var scheduledRowCount uint64
	for _, count := range replays {
		scheduledRowCount += count
	}
	if err == nil && countedRowCount < scheduledRowCount {
		err = fmt.Errorf("%s has only %d of its %d scheduled rows: the replay was interrupted, or the file was cut off", path, countedRowCount, scheduledRowCount)
	}
	return log, err
}

// scanAnswers visits the summarized rows of the file, and then the probes.
func (l *answerLog) scanAnswers(visit func(answer)) error {
	l.scanCount++
	visitedCount := 0
	err := l.rows.scanValues(func(batch []results.Row) {
		for _, row := range batch {
			visit(answer{Row: row})
		}
		visitedCount += len(batch)
		l.reportProgress("checked %d of %d rows of the results file, in pass %d", visitedCount, l.rowCount, l.scanCount)
	})
	if err != nil {
		return err
	}
	return l.probes.scanValues(func(row results.Row) { visit(answer{Row: row, isProbe: true}) })
}

// isConflictFree reports whether P3 covers the transfer. A rejection is checked against the chain,
// where it always has a cause, so a rejected transfer had a conflict whatever its kind says.
func (l *answerLog) isConflictFree(answer answer) bool {
	switch {
	case answer.Status != results.Accepted && answer.Status != results.Pending:
		return false
	case answer.Kind != "":
		return answer.Kind == results.KindFree
	}
	return !l.contestedNonces[answer.NonceKey()] && !l.overdrawnAccounts[answer.From]
}

func (a answer) isFinal() bool { return a.Status == results.Accepted || a.Status == results.Rejected }

// formatLabel identifies the answer in a message.
func (a answer) formatLabel() string {
	source := "row"
	if a.isProbe {
		source = "probe"
	}
	return fmt.Sprintf("%s %d (%s)", source, a.Index, a.Describe())
}

// getLocation returns the answer's row in the results file, and the time at which it was sent.
func (a answer) getLocation() finding.Location {
	location := finding.Location{Node: a.Node, Height: a.Height}
	if !a.isProbe {
		location.Row = new(a.Index)
	}
	if a.SentUnixMilli != 0 {
		location.Time = time.UnixMilli(a.SentUnixMilli)
	}
	return location
}

// answerTally counts the answers that lack the same evidence, and keeps the first as an example.
type answerTally struct {
	count uint64
	first answer
}

func (t *answerTally) addAnswer(answer answer) {
	if t.count++; t.count == 1 {
		t.first = answer
	}
}

func (t *answerTally) addTally(other answerTally) {
	if t.count == 0 {
		t.first = other.first
	}
	t.count += other.count
}

// recordMissingEvidence records description, which follows the count, unless the tally is empty.
func (t *answerTally) recordMissingEvidence(findings *findings, check check, description string) {
	if t.count > 0 {
		findings.recordMissingEvidence(check, t.first.getLocation(), "%d %s; the first is %s", t.count, description, t.first.formatLabel())
	}
}

// getClockMargin returns how much later than recorded the answer may have arrived by the audit's
// clock, in milliseconds. A results file may have been timed on other hosts.
func (a answer) getClockMargin() int64 {
	if a.isProbe {
		return 0
	}
	return 100
}

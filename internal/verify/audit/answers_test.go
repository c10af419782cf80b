package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/verify/finding"
)

func TestResultsThatLackScheduledRowsAreIncomplete(t *testing.T) {
	n := newHealthyNetwork(t)
	setScheduledRowCount := func(count int) {
		for index := range n.rows {
			n.rows[index].ScheduledRowCount = uint64(count)
		}
	}
	setScheduledRowCount(len(n.rows))
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)
	setScheduledRowCount(len(n.rows) + 1)
	checkIncomplete(t, n.runAudit(), durability, "the replay was interrupted")
}

func TestGeneratedLoadNeedsItsGreatestScheduledRowCount(t *testing.T) {
	n := newHealthyNetwork(t)
	for index := range n.rows {
		n.rows[index].ScheduledRowCount = uint64(index + 1)
	}
	assert.Equal(t, finding.Pass, n.runAudit().Verdict)
	n.rows[len(n.rows)-1].ScheduledRowCount++
	checkIncomplete(t, n.runAudit(), durability, "the replay was interrupted")
}

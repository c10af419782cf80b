package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansOfTheResultsFileReportProgress(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows = slices.Repeat(n.rows[:1], progressRowCount)
	auditor := n.newAuditor(Options{})
	var lines []string
	auditor.lastProgressTime = time.Time{}
	auditor.findings.reportProgress = func(format string, arguments ...any) {
		lines, auditor.lastProgressTime = append(lines, fmt.Sprintf(format, arguments...)), time.Time{}
	}
	runAuditor(t, auditor)
	require.Contains(t, lines, "read 1024 rows of the results file")
	require.Contains(t, lines, "checked 1024 of 1024 rows of the results file, in pass 1")
}

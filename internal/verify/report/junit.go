package report

import (
	"encoding/xml"
	"io"
	"strings"

	"rowena.example/snownet/internal/verify/finding"
)

type junitSuites struct {
	XMLName xml.Name   `xml:"testsuites"`
	Suite   junitSuite `xml:"testsuite"`
}

type junitSuite struct {
	Name         string      `xml:"name,attr"`
	TestCount    int         `xml:"tests,attr"`
	FailureCount int         `xml:"failures,attr"`
	ErrorCount   int         `xml:"errors,attr"`
	SkippedCount int         `xml:"skipped,attr"`
	Seconds      float64     `xml:"time,attr"`
	Timestamp    string      `xml:"timestamp,attr"`
	Cases        []junitCase `xml:"testcase"`
}

type junitCase struct {
	Name      string        `xml:"name,attr"`
	ClassName string        `xml:"classname,attr"`
	Failure   *junitOutcome `xml:"failure"`
	Error     *junitOutcome `xml:"error"`
	Skipped   *junitOutcome `xml:"skipped"`
	Output    string        `xml:"system-out,omitempty"`
}

type junitOutcome struct {
	Message string `xml:"message,attr"`
	Text    string `xml:",chardata"`
}

// writeJUnit writes a failed check as a failure, one that lacks evidence as an error, and one that
// did not apply as skipped.
func (r *Run) writeJUnit(output io.Writer) error {
	suite := junitSuite{Name: r.Name, TestCount: len(r.Checks), Seconds: r.Total.EndSeconds, Timestamp: r.StartedAt.Format("2006-01-02T15:04:05")}
	for _, check := range r.Checks {
		testCase := junitCase{Name: check.Name, ClassName: r.Name + "." + string(check.Group)}
		lines := []string{check.Detail}
		for _, found := range check.Findings {
			lines = append(lines, r.FormatFinding(check, found))
		}
		// Some viewers show only the message, and others only the body.
		switch outcome := (&junitOutcome{lines[min(1, len(lines)-1)], strings.Join(lines, "\n")}); {
		case check.Verdict == finding.Fail:
			testCase.Failure = outcome
			suite.FailureCount++
		case check.IsEvidenceMissing:
			testCase.Error = outcome
			suite.ErrorCount++
		case check.Verdict == finding.Unchecked:
			testCase.Skipped = outcome
			suite.SkippedCount++
		default:
			testCase.Output = check.Detail
		}
		suite.Cases = append(suite.Cases, testCase)
	}
	if _, err := io.WriteString(output, xml.Header); err != nil {
		return err
	}
	encoder := xml.NewEncoder(output)
	encoder.Indent("", "  ")
	return encoder.Encode(junitSuites{Suite: suite})
}

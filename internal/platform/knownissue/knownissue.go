// Package knownissue marks the tests of open bugs as expected failures.
//
// Such a test runs its case like any other, and a failed set-up fails it. Only the assertion of
// the correct behavior goes through ExpectFailure.
package knownissue

import "testing"

// ExpectFailure takes the result of asserting the correct behavior: violation describes the
// difference, and is nil if the behavior was correct. The test passes while the bug shows and fails
// once it does not, so a fix must turn the call into an ordinary assertion. issueName is the bug's
// name in the README's known issues.
func ExpectFailure(t testing.TB, issueName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not occur: if it is fixed, assert the correct behavior directly and remove it from the README", issueName)
		return
	}
	t.Logf("expected failure, known issue %q: %v", issueName, violation)
}

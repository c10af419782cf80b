package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

func TestWithdrawalVoidsARequestInAnUndecidedBlock(t *testing.T) {
	r := newRollout(t, 3)
	r.acceptBlock(r.listAnnouncements(r.upgraded, r.validators)...)
	request, withdrawal := r.listRequest(nextRules), r.listRequest(chain.Rules2)
	r.acceptBlock(request...)
	r.acceptBlock(withdrawal...)
	var violation error
	if inForce := r.upgraded.Schedule.InForce; inForce != chain.Rules2 {
		require.Equal(t, nextRules, inForce)
		violation = fmt.Errorf("version %d is in force, although it was withdrawn before its block was accepted", inForce)
	}
	knownissue.ExpectFailure(t, "rule-request-in-undecided-block", violation)
}

package conformance_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/verify/finding"
)

// The status still names version 2, while a transfer is already rejected for a fee of the block's version.
func TestViolationIsJudgedByTheRuleVersionOfItsBlock(t *testing.T) {
	network, node := startNetwork(t, 1000)
	suite := openSuite(t, network)
	for pairIndex, blockVersion := range []string{"2", "3"} {
		result := suite.RunNamedCheck(t.Context(), "self_transfer", startProxy(t, node, func(path string, answer *response) {
			if strings.HasPrefix(path, "/v1/transfers") {
				answer.body = strings.ReplaceAll(answer.body, `"status":"accepted"`, `"status":"rejected","reason":"insufficient_funds"`)
			} else if strings.HasPrefix(path, "/v1/blocks") {
				answer.body = strings.ReplaceAll(answer.body, `"rule_version":2`, `"rule_version":`+blockVersion)
			}
		}), 1+pairIndex)
		require.Equal(t, blockVersion == "2", result.Verdict == finding.Fail, result.Message)
		require.Equal(t, blockVersion == "3", result.IsSkipped, result.Message)
	}
}

func TestCanceledCheckDoesNotBlameItsNode(t *testing.T) {
	network, node := startNetwork(t, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := openSuite(t, network).RunNamedCheck(ctx, "self_transfer", startProxy(t, node, func(path string, _ *response) {
		if strings.HasPrefix(path, "/v1/accounts") {
			cancel()
		}
	}), 1)
	require.Equal(t, finding.Unchecked, result.Verdict)
	require.Contains(t, result.Message, "the check was canceled")
}

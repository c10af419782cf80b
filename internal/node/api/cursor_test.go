package api_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/knownissue"
)

// startPaidChain returns a chain of six blocks, each with one payment to account 2.
func startPaidChain(t *testing.T) *apitest.Network {
	network := apitest.StartForTest(t, 1)
	for nonce := range uint64(6) {
		_, err := client.New(network.Nodes[0].URL).Submit(t.Context(), network.Sign(1, 2, 1, nonce), 0)
		require.NoError(t, err)
		network.AcceptBlock()
	}
	return network
}

// readStatementAfter uses a new Client, so only the cursor names a chain.
func readStatementAfter(t *testing.T, network *apitest.Network, cursor string) (client.StatementPage, *client.Error) {
	page, err := client.New(network.Nodes[0].URL).GetStatement(t.Context(), 2, cursor, 0)
	apiError, isNodeError := errors.AsType[*client.Error](err)
	require.Equal(t, err != nil, isNodeError, "%v", err)
	return page, apiError
}

func TestCursorOfAReplacedChainNamesWhereToContinue(t *testing.T) {
	original := startPaidChain(t)
	page, _ := readStatementAfter(t, original, "")
	recovered := original.StartFork(t, 3, 7)
	recoveredPage, _ := readStatementAfter(t, recovered, "")
	for name, test := range map[string]struct {
		network              *apitest.Network
		cursor               string
		expectedCommonHeight uint64
		expectedFromHeight   uint64
	}{
		"dropped entry":                {recovered, page.Transfers[4].Cursor, 3, 4},
		"end of the page":              {recovered, page.NextCursor, 3, 4},
		"kept entry of a dropped page": {recovered, page.Transfers[1].Cursor, 3, 2},
		"two recoveries":               {recovered.StartFork(t, 4, 8), page.NextCursor, 3, 4},
		"abandoned epoch":              {original.StartFork(t, 5, 8), recoveredPage.NextCursor, 0, 1},
		"fork within an epoch":         {original.StartFork(t, 5, 0), page.NextCursor, 0, 1},
		"cursor of release 4":          {recovered, "5-1", 3, 4},
	} {
		_, failure := readStatementAfter(t, test.network, test.cursor)
		require.ErrorIs(t, failure, client.ErrChainReplaced, name)
		resumed, resumeFailure := readStatementAfter(t, test.network, failure.ResumeCursor)
		require.Nil(t, resumeFailure, name)
		require.Equal(t, []uint64{test.expectedCommonHeight, test.expectedFromHeight}, []uint64{failure.CommonHeight, resumed.FromHeight}, name)
	}
	recovered.Nodes[0].SetHealth(client.HealthStalled)
	_, failure := readStatementAfter(t, recovered, "5-1")
	require.Equal(t, client.CodeUnavailable, failure.Code)
}

func TestCursorWorksOnEveryChainThatHasItsBlocks(t *testing.T) {
	original := startPaidChain(t)
	page, _ := readStatementAfter(t, original, "")
	for network, cursors := range map[*apitest.Network][]string{
		original:                    {"5-1", page.NextCursor},
		original.StartFork(t, 6, 7): {"5-1", page.NextCursor, page.Transfers[0].Cursor},
		original.StartFork(t, 3, 7): {"3-1", "4-0", "99-0"},
	} {
		for _, cursor := range cursors {
			_, failure := readStatementAfter(t, network, cursor)
			require.Nil(t, failure, cursor)
		}
	}
}

func TestNewCursorsHaveNoPositionBesideRelease4(t *testing.T) {
	network := startPaidChain(t).StartFork(t, 3, 7)
	named, _ := readStatementAfter(t, network, "")
	network.Nodes[0].SetRelease4Peer(true)
	for cursor, expected := range map[string]string{"": "5-0", "4-1": "5-0", named.NextCursor: fmt.Sprint("5-0-", named.Position)} {
		page, failure := readStatementAfter(t, network, cursor)
		require.Nil(t, failure, cursor)
		require.Equal(t, expected, page.NextCursor)
	}
}

func TestCursorWithoutAProofIsUnavailableUnlessItsBlockIsDiscarded(t *testing.T) {
	network := startPaidChain(t)
	page, _ := readStatementAfter(t, network, "")
	network.AcceptBlock()
	network.AcceptBlock()
	network.Nodes[0].SetAncestryError(api.ErrUnavailable)
	_, failure := readStatementAfter(t, network, page.NextCursor)
	require.Equal(t, client.CodeUnavailable, failure.Code)
	network.Prune(7)
	_, failure = readStatementAfter(t, network, page.NextCursor)
	require.Equal(t, client.CodePruned, failure.Code)
}

// A node cannot tell such a cursor from a request to begin at that block.
func TestShortCursorAtABlockReportsAReplacedChain(t *testing.T) {
	original := startPaidChain(t)
	original.Nodes[0].SetRelease4Peer(true)
	page, _ := readStatementAfter(t, original, "")
	var violation error
	if _, failure := readStatementAfter(t, original.StartFork(t, 3, 7), page.NextCursor); failure == nil {
		violation = fmt.Errorf("cursor %s skips the heights from 4 on of the new chain", page.NextCursor)
	}
	knownissue.ExpectFailure(t, "short-cursor-names-no-chain", violation)
}

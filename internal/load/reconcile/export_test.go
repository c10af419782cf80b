package reconcile

import (
	"bytes"
	"encoding/csv"
	"io"
	"iter"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
)

// generateBlocks yields blocks of uneven sizes whose transfers have consecutive amounts, and then finalErr unless it is nil.
func generateBlocks(blockCount int, finalErr error) iter.Seq2[client.Block, error] {
	return func(yield func(client.Block, error) bool) {
		var amount uint64
		for index := range blockCount {
			block := client.Block{Transfers: make([]client.BlockTransfer, index*index%7*40)}
			for position := range block.Transfers {
				block.Transfers[position].Amount, amount = amount, amount+1
			}
			if !yield(block, nil) {
				return
			}
		}
		if finalErr != nil {
			yield(client.Block{}, finalErr)
		}
	}
}

func TestExportedTransfersKeepTheOrderOfTheChain(t *testing.T) {
	var output bytes.Buffer
	rowCount, err := writeTransfers(&output, generateBlocks(3*maxEncodedAhead, nil), chain.Hash{}, &customers.Mapping{})
	require.NoError(t, err)
	rows, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	require.NotZero(t, rowCount)
	require.Len(t, rows, int(rowCount)+1)
	require.Equal(t, "amount", rows[0][6])
	for index, row := range rows[1:] {
		require.Equal(t, strconv.Itoa(index), row[6])
	}
}

func TestExportReportsAFailedBlockStream(t *testing.T) {
	_, err := writeTransfers(io.Discard, generateBlocks(2*maxEncodedAhead, io.ErrUnexpectedEOF), chain.Hash{}, &customers.Mapping{})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

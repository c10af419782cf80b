package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strconv"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/tabular"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

const (
	transfersHeader = "height,time,proposer,id,from,to,amount,nonce,status,reason,from_name,to_name,decimal_amount,reference,kind,public_key\n"
	// maxEncodedAhead bounds the blocks whose rows are in memory. A full block's rows take 3 MB.
	maxEncodedAhead = 16
)

// ExportSummary describes an exported file.
type ExportSummary struct {
	Path     string `json:"file"`
	RowCount uint64 `json:"rows"`
	// Height is the height of the balances, or of the last block.
	Height uint64 `json:"height"`
}

func formatInteger[T uint32 | uint64](value T) string { return strconv.FormatUint(uint64(value), 10) }

// ExportBalances writes every account's balance at height, or at the accepted height if that is 0, and its newest public key
// unless the directory derives that. publicKeys has those of the genesis. `up --balances` reads the file.
func ExportBalances(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping, publicKeys map[uint32]chain.PublicKey, path string, height uint64) (ExportSummary, error) {
	balances, height, err := readAllBalances(ctx, ledger, publicKeys, height)
	if err != nil {
		return ExportSummary{}, err
	}
	return ExportSummary{path, uint64(len(balances)), height}, tabular.ReplaceFile(path, func(records *csv.Writer) error {
		header := []string{"account", "balance", "name", "decimal_balance"}
		if len(publicKeys) > 0 {
			header = append(header, "public_key")
		}
		_ = records.Write(header) // ReplaceFile reports any failed write.
		for index, balance := range balances {
			account := uint32(index)
			_ = records.Write([]string{formatInteger(account), formatInteger(balance), tabular.EscapeText(mapping.GetName(account)), mapping.FormatAmount(balance), publicKeys[account].String()}[:len(header)])
		}
		return nil
	})
}

// readAllBalances is ReadBalancesAt for the accounts that exist at the returned height. It adds the keys up to that to publicKeys.
func readAllBalances(ctx context.Context, ledger *ledgerclient.Client, publicKeys map[uint32]chain.PublicKey, height uint64) ([]uint64, uint64, error) {
	count, err := ledger.CountAccounts(ctx)
	if err != nil {
		return nil, 0, err
	}
	balances, height, err := ledger.ReadBalancesAt(ctx, accountset.NewPrefix(count), height)
	if err != nil {
		return nil, 0, err
	}
	reader, err := ledger.OpenReader(ctx)
	if err != nil {
		return nil, 0, err
	}
	reader.MinHeight, count = max(reader.MinHeight, height), ledger.Genesis.AccountCount
	changes, err := reader.ListAccountChanges(ctx, client.AccountChangeFilter{})
	for _, change := range changes {
		if change.Height <= height {
			publicKeys[change.To], count = change.PublicKey, max(count, int(change.To)+1)
		}
	}
	if err == nil && count > len(balances) { // Accounts were opened after they were counted.
		return ledger.ReadBalancesAt(ctx, accountset.NewPrefix(count), height)
	}
	return balances[:min(count, len(balances))], height, err
}

// ExportTransfers writes the transfers of the blocks from fromHeight to toHeight, or to the accepted
// height if that is 0.
func ExportTransfers(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping, path string, fromHeight, toHeight uint64) (ExportSummary, error) {
	reader, err := ledger.OpenReader(ctx)
	if err != nil {
		return ExportSummary{}, err
	}
	summary := ExportSummary{Path: path, Height: cmp.Or(toHeight, reader.MinHeight)}
	if last := max(fromHeight, summary.Height); last > reader.MinHeight {
		return summary, fmt.Errorf("height %d is above the accepted height, %d", last, reader.MinHeight)
	}
	err = tabular.ReplaceEncodedFile(path, func(output io.Writer) (err error) {
		summary.RowCount, err = writeTransfers(output, ledger.StreamBlocks(ctx, fromHeight, summary.Height), ledger.Genesis.Hash, mapping)
		return err
	})
	return summary, err
}

// writeTransfers encodes up to maxEncodedAhead blocks concurrently, and writes their rows in the order of blocks.
func writeTransfers(output io.Writer, blocks iter.Seq2[client.Block, error], genesisHash chain.Hash, mapping *customers.Mapping) (rowCount uint64, err error) {
	if _, err := io.WriteString(output, transfersHeader); err != nil {
		return 0, err
	}
	var encoders sync.WaitGroup
	defer encoders.Wait()
	var queue []chan []byte
	writeQueued := func(remainingCount int) (err error) {
		for ; len(queue) > remainingCount && err == nil; queue = queue[1:] {
			_, err = output.Write(<-queue[0])
		}
		return err
	}
	for block, err := range blocks {
		if err := cmp.Or(err, writeQueued(maxEncodedAhead-1)); err != nil {
			return 0, err
		}
		rows := make(chan []byte, 1)
		encoders.Go(func() { rows <- encodeTransfers(block, genesisHash, mapping) })
		queue, rowCount = append(queue, rows), rowCount+uint64(len(block.Transfers))
	}
	return rowCount, writeQueued(0)
}

func encodeTransfers(block client.Block, genesisHash chain.Hash, mapping *customers.Mapping) []byte {
	const typicalRowSize = 192
	rows := bytes.NewBuffer(make([]byte, 0, typicalRowSize*len(block.Transfers)))
	records := csv.NewWriter(rows)
	height, proposer := formatInteger(block.Height), tabular.EscapeText(cmp.Or(block.ProposerName, block.Proposer))
	blockTime := ""
	if block.TimeUnixMs != 0 {
		blockTime = time.UnixMilli(block.TimeUnixMs).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	for _, transfer := range block.Transfers {
		_ = records.Write([]string{ // A write to a bytes.Buffer cannot fail.
			height, blockTime, proposer, chain.Payment(transfer.GetSignedPayment()).FormatID(genesisHash),
			formatInteger(transfer.From), formatInteger(transfer.To), formatInteger(transfer.Amount), formatInteger(transfer.Nonce), transfer.Status, transfer.Reason,
			tabular.EscapeText(mapping.GetName(transfer.From)), tabular.EscapeText(mapping.GetName(transfer.To)), mapping.FormatAmount(transfer.Amount), formatInteger(transfer.Reference),
			transfer.Kind, transfer.PublicKey.String(),
		})
	}
	records.Flush()
	return rows.Bytes()
}

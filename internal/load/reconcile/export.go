package reconcile

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"strconv"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/tabular"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/accountset"
)

// ExportSummary describes an exported file.
type ExportSummary struct {
	Path     string `json:"file"`
	RowCount uint64 `json:"rows"`
	// Height is the height of the balances, or of the last block.
	Height uint64 `json:"height"`
}

func formatInteger[T uint32 | uint64](value T) string { return strconv.FormatUint(uint64(value), 10) }

// ExportBalances writes every account's balance at height, or at the accepted height if that is 0.
// `up --balances` reads the file.
func ExportBalances(ctx context.Context, ledger *ledgerclient.Client, mapping *customers.Mapping, path string, height uint64) (ExportSummary, error) {
	balances, height, err := ledger.ReadBalancesAt(ctx, accountset.NewPrefix(ledger.Genesis.AccountCount), height)
	if err != nil {
		return ExportSummary{}, err
	}
	return ExportSummary{path, uint64(len(balances)), height}, tabular.ReplaceFile(path, func(records *csv.Writer) error {
		_ = records.Write([]string{"account", "balance", "name", "decimal_balance"}) // ReplaceFile reports any failed write.
		for account, balance := range balances {
			_ = records.Write([]string{strconv.Itoa(account), formatInteger(balance), tabular.EscapeText(mapping.GetName(uint32(account))), mapping.FormatAmount(balance)})
		}
		return nil
	})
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
	err = tabular.ReplaceFile(path, func(records *csv.Writer) error {
		_ = records.Write([]string{ // The next Write, or ReplaceFile, reports an error.
			"height", "time", "proposer", "id", "from", "to", "amount", "nonce", "status", "reason", "from_name", "to_name", "decimal_amount", "reference",
		})
		for block, err := range ledger.StreamBlocks(ctx, fromHeight, summary.Height) {
			if err == nil {
				err = writeTransfers(records, block, ledger.Genesis.Hash, mapping)
			}
			if err != nil {
				return err
			}
			summary.RowCount += uint64(len(block.Transfers))
		}
		return nil
	})
	return summary, err
}

func writeTransfers(records *csv.Writer, block client.Block, genesisHash chain.Hash, mapping *customers.Mapping) error {
	blockTime := ""
	if block.TimeUnixMs != 0 {
		blockTime = time.UnixMilli(block.TimeUnixMs).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	for _, transfer := range block.Transfers {
		err := records.Write([]string{
			formatInteger(block.Height), blockTime, tabular.EscapeText(cmp.Or(block.ProposerName, block.Proposer)), chain.Payment(transfer.Payment).FormatID(genesisHash),
			formatInteger(transfer.From), formatInteger(transfer.To), formatInteger(transfer.Amount), formatInteger(transfer.Nonce), transfer.Status, transfer.Reason,
			tabular.EscapeText(mapping.GetName(transfer.From)), tabular.EscapeText(mapping.GetName(transfer.To)), mapping.FormatAmount(transfer.Amount), formatInteger(transfer.Reference),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

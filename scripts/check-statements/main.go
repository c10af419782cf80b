// Command check-statements compares the statements of accounts with a scan of every block, through a node's HTTP API.
//
//	go run ./scripts/check-statements http://127.0.0.1:10001 100 5000 999999
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
)

type row struct {
	client.BlockTransfer
	height uint64
	index  int
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: check-statements API_URL ACCOUNT...")
	}
	if err := checkStatements(context.Background(), client.New(os.Args[1]), os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func checkStatements(ctx context.Context, node *client.Client, arguments []string) error {
	var accounts []uint32
	for _, argument := range arguments {
		account, err := strconv.ParseUint(argument, 10, 32)
		if err != nil {
			return err
		}
		accounts = append(accounts, uint32(account))
	}
	first, err := node.GetStatement(ctx, accounts[0], "", 1)
	if err != nil {
		return err
	}
	scanned, err := scanChain(ctx, node, accounts, first.AcceptedHeight)
	if err != nil {
		return err
	}
	for _, account := range accounts {
		rows, durations, err := readStatement(ctx, node, account, first.AcceptedHeight)
		if err != nil {
			return err
		}
		expected := slices.DeleteFunc(slices.Clone(scanned), func(r row) bool { return r.From != account && r.To != account })
		if !slices.Equal(rows, expected) {
			return fmt.Errorf("the statement of account %d has %d transfers, and differs from the scan's %d", account, len(rows), len(expected))
		}
		slices.Sort(durations)
		fmt.Printf("account %d: %d transfers equal the scan of %d blocks; a page takes %s, at most %s\n",
			account, len(rows), first.AcceptedHeight, durations[len(durations)/2], durations[len(durations)-1])
	}
	return nil
}

// scanChain returns the transfers from or to accounts, with one stream of blocks for each two cores.
func scanChain(ctx context.Context, node *client.Client, accounts []uint32, lastHeight uint64) ([]row, error) {
	parts := make([][]row, min(lastHeight, uint64(1+runtime.GOMAXPROCS(0)/2)))
	group, ctx := errgroup.WithContext(ctx)
	for part, count := uint64(0), uint64(len(parts)); part < count; part++ {
		group.Go(func() error {
			for block, err := range node.StreamBlocks(ctx, lastHeight*part/count+1, lastHeight*(part+1)/count) {
				if err != nil {
					return err
				}
				for index, transfer := range block.Transfers {
					if slices.Contains(accounts, transfer.From) || slices.Contains(accounts, transfer.To) {
						parts[part] = append(parts[part], row{transfer, block.Height, index})
					}
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(parts...), err
}

// readStatement also returns the duration of each page.
func readStatement(ctx context.Context, node *client.Client, account uint32, lastHeight uint64) (rows []row, durations []time.Duration, err error) {
	for page := (client.StatementPage{}); page.ThroughHeight < lastHeight; {
		startedAt := time.Now()
		if page, err = node.GetStatement(ctx, account, page.NextCursor, 0); err != nil {
			return nil, nil, err
		}
		durations = append(durations, time.Since(startedAt).Round(10*time.Microsecond))
		for _, transfer := range page.Transfers {
			if transfer.Height <= lastHeight {
				rows = append(rows, row{client.BlockTransfer{Payment: transfer.Payment, Status: transfer.Status, Reason: transfer.Reason}, transfer.Height, transfer.Index})
			}
		}
	}
	return rows, durations, nil
}

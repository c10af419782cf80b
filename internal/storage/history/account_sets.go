package history

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage"
)

// Every followed statement needs every new block. So the second scan of a block lists its accounts, and the statements of all others skip it.
const (
	// The sets have one to two times accountsPerGeneration elements: 8 MB at most, and twice the blocks that an archive may not have indexed yet.
	accountsPerGeneration = 1 << 20
	// accountSetOverhead is the weight of a set apart from its elements.
	accountSetOverhead = 32
)

// storedBlockKey names a block whose bytes never change.
type storedBlockKey struct {
	holder  *segment
	ordinal int
}

// scanNextBlock adds the block at statement.Next, and returns the number of bytes that it scanned for that.
func (h *History) scanNextBlock(statement *chain.Statement) (size int, err error) {
	height, confirmed := statement.Next.Height, *h.confirmed.Load()
	return readAtHeight(h, height, func(holder *segment, ordinal int) (int, error) {
		if err := holder.verifyLinks(); err != nil {
			return 0, err
		} else if !h.isChecked(height, confirmed) {
			return 0, storage.ErrUnchecked
		}
		key := storedBlockKey{holder, ordinal}
		accounts, wasScanned := h.accountSets.FindValue(key)
		if _, hasAccount := slices.BinarySearch(accounts, statement.Account); accounts != nil && !hasAccount {
			statement.SkipTo(height + 1)
			return 0, nil
		}
		return holder.getPayloadSize(ordinal), h.visitCachedPayload(holder, ordinal, func(payload []byte) (err error) {
			if !wasScanned {
				h.accountSets.StoreValue(key, nil, accountSetOverhead)
			} else if accounts == nil {
				if accounts, err = listAccounts(payload); err != nil {
					return err
				}
				h.accountSets.StoreValue(key, accounts, accountSetOverhead+len(accounts))
			}
			return addPayload(statement, payload)
		})
	})
}

// listAccounts returns the senders and receivers of a block in ascending order. The result is not nil.
func listAccounts(payload []byte) ([]uint32, error) {
	var accounts []uint32
	_, err := scanPayload(payload, func(_ int, use chain.NonceUse) bool {
		accounts = append(accounts, use.Payment.From, use.GetReceiver())
		return true
	})
	slices.Sort(accounts)
	return append([]uint32{}, slices.Compact(accounts)...), err
}

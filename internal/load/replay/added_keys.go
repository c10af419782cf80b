package replay

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// A receiver can come to need its key after a replay has begun, so a resume accepts its trace with the column to_key appended.
// The key changes a row's ID but not its nonce, so the row is still paid at most once. One that the chain has without a key keeps that form.

// hashWithoutKeyColumn returns the SHA-256 of the file at path without its last column, or zero unless that column is to_key.
func hashWithoutKeyColumn(path string) (chain.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return chain.Hash{}, err
	}
	defer func() { _ = file.Close() }() // It is only read.
	hash, reader := sha256.New(), bufio.NewReader(file)
	for isHeader := true; ; isHeader = false {
		line, err := reader.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return chain.Hash{}, err
		}
		fields := bytes.TrimRight(line, "\r\n")
		if isHeader && !bytes.HasSuffix(fields, []byte(",to_key")) {
			return chain.Hash{}, nil
		}
		hash.Write(fields[:max(0, bytes.LastIndexByte(fields, ','))])
		hash.Write(line[len(fields):])
		if err != nil {
			return chain.Hash(hash.Sum(nil)), nil
		}
	}
}

func removeReceiverKey(payment chain.Payment) chain.Payment {
	payment.PublicKey = chain.PublicKey{}
	return payment
}

// findKeylessUses returns the transfers without a key, and without their references, that have used the nonce of a row with one.
func (r *run) findKeylessUses(ctx context.Context, source *trace.Trace, recorded, current ledgerclient.AccountTable) (map[chain.Payment]bool, error) {
	if len(source.ReceiverKeys) == 0 {
		return nil, nil
	}
	var keys []chain.NonceKey
	err := r.visitRecordedRows(ctx, source, recorded, nil, func(row plannedRow) error {
		if !row.payment.PublicKey.IsZero() && row.payment.Nonce < current.NextNonces[row.payment.From] {
			keys = append(keys, row.payment.NonceKey())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	uses := map[chain.Payment]bool{}
	return uses, r.ledger.LookUpNonces(ctx, slices.Values(keys), func(use ledgerclient.NonceUse) {
		if use.State == ledgerclient.NonceUsed && use.PublicKey.IsZero() {
			uses[removeReference(use.Payment)] = true
		}
	})
}

// chooseForm removes the key of payment if the chain has it without one.
func (l *recordedLoad) chooseForm(payment chain.Payment) chain.Payment {
	if keyless := removeReceiverKey(payment); l.keylessUses[removeReference(keyless)] {
		return keyless
	}
	return payment
}

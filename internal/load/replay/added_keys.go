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
// The key changes a row's ID but not its nonce, so the row is still paid at most once. One that the chain has, with or without a key, keeps that form.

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

// usedForms has the receiver key, or zero, of transfers on the chain, by their fields without the key and the reference.
type usedForms map[chain.Payment]chain.PublicKey

func (f usedForms) addUse(use ledgerclient.NonceUse) {
	if use.State == ledgerclient.NonceUsed && !use.IsAccountChange() {
		f[removeReference(removeReceiverKey(use.Payment))] = use.PublicKey
	}
}

// chooseForm adds or removes the key of payment if the chain has it in the other form.
func (f usedForms) chooseForm(payment chain.Payment) chain.Payment {
	if key, isUsed := f[removeReference(removeReceiverKey(payment))]; isUsed && (key.IsZero() || payment.PublicKey.IsZero()) {
		payment.PublicKey = key
	}
	return payment
}

// findUsedForms looks up the used nonces of the rows to opened accounts, which another run may have sent in the other form.
func (r *run) findUsedForms(ctx context.Context, source *trace.Trace, recorded, current ledgerclient.AccountTable) (usedForms, error) {
	isOpened := func(receiver uint32) bool { return int(receiver) >= r.ledger.Genesis.AccountCount }
	if len(source.ReceiverKeys) == 0 && !isOpened(source.HighestKeylessReceiver) {
		return nil, nil
	}
	var keys []chain.NonceKey
	err := r.visitRecordedRows(ctx, source, recorded, nil, func(row plannedRow) error {
		if isOpened(row.payment.To) && row.payment.Nonce < current.NextNonces[row.payment.From] {
			keys = append(keys, row.payment.NonceKey())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	forms := usedForms{}
	return forms, r.ledger.LookUpNonces(ctx, slices.Values(keys), forms.addUse)
}

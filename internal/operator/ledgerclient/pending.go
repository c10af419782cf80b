package ledgerclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
)

// An account's balance and next nonce ignore pending transfers, so the next holder of a lease first
// sends them again and waits for their answers. That also fills the gaps that lost ones left.
//
// The file of pending transfers belongs to leaseVersion, and is a sequence of big-endian records:
//
//	from(4) to(4) amount(8) nonce(8)
//
// The file of checksums has the 8-byte CRC-64 of each record, in any order, and is written first.
//
// Neither is synced, since each has to outlast only its process. If the machine loses it, the next
// load sees the transfers as another client's.
const (
	pendingExtension = ".pending"
	pendingSize      = 24
	// settleTimeout is the longest wait for the next answer to an earlier holder's transfers.
	settleTimeout = 5 * time.Second
)

func encodePayments(payments []chain.Payment) []byte {
	data := make([]byte, 0, len(payments)*pendingSize)
	for _, payment := range payments {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, payment.From), payment.To)
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, payment.Amount), payment.Nonce)
	}
	return data
}

// AddPending must precede the first send of payments, so that it also covers a killed command.
func (l *Lease) AddPending(payments []chain.Payment) error {
	if l.pendingFile == nil {
		return l.SetPending(payments)
	}
	if err := appendRecords(l.checksumFile, encodeChecksums(payments)); err != nil {
		return err
	}
	if err := appendRecords(l.pendingFile, encodePayments(payments)); err != nil {
		return err
	}
	l.pendingCount += len(payments)
	return nil
}

// GetPendingCount returns the number of transfers that the next holder would send again.
func (l *Lease) GetPendingCount() int { return l.pendingCount }

// SetPending forgets every transfer but payments. The heights of their answers must be recorded.
func (l *Lease) SetPending(payments []chain.Payment) error {
	if err := l.PreparePending(payments); err != nil {
		return err
	}
	return l.CommitPending(len(payments), nil)
}

// PreparePending is the slow part of SetPending, and has no effect before CommitPending. Once the lease
// has had a pending transfer, it may run concurrently with AddPending.
func (l *Lease) PreparePending(payments []chain.Payment) error {
	err := writeReplacement(l.getPath(checksumExtension), encodeChecksums(payments))
	if err == nil {
		err = writeReplacement(l.getPath(pendingExtension), encodePayments(payments))
	}
	return l.removeReplacementsOnError(err)
}

// CommitPending forgets every transfer but the preparedCount of PreparePending, and added.
func (l *Lease) CommitPending(preparedCount int, added []chain.Payment) error {
	err := commitReplacement(&l.checksumFile, l.getPath(checksumExtension), encodeChecksums(added))
	if err == nil {
		err = commitReplacement(&l.pendingFile, l.getPath(pendingExtension), encodePayments(added))
	}
	if err == nil {
		l.pendingCount = preparedCount + len(added)
	}
	return l.removeReplacementsOnError(err)
}

// removeReplacementsOnError returns err.
func (l *Lease) removeReplacementsOnError(err error) error {
	if err != nil {
		// A file that stays is overwritten by the next attempt.
		_, _ = os.Remove(l.getPath(checksumExtension+replacementExtension)), os.Remove(l.getPath(pendingExtension+replacementExtension))
	}
	return err
}

// orderResends deletes those of abandoned whose fixed nonce is below NextNonce: no command chooses such a nonce, and it may have
// no answer while the archive nodes are down. It returns the others, stably sorted by fixed nonce and with loads last,
// so that an interrupted resend never raises NextNonce above a nonce that is still to be sent.
func (c *Client) orderResends(ctx context.Context, abandoned []*Lease) (remaining []*Lease, _ error) {
	openReader := sync.OnceValues(func() (*Reader, error) { return c.OpenReader(ctx) })
	nonces := map[*Lease]uint64{}
	for _, lease := range abandoned {
		if nonces[lease] = math.MaxUint64; lease.record.HasFixedNonce {
			payments, err := lease.readPending()
			if err != nil {
				return nil, err
			}
			if len(payments) > 0 {
				reader, err := openReader()
				if err != nil {
					return nil, err
				}
				account, err := reader.ReadAccount(ctx, payments[0].From)
				if err != nil {
					return nil, err
				}
				if nonces[lease] = payments[0].Nonce; nonces[lease] < account.NextNonce {
					if err := lease.removeFiles(); err != nil {
						return nil, err
					}
					continue
				}
			}
		}
		remaining = append(remaining, lease)
	}
	slices.SortStableFunc(remaining, func(a, b *Lease) int { return cmp.Compare(nonces[a], nonces[b]) })
	return remaining, nil
}

// settlePending returns once every pending transfer of an abandoned lease is decided. After a
// failure, the lease lists only those that are still unanswered.
func (l *Lease) settlePending(ctx context.Context) error {
	c := l.client
	payments, err := l.readPending()
	if err != nil || len(payments) == 0 {
		return err
	}
	if _, err := c.OpenReader(ctx); err != nil {
		return err
	}
	c.ReportProgress("sending %d transfers again that an earlier command left without an answer", len(payments))
	unanswered, height, err := c.resendPayments(ctx, payments)
	if err == nil {
		err = c.RecordHeight(ctx, height)
	}
	if err != nil || len(unanswered) == 0 {
		return err
	}
	if err := l.SetPending(unanswered); err != nil {
		return err
	}
	return errors.Join(l.pendingFile.Close(), busyError{fmt.Errorf(
		"%d transfers that %s left pending are still undecided; see `snownet status`, or delete %s to ignore them",
		len(unanswered), l.record.Holder, l.getPath(pendingExtension))})
}

// resendPayments submits payments and waits until none has been answered for settleTimeout. It
// returns those without an answer, and the greatest height in an answer.
func (c *Client) resendPayments(ctx context.Context, payments []chain.Payment) (unanswered []chain.Payment, height uint64, err error) {
	signer, err := c.NewSigner()
	if err != nil {
		return nil, 0, err
	}
	pool, err := c.openPool(ctx)
	if err != nil {
		return nil, 0, err
	}
	var mutex sync.Mutex
	isAnswered, answerCount, answered := make([]bool, len(payments)), 0, make(chan struct{}, 1)
	for index, transfer := range signPayments(signer, payments) {
		err = errors.Join(err, pool.Submit(transfer, "", func(answer client.Answer) {
			mutex.Lock()
			defer mutex.Unlock()
			// A refusal of this submission says nothing about the earlier holder's.
			isAnswered[index], height = answer.Err == nil, max(height, answer.Height)
			if answerCount++; answerCount == len(payments) {
				close(answered)
			} else if len(answered) == 0 {
				answered <- struct{}{}
			}
		}))
	}
	for isWaiting := true; isWaiting; {
		select {
		case _, isWaiting = <-answered:
		case <-time.After(settleTimeout):
			isWaiting = false
		case <-ctx.Done():
			isWaiting = false
		}
	}
	pool.Close()
	for index, payment := range payments {
		if !isAnswered[index] {
			unanswered = append(unanswered, payment)
		}
	}
	return unanswered, height, err
}

// signPayments signs on all cores.
func signPayments(signer *keys.Signer, payments []chain.Payment) []client.Transfer {
	transfers := make([]client.Transfer, len(payments))
	for index, payment := range payments {
		transfers[index].Payment = client.Payment(payment)
	}
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(transfers, len(transfers)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for index := range chunk {
				chunk[index].Signature = signer.Sign(chain.Payment(chunk[index].Payment)).Signature
			}
		})
	}
	workers.Wait()
	return transfers
}

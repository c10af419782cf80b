package system

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"rowena.example/snownet/client"
)

// The openings come from openerAccount, with nonces that its other client never reaches.
const openerAccount, firstOpeningNonce = 0, 1 << 20

// TestAccountChanges is TestSeeds with a further client, which opens accounts and replaces their keys.
func TestAccountChanges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var owner *accountOwner
			found := runWorld(t, seed, func(w *world) {
				owner = &accountOwner{world: w, nextNonce: firstOpeningNonce}
				w.workers.Go(owner.run)
				for range *episodeCount {
					w.runEpisode(w.drawActions())
				}
			})
			if found != nil {
				t.Errorf("seed %d: %s", seed, found)
			} else if t.Logf("%d accounts were opened and given a second key", owner.finishedCount); owner.finishedCount == 0 {
				t.Errorf("seed %d: no account got its second key", seed)
			}
		})
	}
}

// accountKey is a key that a block has given an account.
type accountKey struct {
	key         client.PublicKey
	firstHeight uint64
}

// findKeyInForce returns the zero key for that of the genesis, and false if account has none at height.
func (b referenceBlock) findKeyInForce(account uint32, height uint64) (key client.PublicKey, isFound bool) {
	isFound = account < accountCount
	for _, given := range b.keys[account] {
		if given.firstHeight <= height {
			key, isFound = given.key, true
		}
	}
	return key, isFound
}

// findKeyRejection returns the reason for which the block at height must reject an account change whatever its funds, or "".
func (b referenceBlock) findKeyRejection(change client.BlockTransfer, height uint64) string {
	given := b.keys[change.From]
	switch {
	case change.Kind != client.KindSetKey || len(given) == 0:
		return ""
	case given[len(given)-1].firstHeight > height:
		return client.ReasonKeyPending
	case slices.ContainsFunc(given, func(earlier accountKey) bool { return earlier.key == change.PublicKey }):
		return client.ReasonKeyReused
	}
	return ""
}

// applyAccountChange gives b the account or the key of an accepted change of the block at height.
func (b *referenceBlock) applyAccountChange(change client.BlockTransfer, height, depth uint64) error {
	if change.Kind == client.KindOpenAccount {
		if int(change.To) != len(b.balances) {
			return fmt.Errorf("block %d opens account %d, expected %d", height, change.To, len(b.balances))
		}
		b.balances = append(b.balances, 0)
	}
	keys := map[uint32][]accountKey{}
	maps.Copy(keys, b.keys)
	keys[change.To], b.keys = append(slices.Clip(keys[change.To]), accountKey{change.PublicKey, height + depth}), keys
	return nil
}

// accountOwner takes one account after another through its life, with one transfer outstanding.
type accountOwner struct {
	*world
	nextNonce     uint64
	finishedCount int
}

// errAbandoned ends the life of an account whose opening or key a recovery may have dropped.
var errAbandoned = errors.New("the test has ended, or a disk was lost")

func (o *accountOwner) run() {
	for o.sleep(time.Second) {
		if err := o.openAndRotate(); err == nil {
			o.finishedCount++
		} else if !errors.Is(err, errAbandoned) && o.ctx.Err() == nil && !o.mayHaveLostAnswers() {
			o.fail("P1", "%v", err)
		}
	}
}

func (o *accountOwner) mayHaveLostAnswers() bool {
	return readLocked(o.world, func() bool {
		return o.episode.destroyedDiskCount > 0 || o.chain.mayHaveDroppedAnswers()
	})
}

// send returns a final result, which the reference chain checks, or the error of a refusal.
func (o *accountOwner) send(key ed25519.PrivateKey, payment client.Payment) (client.Result, error) {
	answer, err := o.clients.pool.Load().SubmitAndWait(o.ctx, o.clients.signer.Sign(key, payment))
	o.writeLine("owner", "%+v: %s %s at height %d, account %d, from %s, error %v", payment, answer.Status, answer.Reason, answer.Height, answer.Account, answer.Node, err)
	switch {
	case errors.Is(err, client.ErrPoolClosed), answer.Status == client.StatusPruned && payment.GetKind() == "":
		return answer.Result, errAbandoned
	case err != nil:
		return answer.Result, fmt.Errorf("%+v: %w", payment, err)
	case answer.Status != client.StatusAccepted:
		return answer.Result, fmt.Errorf("%+v is %s %s", payment, answer.Status, answer.Reason)
	}
	o.claimResult(answer.Node, payment, answer.Result)
	return answer.Result, nil
}

// resend requires that a payment keeps its result.
func (o *accountOwner) resend(key ed25519.PrivateKey, payment client.Payment, earlier client.Result) error {
	result, err := o.send(key, payment)
	if err == nil && (result.Height != earlier.Height || result.Account != earlier.Account) {
		return fmt.Errorf("%+v has height %d and account %d, but had %d and %d", payment, result.Height, result.Account, earlier.Height, earlier.Account)
	}
	return err
}

func (o *accountOwner) openAndRotate() error {
	_, oldKey, _ := ed25519.GenerateKey(nil)
	_, newKey, _ := ed25519.GenerateKey(nil)
	openerSeed := o.clients.seed.DeriveAccountSeed(openerAccount)
	openerKey, opening := ed25519.NewKeyFromSeed(openerSeed[:]), client.NewOpening(openerAccount, client.GetPublicKey(oldKey), 1000, o.nextNonce)
	o.nextNonce++
	opened, err := o.send(openerKey, opening)
	if err != nil {
		return err
	}
	replacement := client.NewKeyReplacement(opened.Account, client.GetPublicKey(newKey), 0)
	replaced, err := o.send(oldKey, replacement) // It waits for the first key.
	payment := client.Payment{From: opened.Account, To: openerAccount, Amount: 1}
	for result := replaced; err == nil; {
		if result.Height >= replaced.KeyHeight {
			return fmt.Errorf("%+v has height %d with a key that is replaced from %d", payment, result.Height, replaced.KeyHeight)
		}
		payment.Nonce++
		result, err = o.send(oldKey, payment)
	}
	if !client.HasCode(err, client.CodeKeyReplaced) || payment.Nonce == 0 {
		return err
	}
	if result, err := o.send(newKey, payment); err != nil {
		return err
	} else if result.Height < replaced.KeyHeight {
		return fmt.Errorf("%+v was refused, although block %d has it", payment, result.Height)
	}
	return errors.Join(o.resend(oldKey, replacement, replaced), o.resend(openerKey, opening, opened))
}

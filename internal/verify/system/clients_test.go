package system

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/httpclient"
	"rowena.example/snownet/internal/verify/system/machine"
)

const (
	readInterval = 300 * time.Millisecond
	readTimeout  = 3 * time.Second
	// These are the shares of the transfers, in percent.
	doubleSpendPercent, overdraftPercent = 6, 4
)

// submission is one transfer. Each account has one nonce outstanding at a time.
type submission struct {
	client.Transfer
	hasConflict bool
	submittedAt time.Time
	// result is set once it is final.
	result client.Result
}

// clients are the SDK's users, on a machine that reaches every node that is on.
type clients struct {
	startedAt  time.Time
	httpClient *http.Client
	// pool is replaced only if every node has moved.
	pool        atomic.Pointer[client.Pool]
	poolOptions client.PoolOptions
	signer      *client.Signer
	seed        keys.Seed
	// isIdle suspends the transfers.
	isIdle atomic.Bool

	// The world's mutex guards the remaining fields.
	nextNonces            [accountCount]uint64
	outstanding, answered []*submission
	// disturbedAt is the last time at which P3 did not apply.
	disturbedAt time.Time
	// slowest is the transfer that has waited longest while P3 applied, for maxTimedLatency.
	slowest         *submission
	maxTimedLatency time.Duration
	// late is the transfer that has violated P3, or nil.
	late *submission
}

func (c *clients) connectNode(target *nodeProcess) *client.Client {
	return client.New(target.getAPIURL()).WithHTTPClient(c.httpClient).WithoutChainChecks()
}

func (w *world) startClients() {
	self := w.clientMachine.Start(machine.Command{Arguments: []string{getBinaryPath(w.clientMachine, defaultRelease), clientProgram}})
	dialer, running := self.GetEnvironment().Transport, w.listRunningNodes()
	c := &clients{httpClient: httpclient.NewWithDialer(&http.Transport{IdleConnTimeout: 5 * time.Second}, dialer), startedAt: time.Now(), disturbedAt: time.Now()}
	w.chain.genesisHash, w.chain.depth, w.chain.outcomes = running[0].config.GenesisHash.String(), w.depth, map[nonceKey]outcome{}
	var seedErr, signerErr error
	c.seed, seedErr = keys.ReadSeed(filepath.Join(w.operators[0].directory, "account-seed"))
	c.signer, signerErr = client.NewSigner(w.chain.genesisHash)
	c.poolOptions = client.PoolOptions{
		GenesisHash: w.chain.genesisHash, HTTPClient: httpclient.NewWithDialer(&http.Transport{DisableKeepAlives: true, DisableCompression: true}, dialer),
	}
	w.requireSuccess(errors.Join(seedErr, signerErr))
	w.clients = c
	w.openPool(running)
	submitRandom, readRandom := splitRandom(w.random), splitRandom(w.random)
	w.workers.Go(func() {
		defer func() { c.pool.Load().Close() }()
		for w.sleep(drawDuration(submitRandom, 2*w.transferInterval)) {
			if !c.isIdle.Load() {
				w.submitTransfers(submitRandom)
			}
		}
	})
	w.workers.Go(func() {
		for w.sleep(drawDuration(readRandom, 2*readInterval)) {
			if running := w.listRunningNodes(); len(running) > 0 {
				// A node that has just started is the most likely to be wrong.
				target, random := drawElement(readRandom, running[len(running)-1], drawElement(readRandom, running...)), splitRandom(readRandom)
				w.workers.Go(func() {
					drawElement(random, w.readAccount, w.lookUpAnswer, w.readBlock, w.readAnyStatement)(random, target)
				})
			}
		}
	})
}

// openPool gives the clients the addresses of nodes. The transfers of an earlier pool are sent again.
func (w *world) openPool(nodes []*nodeProcess) {
	c := w.clients
	pool, err := client.NewPool(listEndpoints(nodes), c.poolOptions)
	if w.requireSuccess(err); err == nil {
		c.poolOptions.Tracker = pool.GetTracker()
		if earlier := c.pool.Swap(pool); earlier != nil {
			earlier.Close()
		}
	}
}

func listEndpoints(nodes []*nodeProcess) (endpoints []client.Endpoint) {
	for _, running := range nodes {
		if !slices.ContainsFunc(endpoints, func(other client.Endpoint) bool { return other.Name == running.config.Name }) {
			endpoints = append(endpoints, client.Endpoint{Name: running.config.Name, Site: running.config.Site, URL: running.getAPIURL()})
		}
	}
	return endpoints
}

// submitTransfers sends one transfer of an idle account, or two with the same nonce through different nodes.
func (w *world) submitTransfers(random *rand.Rand) {
	c := w.clients
	payment := client.Payment{From: random.Uint32N(clientAccountCount), Amount: 1 + random.Uint64N(100), Reference: random.Uint64N(2) * random.Uint64N(1<<40)}
	payment.To = (payment.From + 1 + random.Uint32N(accountCount-1)) % accountCount
	isBusy := readLocked(w, func() bool {
		if slices.ContainsFunc(c.outstanding, func(sent *submission) bool { return sent.From == payment.From }) {
			return true
		}
		payment.Nonce = c.nextNonces[payment.From]
		c.nextNonces[payment.From]++
		return false
	})
	if isBusy {
		return
	}
	payments, percent := []client.Payment{payment}, random.IntN(100)
	if percent < doubleSpendPercent {
		payment.Amount++
		payments = append(payments, payment)
	} else if percent < doubleSpendPercent+overdraftPercent {
		payments[0].Amount = 2 * openingBalance
	}
	accountSeed, running := c.seed.DeriveAccountSeed(payment.From), shuffleSlice(random, w.listRunningNodes())
	for index, payment := range payments {
		sent := &submission{Transfer: c.signer.Sign(ed25519.NewKeyFromSeed(accountSeed[:]), payment), hasConflict: len(payments) > 1, submittedAt: time.Now()}
		w.runLocked(func() { c.outstanding = append(c.outstanding, sent) })
		preferredNode := ""
		if index < len(running) {
			preferredNode = running[index].config.Name
		}
		w.sendTransfer(sent, preferredNode)
	}
}

func (w *world) sendTransfer(sent *submission, preferredNode string) {
	// The callback must not call the Pool.
	handleAnswer := func(answer client.Answer) { go w.handleAnswer(sent, answer) }
	if err := w.clients.pool.Load().Submit(sent.Transfer, preferredNode, handleAnswer); err != nil {
		handleAnswer(client.Answer{Err: err})
	}
}

func (w *world) handleAnswer(sent *submission, answer client.Answer) {
	c := w.clients
	w.writeLine("client", "%+v, sent %.3f s ago: %s %s at height %d, position %s, from %s after %d attempts, error %v",
		sent.Payment, time.Since(sent.submittedAt).Seconds(), answer.Status, answer.Reason, answer.Height, answer.Position, answer.Node, answer.Attempts, answer.Err)
	switch {
	case errors.Is(answer.Err, client.ErrPoolClosed):
		if w.sleep(monitorInterval) {
			w.sendTransfer(sent, "")
		}
		return
	case errors.Is(answer.Err, client.ErrChainReplaced):
		if readLocked(w, func() int { return w.episode.destroyedDiskCount }) == 0 {
			w.fail("P1", "a client got %v, although no disk was lost", answer.Err)
		} else if c.pool.Load().GetTracker().Acknowledge(); w.sleep(monitorInterval) {
			w.sendTransfer(sent, "")
		}
		return
	case answer.Err != nil:
		w.fail("P3", "the valid transfer %+v has failed: %v", sent.Payment, answer.Err)
	case answer.Status == client.StatusPruned:
		w.checkPruningIsJustified(answer.Node, sent.Payment)
	default:
		w.claimResult(answer.Node, sent.Payment, answer.Result)
	}
	w.runLocked(func() {
		if w.checkLatency(sent) {
			w.chain.timedCount++
		}
		if sent == c.late {
			w.failLocked("P3", "%s has answered it after %s and %d attempts", answer.Node, time.Since(sent.submittedAt), answer.Attempts)
		}
		c.outstanding = slices.DeleteFunc(c.outstanding, func(other *submission) bool { return other == sent })
		if answer.IsFinal() {
			sent.result, c.answered = answer.Result, append(c.answered, sent)
		}
		for _, candidate := range w.nodes {
			if candidate.config.Name == answer.Node && !candidate.isRestored && candidate.StartedAt.Before(answer.LastSentAt) && candidate.exitedAt.IsZero() {
				candidate.answeredHeight = max(candidate.answeredHeight, answer.Height)
			}
		}
	})
}

func (w *world) claimResult(nodeName string, payment client.Payment, result client.Result) {
	w.addClaim(claim{
		promise: "P1", description: fmt.Sprintf("%s has answered %+v with %s %s at height %d", nodeName, payment, result.Status, result.Reason, result.Height),
		position: result.Position, answeredHeight: result.Height, check: func(c *referenceChain) error { return c.checkResult(payment, result) },
	})
}

func (w *world) checkPruningIsJustified(nodeName string, payment client.Payment) {
	w.runLocked(func() {
		if w.archiveCount > 0 && (!w.blocks.mayHaveLoss() || !w.hasDiscard) {
			w.failLocked("last-copy", "%s calls %+v pruned, although the network has archives and has discarded no lost block", nodeName, payment)
		}
	})
}

// readAccount checks P5.
func (w *world) readAccount(random *rand.Rand, target *nodeProcess) {
	ctx, cancel := context.WithTimeout(w.ctx, readTimeout)
	defer cancel()
	account, err := w.clients.connectNode(target).GetAccount(ctx, random.Uint32N(accountCount))
	if err != nil {
		return
	}
	description := fmt.Sprintf("%s has read the balance %d of account %d at height %d", target.config.Name, account.Balance, account.Index, account.AcceptedHeight)
	w.writeLine("client", "%s, unconfirmed: %t", description, account.Unconfirmed)
	// One node may have accepted up to depth blocks of which no other knows that they are decided.
	if !bool(account.Unconfirmed) && !isClosed(target.Exited()) && account.Position.Epoch == target.earlierEpoch && account.AcceptedHeight+w.depth < target.earlierHeight {
		w.fail("P5", "%s, although clients had answers at height %d before it started", description, target.earlierHeight)
	}
	w.claimBalance(description, account)
}

func (w *world) claimBalance(description string, account client.Account) {
	w.addClaim(claim{promise: "P5", description: description, position: account.Position, check: func(c *referenceChain) error {
		if account.AcceptedHeight > account.Position.Height {
			return errors.New("the position does not cover the read")
		} else if expected := c.getBlock(account.AcceptedHeight).balances[account.Index]; expected != account.Balance {
			return fmt.Errorf("the balance is %d", expected)
		}
		return nil
	}})
}

// lookUpAnswer checks that an earlier answer stays the same.
func (w *world) lookUpAnswer(random *rand.Rand, target *nodeProcess) {
	if answered := readLocked(w, func() []*submission { return w.clients.answered }); len(answered) > 0 {
		_ = w.lookUpTransfer(target, drawElement(random, answered...)) // A node may be unavailable.
	}
}

// lookUpTransfer returns an error if target gives no final answer.
func (w *world) lookUpTransfer(target *nodeProcess, sent *submission) error {
	ctx, cancel := context.WithTimeout(w.ctx, readTimeout)
	defer cancel()
	result, err := w.clients.connectNode(target).WithMinHeight(sent.result.Position.Height).GetTransfer(ctx, w.clients.signer.FormatID(sent.Payment))
	w.writeLine("client", "look-up of %+v at %s: %s %s at height %d, error %v", sent.Payment, target.config.Name, result.Status, result.Reason, result.Height, err)
	switch {
	case client.HasCode(err, client.CodePruned) || result.Status == client.StatusPruned:
		w.checkPruningIsJustified(target.config.Name, sent.Payment)
		return nil
	case client.HasCode(err, client.CodeNotFound):
		w.runLocked(func() {
			if w.episode.destroyedDiskCount == 0 && len(w.chain.epochStarts) == 0 {
				w.failLocked("P1", "%s does not know %+v, which was decided at height %d", target.config.Name, sent.Payment, sent.result.Height)
			}
		})
	case err == nil && result.IsFinal():
		w.claimResult(target.config.Name, sent.Payment, result)
	case err == nil:
		err = fmt.Errorf("the status is %s", result.Status)
	}
	return err
}

// readBlock checks P2 on any height.
func (w *world) readBlock(random *rand.Rand, target *nodeProcess) {
	ctx, cancel := context.WithTimeout(w.ctx, readTimeout)
	defer cancel()
	head, _ := getHeadPosition(readLocked(w, func() client.Status { return target.status }))
	if block, err := w.clients.connectNode(target).GetBlock(ctx, 1+random.Uint64N(1+readLocked(w, w.chain.getHeight))); err == nil {
		w.claimBlock(target, block)
		w.runLocked(func() {
			if start, isDropped := w.chain.findDroppingEpoch(block.Epoch, block.Height); isDropped && start.epoch <= head.Epoch {
				w.failLocked("P2", "%s is in epoch %d, and has served block %d, which epoch %d has dropped", target.config.Name, head.Epoch, block.Height, start.epoch)
			}
		})
	}
}

func (w *world) claimBlock(source *nodeProcess, block client.Block) {
	position := client.Position{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch}
	w.addClaim(claim{promise: "P2", description: source.config.Name + " has served a block", position: position, check: func(c *referenceChain) (err error) {
		for _, transfer := range block.Transfers {
			if transfer.Reason != client.ReasonNonceConflict {
				result := client.Result{Status: transfer.Status, Reason: transfer.Reason, Height: block.Height, ChainView: client.ChainView{Position: position}}
				err = errors.Join(err, c.checkResult(transfer.GetSignedPayment(), result))
			}
		}
		return err
	}})
}

func (w *world) readAnyStatement(random *rand.Rand, target *nodeProcess) {
	_ = w.readStatement(target, random.Uint32N(accountCount)) // A node may be unavailable.
}

// readStatement checks that the first page of an account's statement equals a scan of the chain.
func (w *world) readStatement(target *nodeProcess, account uint32) error {
	ctx, cancel := context.WithTimeout(w.ctx, readTimeout)
	defer cancel()
	page, err := w.clients.connectNode(target).GetStatement(ctx, account, "", 0)
	if err != nil {
		return err
	}
	description := fmt.Sprintf("%s has listed %d transfers of account %d from height %d to %d", target.config.Name, len(page.Transfers), account, page.FromHeight, page.ThroughHeight)
	w.writeLine("client", "%s", description)
	w.addClaim(claim{promise: "P5", description: description, position: page.Position, check: func(c *referenceChain) error {
		isListed := map[outcome]bool{}
		for _, listed := range page.Transfers {
			transfer := outcome{client.BlockTransfer{Payment: listed.Payment, Kind: listed.Kind, Status: listed.Status, Reason: listed.Reason}, listed.Height}
			if isListed[transfer] = true; listed.Reason != client.ReasonNonceConflict && c.outcomes[nonceKey{listed.From, listed.Nonce}] != transfer {
				return fmt.Errorf("the chain lacks %+v", listed)
			}
		}
		for _, decided := range c.outcomes {
			if (decided.From == account || decided.To == account) && page.FromHeight <= decided.height && decided.height <= page.ThroughHeight && !isListed[decided] {
				return fmt.Errorf("it omits %+v", decided)
			}
		}
		return nil
	}})
	return nil
}

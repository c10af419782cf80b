package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// longSilence keeps a slow test machine from causing failovers in tests that are not about silence.
var longSilence = client.PoolOptions{SilenceTimeout: time.Minute, FixedEndpoints: true}

func openPool(t testing.TB, endpoints []client.Endpoint, options client.PoolOptions) *client.Pool {
	t.Helper()
	pool, err := client.NewPool(endpoints, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pool.Close)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "all nodes are serving", func() bool { return pool.GetStats().Serving == len(endpoints) })
	return pool
}

func submitTransfer(t *testing.T, pool *client.Pool, transfer client.Transfer, node string) <-chan client.Answer {
	t.Helper()
	answers := make(chan client.Answer, 2)
	if err := pool.Submit(transfer, node, func(answer client.Answer) { answers <- answer }); err != nil {
		t.Fatal(err)
	}
	return answers
}

func expectAccepted(t *testing.T, answers <-chan client.Answer, node string) client.Answer {
	t.Helper()
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the transfer is answered", func() bool { return len(answers) > 0 })
	answer := <-answers
	if answer.Err != nil || answer.Status != client.StatusAccepted || answer.Node != node {
		t.Fatalf("answer is %+v, expected accepted by %s", answer, node)
	}
	return answer
}

func TestPoolUsesThePreferredNode(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 3)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	pool := openPool(t, network.ListEndpoints(), longSilence)
	// The same transfer goes to every node, as a client's retries do.
	for _, node := range network.Nodes {
		if answer := expectAccepted(t, submitTransfer(t, pool, network.Sign(1, 2, 10, 0), node.Name), node.Name); answer.Attempts != 1 {
			t.Errorf("%s needed %d attempts, expected 1", node.Name, answer.Attempts)
		}
	}
}

func TestPoolFailsOver(t *testing.T) {
	for _, health := range []string{client.HealthStalled, client.HealthLagging, client.HealthDraining, client.HealthCatchingUp, client.HealthDiverged} {
		t.Run(health, func(t *testing.T) {
			checkFailover(t, longSilence, func(node *apitest.Node) { node.SetHealth(health) })
		})
	}
	t.Run("stopped", func(t *testing.T) { checkFailover(t, longSilence, (*apitest.Node).Stop) })
	t.Run("paused", func(t *testing.T) {
		checkFailover(t, client.PoolOptions{FixedEndpoints: true}, func(node *apitest.Node) { node.SetPaused(true) })
	})
	t.Run("cut off", func(t *testing.T) {
		checkFailover(t, client.PoolOptions{FixedEndpoints: true}, func(node *apitest.Node) { node.SetCutOff(true) })
	})
}

func checkFailover(t *testing.T, options client.PoolOptions, fail func(*apitest.Node)) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	pool := openPool(t, network.ListEndpoints()[:1], options)
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "n0")
	network.Nodes[0].WaitForPending(t, 1)
	firstReceivedAt := time.Now()
	if err := pool.SetEndpoints(network.ListEndpoints()); err != nil {
		t.Fatal(err)
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "n1 is connected", func() bool { return pool.GetStats().Connected == 2 })
	fail(network.Nodes[0])
	network.Nodes[1].WaitForPending(t, 1)
	// Both nodes may answer. n0 is silenced so that the expected node is certain.
	network.Nodes[0].SetPaused(true)
	network.AcceptBlock()
	if answer := expectAccepted(t, answers, "n1"); answer.FirstNode != "n0" || answer.LastSentAt.Before(firstReceivedAt) {
		t.Errorf("answer is %+v, expected a first send to n0 and a last one after %s", answer, firstReceivedAt)
	}
	if stats := pool.GetStats(); stats.Resent == 0 || stats.Outstanding != 0 || stats.Queued != 0 {
		t.Errorf("stats are %+v, expected a resend and nothing outstanding", stats)
	}
}

func TestPoolFindsTheOnlyRunningNode(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 10)
	pool := openPool(t, network.ListEndpoints(), client.PoolOptions{})
	for _, node := range network.Nodes[:9] {
		node.SetPaused(true)
	}
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "n0")
	network.AcceptBlocksEvery(5 * time.Millisecond)
	expectAccepted(t, answers, "n9")
}

func TestPoolKeepsTransfersWhileAllNodesStall(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	pool := openPool(t, network.ListEndpoints(), longSilence)
	for _, node := range network.Nodes {
		node.SetHealth(client.HealthStalled)
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "the pool sees the stall", func() bool { return pool.GetStats().Serving == 0 })
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "n1")
	network.Nodes[1].WaitForPending(t, 1)
	network.Nodes[1].SetHealth(client.HealthServing)
	network.AcceptBlock()
	if answer := expectAccepted(t, answers, "n1"); answer.Attempts != 1 {
		t.Errorf("the transfer was sent %d times, expected once", answer.Attempts)
	}
}

func TestPoolBacksOffFromFullNode(t *testing.T) {
	t.Parallel()
	const transferCount = 500
	network := apitest.StartForTest(t, 1)
	network.Nodes[0].SetPoolCapacity(0)
	pool := openPool(t, network.ListEndpoints(), longSilence)
	var acceptedCount atomic.Int64
	startedAt := time.Now()
	for nonce := range uint64(transferCount) {
		if err := pool.Submit(network.Sign(1, 2, 1, nonce), "", func(answer client.Answer) {
			if answer.Status == client.StatusAccepted {
				acceptedCount.Add(1)
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "a resend is refused", func() bool {
		stats := pool.GetStats()
		return stats.Resent > 0 && stats.Throttled > 0 && stats.Queued == transferCount
	})
	if stats := pool.GetStats(); stats.Resent > transferCount/2 || time.Since(startedAt) < 200*time.Millisecond {
		t.Errorf("stats are %+v after %s, expected few resends after the node's delay of 200ms", stats, time.Since(startedAt))
	}
	network.Nodes[0].SetPoolCapacity(transferCount)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "all transfers are accepted", func() bool { return acceptedCount.Load() == transferCount })
}

func TestPoolResendsForRemovedEndpoint(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 2)
	pool := openPool(t, network.ListEndpoints()[:1], longSilence)
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "")
	network.Nodes[0].WaitForPending(t, 1)
	if err := pool.SetEndpoints(network.ListEndpoints()[1:]); err != nil {
		t.Fatal(err)
	}
	network.Nodes[1].WaitForPending(t, 1)
	network.AcceptBlock()
	expectAccepted(t, answers, "n1")
}

func TestPoolConnectsOnceTheNodeHasCaughtUp(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	network.Nodes[0].SetHealth(client.HealthCatchingUp)
	pool := openPool(t, nil, client.PoolOptions{})
	if err := pool.SetEndpoints(network.ListEndpoints()); err != nil {
		t.Fatal(err)
	}
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "")
	clocktest.WaitUntil(t, apitest.WaitTimeout, "WaitReady names the cause", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		err := pool.WaitReady(ctx)
		return client.HasCode(err, client.CodeUnavailable) && strings.Contains(err.Error(), "catching_up")
	})
	network.Nodes[0].SetHealth(client.HealthServing)
	if err := pool.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectAccepted(t, answers, "n0")
}

func TestPoolErrors(t *testing.T) {
	t.Parallel()
	for _, endpoints := range [][]client.Endpoint{{{URL: "127.0.0.1:1"}}, {{Name: "a", URL: "http://a.invalid"}, {Name: "a", URL: "http://b.invalid"}}} {
		if _, err := client.NewPool(endpoints, client.PoolOptions{}); err == nil {
			t.Errorf("endpoints %v were accepted", endpoints)
		}
	}
	network := apitest.StartForTest(t, 1)
	pool := openPool(t, network.ListEndpoints(), client.PoolOptions{MaxOutstanding: 1})
	if _, err := pool.SubmitAndWait(t.Context(), client.Transfer{Signature: client.Signature{1}}); !client.HasCode(err, client.CodeBadSignature) {
		t.Errorf("an unsigned transfer gave %v, expected bad_signature", err)
	}
	answers := submitTransfer(t, pool, network.Sign(1, 2, 10, 0), "")
	if _, err := pool.SubmitAndWait(t.Context(), network.Sign(1, 2, 10, 1)); !errors.Is(err, client.ErrTooManyOutstanding) {
		t.Errorf("a second transfer gave %v, expected ErrTooManyOutstanding", err)
	}
	pool.Close()
	if answer := <-answers; !errors.Is(answer.Err, client.ErrPoolClosed) {
		t.Errorf("the outstanding transfer got %+v, expected ErrPoolClosed", answer)
	}
	if _, err := pool.SubmitAndWait(t.Context(), network.Sign(1, 2, 10, 1)); !errors.Is(err, client.ErrPoolClosed) {
		t.Errorf("a transfer after Close gave %v, expected ErrPoolClosed", err)
	}
}

func TestPoolAnswersOnceWhileNodesFail(t *testing.T) {
	t.Parallel()
	const transferCount, faultInterval = 3000, 100
	network := apitest.StartForTest(t, 4)
	network.AcceptBlocksEvery(20 * time.Millisecond)
	pool := openPool(t, network.ListEndpoints(), client.PoolOptions{})
	healths := []string{client.HealthStalled, client.HealthServing, client.HealthCatchingUp, client.HealthServing, client.HealthDraining}
	acceptedCounts := make([]atomic.Int32, transferCount)
	for nonce := range transferCount {
		if step := nonce / faultInterval; nonce%faultInterval == 0 {
			node := network.Nodes[1+step%3]
			node.SetHealth(healths[step%len(healths)])
			node.SetPaused(step%4 == 0)
			node.SetPoolCapacity(10 + 50*(step%2))
			time.Sleep(30 * time.Millisecond) // It paces the load; no assertion depends on it.
		}
		if err := pool.Submit(network.Sign(1, 2, 1, uint64(nonce)), network.Nodes[nonce%4].Name, func(answer client.Answer) {
			if answer.Status != client.StatusAccepted {
				t.Errorf("nonce %d got %+v, expected accepted", nonce, answer)
			}
			acceptedCounts[nonce].Add(1)
		}); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range network.Nodes {
		node.SetPaused(false)
	}
	clocktest.WaitUntil(t, apitest.WaitTimeout, "all transfers are answered", func() bool { return pool.GetStats().Outstanding == 0 })
	pool.Close()
	for nonce := range acceptedCounts {
		if count := acceptedCounts[nonce].Load(); count != 1 {
			t.Fatalf("nonce %d was answered %d times", nonce, count)
		}
	}
	if account, err := client.New(network.Nodes[0].URL).GetAccount(t.Context(), 2); err != nil || account.Balance != apitest.OpeningBalance+transferCount {
		t.Errorf("the receiver is %+v, %v; expected each transfer to move money once", account, err)
	}
}

func TestPoolSpreadsTransfersOverThePreferredSite(t *testing.T) {
	t.Parallel()
	network := apitest.StartForTest(t, 6)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	endpoints := network.ListEndpoints()
	for index := range 5 {
		endpoints[index].Site = "site0"
	}
	pool := openPool(t, endpoints, client.PoolOptions{SilenceTimeout: time.Minute, PreferredSite: "site0"})
	usedNodes, nonce := map[string]bool{}, uint64(0)
	clocktest.WaitUntil(t, apitest.WaitTimeout, "every node of site0 has answered", func() bool {
		nonce++
		first, second := submitTransfer(t, pool, network.Sign(1, 2, 1, nonce), ""), submitTransfer(t, pool, network.Sign(1, 3, 1, nonce), "")
		firstNode, secondNode := (<-first).Node, (<-second).Node
		if firstNode == secondNode || firstNode == "n5" || secondNode == "n5" {
			t.Errorf("consecutive transfers went to %s and %s, expected two nodes of site0", firstNode, secondNode)
		}
		usedNodes[firstNode], usedNodes[secondNode] = true, true
		return len(usedNodes) >= 5
	})
}

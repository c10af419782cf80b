package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func requireClientError(t *testing.T, err error) {
	if failure, ok := errors.AsType[*apiError](err); !ok || failure.StatusCode >= http.StatusInternalServerError || len(failure.Message) > 1000 {
		t.Fatalf("error is %v, expected a short message with a 4xx status", err)
	}
}

// FuzzDecodeBody checks the decoder against encoding/json's decoding of the SDK's type.
func FuzzDecodeBody(f *testing.F) {
	valid := `{"from":1,"to":2,"amount":"10","nonce":"0","signature":"` + strings.Repeat("ab", 64) + `"}`
	for _, seed := range []string{valid, "[" + valid + "," + valid + "]", "[", "[1,]", `{"from":"1"}`, `{"amount":"99999999999999999999"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		members, isBatch, err := splitBody(body)
		if err != nil {
			requireClientError(t, err)
			return
		}
		if isBatch && !json.Valid(body) {
			t.Fatalf("the batch %q is not JSON", body)
		}
		for _, member := range members {
			transfer, err := decodeTransfer(member, 100)
			if err != nil {
				requireClientError(t, err)
				continue
			}
			// encoding/json also checks the overridden values of a repeated field, so it may fail.
			var expected client.Transfer
			isComparable := json.Unmarshal(member, &expected) == nil
			if max(transfer.From, transfer.To) >= 100 || isComparable && expected != (client.Transfer{Payment: client.Payment(transfer.Payment), Signature: transfer.Signature}) {
				t.Fatalf("%q decodes to %+v, expected %+v", member, transfer, expected)
			}
		}
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add("from=1&to=2&headers_only=true&min_height=3&wait=2s")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		if blocks, err := parseBlockRange(query); err != nil {
			requireClientError(t, err)
		} else if blocks.from == 0 || blocks.to != 0 && blocks.to < blocks.from {
			t.Fatalf("%q gives the invalid range %+v", text, blocks)
		}
		if wait, err := parseWait(query.Get("wait")); err == nil && (wait < 0 || wait > maxWait) {
			t.Fatalf("%q gives the invalid wait %s", text, wait)
		}
	})
}

// TestWaiterTable checks that every waiter is answered exactly once, and that the count is exact.
func TestWaiterTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 6
		table, targets := newWaiterTable(capacity), []*subscriber{newSubscriber(), newSubscriber()}
		due := []map[uint64]chain.Payment{{}, {}}
		var lastIndex uint64
		drawPayment := func() chain.Payment { return chain.Payment{Nonce: rapid.Uint64Max(2).Draw(t, "nonce")} }
		drawTarget := func() int { return rapid.IntRange(0, 1).Draw(t, "target") }
		takeAnswers := func(target int) {
			answers, moreDue := table.takeAnswers(targets[target])
			for _, reply := range answers {
				if payment, isDue := due[target][reply.index]; !isDue || payment != reply.payment {
					t.Fatalf("unexpected answer %+v", reply)
				}
				delete(due[target], reply.index)
			}
			if moreDue != (len(due[target]) > 0) {
				t.Fatalf("moreDue is %t with %d answers due", moreDue, len(due[target]))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(*rapid.T) {
				lastIndex++
				if target, payment := drawTarget(), drawPayment(); table.addWaiters(targets[target], []submission{{lastIndex, chain.Transfer{Payment: payment}}}) == 1 {
					due[target][lastIndex] = payment
				}
			},
			"decide": func(*rapid.T) { table.answerPayment(drawPayment(), chain.NonceUse{}) },
			"answer one": func(t *rapid.T) {
				table.answerWaiter(targets[drawTarget()], answer{index: rapid.Uint64Max(lastIndex).Draw(t, "index"), payment: drawPayment()})
			},
			"take": func(*rapid.T) { takeAnswers(drawTarget()) },
			"remove": func(*rapid.T) {
				target := drawTarget()
				table.removeSubscriber(targets[target])
				clear(due[target])
			},
			"": func(t *rapid.T) {
				if expected := len(due[0]) + len(due[1]); table.count != expected || expected > capacity {
					t.Fatalf("count is %d, expected %d and at most %d", table.count, expected, capacity)
				}
			},
		})
		table.answerAll(ErrUnavailable)
		takeAnswers(0)
		takeAnswers(1)
		if table.count != 0 || len(table.subscribers) != 0 {
			t.Fatalf("%d waiters and %d payments remain", table.count, len(table.subscribers))
		}
	})
}

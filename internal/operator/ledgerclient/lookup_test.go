package ledgerclient

import (
	"fmt"
	"testing"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestQueriedNodesCoverAllSitesAndPreferPendingTransfers(t *testing.T) {
	nodes := make([]inventory.NodeStatus, 300)
	for index := range nodes {
		nodes[index] = inventory.NodeStatus{Node: inventory.Node{Name: fmt.Sprint("n", index), Site: fmt.Sprint("site", index/100)}, Detail: &client.Status{}}
	}
	nodes[0].Detail, nodes[299].Detail = nil, &client.Status{PendingTransfers: 1}
	selected, countBySite := selectQueriedNodes(nodes), map[string]int{}
	for _, node := range selected {
		countBySite[node.Site]++
	}
	if fmt.Sprint(countBySite) != "map[site0:4 site1:4 site2:4]" || selected[0].Name != "n299" || selected[1].Name != "n1" {
		t.Errorf("selected %v, starting with %s and %s; expected 4 in each site, starting with n299 and n1", countBySite, selected[0].Name, selected[1].Name)
	}
}

func FuzzParseTransferQuery(f *testing.F) {
	genesisHash := chain.Hash{1}
	for _, seed := range []string{"", " 17:4 ", "4294967296:1", "1:2:3", "-1:0", chain.Payment{From: 1, Nonce: 2}.FormatID(genesisHash), chain.Hash{}.String()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		query, err := ParseTransferQuery(text, genesisHash)
		if err != nil {
			return
		}
		canonical := query.payment.FormatID(genesisHash)
		if query.isNonceOnly {
			canonical = fmt.Sprintf("%d:%d", query.payment.From, query.payment.Nonce)
		}
		if reparsed, err := ParseTransferQuery(canonical, genesisHash); err != nil || reparsed != query {
			t.Errorf("%q gave %+v, but %q gave %+v (%v)", text, query, canonical, reparsed, err)
		}
	})
}

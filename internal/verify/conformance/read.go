package conformance

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"

	"rowena.example/snownet/client"
)

// distantHeight is an offset that no chain covers during a check.
const distantHeight = 1_000_000

const accountReadsName = "account_reads"

var readChecks = []check{
	{accountReadsName, "An account, a page of accounts and the supply agree with the ledger", false, checkAccountReads},
	{"min_height", "A read waits for min_height, or fails", false, checkMinHeight},
	{"position", "A request with the position of another chain gets chain_replaced, and has no effect", false, checkPosition},
	{"blocks", "A block has its transfers and their outcomes, and links to its parent", true, checkBlocks},
	{"node_information", "A node describes its network and itself", false, checkNodeInformation},
	{"roster", "The roster lists each present validator once", false, checkRoster},
}

func checkAccountReads(s *session) {
	seed := s.seed.DeriveAccountSeed(s.sender.Index)
	expectedKey := hex.EncodeToString(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	s.expect(s.sender.PublicKey == expectedKey, "account %d has the public key %q, expected %s", s.sender.Index, s.sender.PublicKey, expectedKey)

	s.expectAccepted("a transfer of 0", s.submit(s.newPayment(0)))
	account := s.readAccount(s.sender.Index)
	var page client.AccountPage
	s.get("/v1/accounts?from=%d&limit=1&min_height=%d", account.Index, s.pair.height).decodeSuccess(&page)
	s.expect(page.From == account.Index && slices.Equal(page.Balances, []string{fmt.Sprint(account.Balance)}) && slices.Equal(page.NextNonces, []string{fmt.Sprint(account.NextNonce)}),
		"the page of account %d is %+v, expected the balance %d and the next nonce %d", account.Index, page, account.Balance, account.NextNonce)
	secondLast := page.AccountCount - 2
	s.get("/v1/accounts?from=%d&limit=3", secondLast).decodeSuccess(&page)
	count := min(page.AccountCount-secondLast, 3) // Accounts may have been opened meanwhile.
	s.expect(count >= 2 && len(page.Balances) == count && len(page.NextNonces) == count,
		"a page from the second last account has %d balances and %d next nonces, expected %d", len(page.Balances), len(page.NextNonces), count)

	var supply client.Supply
	s.get("/v1/supply").decodeSuccess(&supply)
	expected := fmt.Sprint(s.genesis.Supply)
	s.expect(supply.GenesisTotal == expected && supply.Total == expected,
		"the supply has total %s and genesis_total %s, expected %s", supply.Total, supply.GenesisTotal, expected)
}

func checkMinHeight(s *session) {
	height := s.sender.AcceptedHeight
	for _, path := range []string{fmt.Sprintf("/v1/accounts/%d", s.sender.Index), "/v1/supply"} {
		s.pair.height = max(s.pair.height, s.submit(s.newPayment(0)).AcceptedHeight)
		var answer client.Supply
		s.get("%s?min_height=%d", path, s.pair.height+1).decodeSuccess(&answer)
		s.expect(answer.AcceptedHeight > s.pair.height, "GET %s with min_height=%d was answered at height %d", path, s.pair.height+1, answer.AcceptedHeight)
	}
	s.get("/v1/blocks/%d", height+distantHeight).expectError("a read of a future block", http.StatusNotFound, client.CodeNotFound)
	const description = "a read with a distant min_height"
	answer := s.get("/v1/accounts/%d?min_height=%d", s.sender.Index, height+distantHeight)
	if answer.statusCode == http.StatusServiceUnavailable && !bytes.Contains(answer.body, []byte(client.CodeHeightNotReached)) {
		answer.expectStatus(description, http.StatusOK) // The node has stopped serving, which is no answer.
	}
	answer.expectError(description, http.StatusServiceUnavailable, client.CodeHeightNotReached)
}

func (s *session) readBlock(height uint64) (block client.Block) {
	s.get("/v1/blocks/%d?min_height=%d", height, height).decodeSuccess(&block)
	s.expect(block.Height == height, "a read of block %d returned block %d", height, block.Height)
	return block
}

// expectInBlock requires that block has payment once with the outcome of result.
func (s *session) expectInBlock(block client.Block, payment client.Payment, result client.Result) {
	expected := client.BlockTransfer{Payment: payment, Status: result.Status, Reason: result.Reason}
	others := slices.DeleteFunc(slices.Clone(block.Transfers), func(transfer client.BlockTransfer) bool { return transfer == expected })
	s.expect(len(others) == len(block.Transfers)-1, "block %d has %+v %d times, expected once", block.Height, expected, len(block.Transfers)-len(others))
}

func checkBlocks(s *session) {
	payments := []client.Payment{s.newPayment(5), s.newPayment(s.sender.Balance + 1)}
	results := s.submitBatch(payments...)
	for index, result := range results {
		s.expectInBlock(s.readBlock(result.Height), payments[index], result)
	}
	height := results[0].Height
	expected := []client.Block{s.readBlock(height), s.readBlock(height + 1)}
	s.expect(expected[1].ParentID == expected[0].ID, "block %d has the parent %s, expected %s", height+1, expected[1].ParentID, expected[0].ID)
	streamed := decodeLines[client.Block](s.get("/v1/blocks?from=%d&to=%d", height, height+1))
	s.expect(slices.EqualFunc(streamed, expected, func(x, y client.Block) bool { return x.ID == y.ID && slices.Equal(x.Transfers, y.Transfers) }),
		"the stream of blocks %d to %d has %d blocks, and differs from the reads of those two", height, height+1, len(streamed))
	headers := decodeLines[client.Block](s.get("/v1/blocks?from=%d&to=%d&headers_only=true", height, height))
	s.expect(len(headers) == 1 && headers[0].ID == expected[0].ID && len(headers[0].Transfers) == 0, "the stream of header %d is not that header alone", height)
}

func checkNodeInformation(s *session) {
	network := s.readNetwork()
	s.expect(network.GenesisHash == s.genesis.Hash.String() && network.GenesisAccountCount == s.genesis.AccountCount && network.Supply == s.genesis.Supply,
		"/v1/network has the genesis hash %s, %d accounts and the supply %d, expected %s, %d and %d",
		network.GenesisHash, network.GenesisAccountCount, network.Supply, s.genesis.Hash, s.genesis.AccountCount, s.genesis.Supply)
	s.expect(network.AccountCount >= s.genesis.AccountCount && network.AccountCount <= network.MaxAccountCount && network.MaxAccountCount == s.genesis.GetMaxAccountCount(),
		"/v1/network has %d accounts of at most %d, expected %d to %d", network.AccountCount, network.MaxAccountCount, s.genesis.AccountCount, s.genesis.GetMaxAccountCount())
	s.expect(len(network.Endpoints) > 0, "/v1/network lists no endpoint")
	for _, path := range []string{"/readyz", "/healthz"} {
		var readiness client.Readiness
		s.get("%s", path).decodeSuccess(&readiness)
		s.expect(readiness.Name == s.node.Name, "%s names the node %q, expected %s", path, readiness.Name, s.node.Name)
	}
	for path, expected := range map[string]string{"/metrics": "snownet_", "/openapi.json": `"/v1/transfers"`} {
		answer := s.get("%s", path)
		answer.expectStatus("GET "+path, http.StatusOK)
		s.expect(bytes.Contains(answer.body, []byte(expected)), "%s does not contain %s", path, expected)
	}
}

// checkRoster tolerates a difference that goes away, since the roster may change between two reads.
func checkRoster(s *session) {
	const maxComparisons = 4
	for comparison := 1; s.err == nil; comparison++ {
		var status client.Status
		var roster client.Roster
		s.get("/v1/status").decodeSuccess(&status)
		s.get("/v1/roster").decodeSuccess(&roster)
		keysByName := map[string]string{}
		for _, member := range roster.Members {
			s.expect(keysByName[member.Name] == "", "the roster lists %s twice", member.Name)
			keysByName[member.Name] = member.ValidatorID
		}
		if len(roster.Members) == status.RosterSize && (!status.Voting || keysByName[s.node.Name] == status.ValidatorID) {
			return
		}
		s.expect(comparison < maxComparisons, "the roster lists %d members and the validator_id %q for %s, and its status has %d and %s",
			len(roster.Members), keysByName[s.node.Name], s.node.Name, status.RosterSize, status.ValidatorID)
		s.submit(s.newPayment(0)) // It waits for a further block.
	}
}

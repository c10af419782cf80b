package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	accountCount   = 4
	openingBalance = 100
)

// fakeNode serves the HTTP API from a list of blocks, and misbehaves as a test sets its fields.
type fakeNode struct {
	isWiped       bool
	name, url     string
	blocks        []client.Block
	health        string
	epoch         *uint32
	digestSuffix  string
	historyFrom   uint64
	balanceOffset uint64
	// fee is what the node charges for each transfer of rule version 3, in favor of account 1. supplyOffset is an error in its sum alone.
	fee, supplyOffset uint64
	disagreement      *client.Disagreement
	// isDown closes every connection, hasNoDisk fails ReadStoredHead, and hasNoIndex answers 404 to look-ups.
	isDown, hasNoDisk, hasNoIndex bool
	readCount                     int
	// The status reports these three unchanged.
	startedAtUnixMs, firstServedAtUnixMs int64
	isVoting                             bool
	isArchive, isUnmanaged               bool
	// lostHeight is a block that the node does not store. lookupStatus replaces the status of every look-up.
	lostHeight   uint64
	lookupStatus string
	// The status reports these unchanged too.
	knownArchives    []string
	invalidProposals []client.InvalidProposal
	archiveSet       *client.ArchiveSet
	forgeries        []client.Forgery
	// editPage changes the answer to a request for the account table.
	editPage func(client.AccountPage) any
}

// fakeNetwork implements network. Its mutex guards all fields, those of its nodes too.
type fakeNetwork struct {
	// laterMemberCount is the number of unlisted members that each status includes in its roster size.
	laterMemberCount int

	t        testing.TB
	genesis  *chain.Genesis
	accounts chain.Accounts
	seed     keys.Seed
	// baseUnixMs is an hour ago. Scripted events and rows are timed from it.
	baseUnixMs     int64
	announcedEpoch uint32

	mutex sync.Mutex
	// ruleVersion is that of the blocks that are appended next.
	ruleVersion uint8
	fees        FeeTable
	nodes       []*fakeNode
	events      events.Timeline
	rows        []results.Row
	// Unless omitsAbandonedColumn, the client waits for a pending row until the results are written.
	omitsAbandonedColumn bool
	// hasUnloggedRepairs makes the nodes answer that the events leave paused or stopped.
	hasUnloggedRepairs bool
	// beforeStoredHead runs at the start of each ReadStoredHead.
	beforeStoredHead func()
}

func newFakeNetwork(t testing.TB, nodeCount int) *fakeNetwork {
	t.Helper()
	n := &fakeNetwork{t: t, seed: keys.Seed{1}, baseUnixMs: time.Now().Add(-time.Hour).UnixMilli()}
	n.accounts = n.seed.BuildAccounts(accountCount, func(uint32) uint64 { return openingBalance })
	var validators []chain.Validator
	var names []string
	for index := range nodeCount {
		node := &fakeNode{name: fmt.Sprint("n", index), health: client.HealthServing, historyFrom: 1}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { n.serveRequest(node, writer, request) }))
		t.Cleanup(server.Close)
		node.url, n.nodes, names = server.URL, append(n.nodes, node), append(names, node.name)
		validators = append(validators, chain.Validator{ID: chain.ValidatorID(index + 1), Name: node.name, Site: "site0"})
	}
	var err error
	if n.genesis, err = chain.NewGenesis(chain.DefaultParameters(), n.accounts, validators); err != nil {
		t.Fatal(err)
	}
	for _, action := range []events.Action{events.Create, events.Start, events.Ready} {
		n.addEvent(0, events.Event{Action: action, Nodes: names})
	}
	return n
}

func (n *fakeNetwork) runLocked(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *fakeNetwork) addEvent(offsetMs int64, event events.Event) {
	event.BeginUnixMs, event.EndUnixMs = n.baseUnixMs+offsetMs, n.baseUnixMs+offsetMs
	n.events = append(n.events, event)
}

func newTransfer(from, to uint32, amount, nonce uint64, reason string) client.BlockTransfer {
	transfer := client.BlockTransfer{Payment: client.Payment{From: from, To: to, Amount: amount, Nonce: nonce}, Status: client.StatusAccepted, Reason: reason}
	if reason != "" {
		transfer.Status = client.StatusRejected
	}
	return transfer
}

func (n *fakeNetwork) getHeadID(node *fakeNode) string {
	if len(node.blocks) == 0 {
		return n.genesis.Hash.String()
	}
	return node.blocks[len(node.blocks)-1].ID
}

// appendBlock appends a block to each of nodes, whose ID depends on its parent and its transfers.
func (n *fakeNetwork) appendBlock(nodes []*fakeNode, transfers ...client.BlockTransfer) {
	for _, node := range nodes {
		header := client.BlockHeader{RuleVersion: n.ruleVersion, ParentID: n.getHeadID(node), Height: uint64(len(node.blocks)) + 1}
		header.ID = chain.ComputeHash(fmt.Append(nil, header.ParentID, transfers)).String()
		node.blocks = append(slices.Clip(node.blocks), client.Block{BlockHeader: header, Transfers: transfers})
	}
}

// addRow records an answer of n0, 100 ms after a send at offsetMs.
func (n *fakeNetwork) addRow(offsetMs int64, transfer client.BlockTransfer, height uint64, kind results.Kind) *results.Row {
	payment := chain.Payment(transfer.Payment)
	n.rows = append(n.rows, results.Row{
		Index: uint64(len(n.rows)), Status: results.Status(transfer.Status), Reason: transfer.Reason, Height: height,
		ID: payment.FormatID(n.genesis.Hash), Payment: payment, Node: "n0", Kind: kind, Latency: 100 * time.Millisecond,
		SentUnixMilli: n.baseUnixMs + offsetMs, AnsweredUnixMilli: n.baseUnixMs + offsetMs + 100,
	})
	return &n.rows[len(n.rows)-1]
}

func (n *fakeNetwork) writeResults() string {
	var text strings.Builder
	writer := results.NewWriter(&text)
	var err error
	for _, row := range n.rows {
		if row.Status == results.Pending && row.SentUnixMilli != 0 && !n.omitsAbandonedColumn {
			row.AbandonedUnixMilli = cmp.Or(row.AbandonedUnixMilli, time.Now().UnixMilli())
		}
		err = errors.Join(err, writer.Write(row))
	}
	path := filepath.Join(n.t.TempDir(), "results.csv")
	if err := errors.Join(err, writer.Flush(), os.WriteFile(path, []byte(text.String()), 0o600)); err != nil {
		n.t.Fatal(err)
	}
	return path
}

func (n *fakeNetwork) newAuditor(options Options) *auditor {
	if options.ResultsFile == "" && len(n.rows) > 0 {
		options.ResultsFile = n.writeResults()
	}
	created, err := newAuditor(n, options, n.t.Logf)
	if err != nil {
		n.t.Fatal(err)
	}
	created.comparisonTimeout = 0
	return created
}

func runAuditor(t testing.TB, auditor *auditor) *Report {
	t.Helper()
	report, err := auditor.runChecks(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, promise := range report.Promises {
		for _, found := range promise.Findings {
			reportedChecks.Store(found.Check, true)
		}
	}
	return report
}

// reportedChecks holds the name of each check that has affected a verdict in some test.
var reportedChecks sync.Map

// TestMain requires, after a run of all tests, that each check has affected a verdict in one of them.
func TestMain(m *testing.M) {
	exitStatus := m.Run()
	if flag.Lookup("test.run").Value.String()+flag.Lookup("test.skip").Value.String()+flag.Lookup("test.list").Value.String() == "" {
		for _, check := range allChecks {
			if _, isReported := reportedChecks.Load(check.name); !isReported {
				fmt.Printf("no test makes the check %s report a finding\n", check.name)
				exitStatus = 1
			}
		}
	}
	os.Exit(exitStatus)
}

// checkIncomplete checks that the whole audit is unchecked, because a promise lacks evidence described by text.
func checkIncomplete(t *testing.T, report *Report, index promiseIndex, text string) {
	t.Helper()
	if report.Verdict != finding.Unchecked || !strings.Contains(fmt.Sprint(report.Promises[index].MissingEvidence), text) {
		t.Errorf("expected an unchecked audit whose P%d lacks %q, got:\n%s", index+1, text, report.Format())
	}
}

func (n *fakeNetwork) runAudit() *Report { return runAuditor(n.t, n.newAuditor(Options{Fees: n.fees})) }

// checkVerdict checks one promise's verdict, and that the report mentions text.
func checkVerdict(t *testing.T, report *Report, index promiseIndex, expected finding.Verdict, text string) {
	t.Helper()
	if promise := report.Promises[index]; promise.Verdict != expected || !strings.Contains(fmt.Sprint(promise), text) {
		t.Errorf("expected %s to be %s and to mention %q, got:\n%s", promise.ID, expected, text, report.Format())
	}
}

func (n *fakeNetwork) GetGenesis() (*chain.Genesis, error) { return n.genesis, nil }
func (n *fakeNetwork) GetOpeningBalances() ([]uint64, error) {
	return slices.Repeat([]uint64{openingBalance}, accountCount), nil
}
func (n *fakeNetwork) GetProbeAccount(context.Context) (uint32, error) { return accountCount - 1, nil }
func (n *fakeNetwork) GetAnnouncedEpoch() (uint32, error)              { return n.announcedEpoch, nil }
func (n *fakeNetwork) GetAccountSeed() (keys.Seed, error)              { return n.seed, nil }

func (n *fakeNetwork) ListNodes() (records []inventory.Node, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, node := range n.nodes {
		if !node.isUnmanaged {
			records = append(records, node.getRecord())
		}
	}
	return records, nil
}

func (n *fakeNetwork) GetInventory(context.Context) (current inventory.Inventory, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, node := range n.nodes {
		current.Nodes = append(current.Nodes, inventory.NodeStatus{Node: node.getRecord(), DataLost: node.isWiped})
	}
	return current, nil
}

func (node *fakeNode) getRecord() inventory.Node {
	return inventory.Node{Name: node.name, APIURL: node.url, Archive: node.isArchive, State: inventory.Active, Unmanaged: node.isUnmanaged}
}

func (n *fakeNetwork) ReadEvents() (timeline events.Timeline, err error) {
	n.runLocked(func() { timeline = slices.Clone(n.events) })
	return timeline, nil
}

func (n *fakeNetwork) ReadStoredHead(_ context.Context, record inventory.Node) (head observe.StoredHead, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	node := n.nodes[slices.IndexFunc(n.nodes, func(node *fakeNode) bool { return node.name == record.Name })]
	if n.beforeStoredHead != nil {
		n.beforeStoredHead()
	}
	if node.hasNoDisk {
		return head, errors.New("the host does not answer")
	}
	head.Height = uint64(len(node.blocks))
	err = head.ID.UnmarshalText([]byte(n.getHeadID(node)))
	return head, err
}

func (node *fakeNode) computeBalances() []uint64 {
	balances := slices.Repeat([]uint64{openingBalance}, accountCount)
	balances[accountCount-1] += node.balanceOffset
	for _, block := range node.blocks {
		for _, transfer := range block.Transfers {
			if transfer.Status == client.StatusAccepted {
				balances[transfer.From] -= transfer.Amount
				balances[transfer.To] += transfer.Amount
				if block.RuleVersion == 3 {
					balances[transfer.From] -= node.fee
					balances[1] += node.fee
				}
			}
		}
	}
	return balances
}

func (node *fakeNode) computeNextNonce(account int) (nextNonce uint64) {
	for _, block := range node.blocks {
		for _, transfer := range block.Transfers {
			if int(transfer.From) == account && usesNonce(transfer) {
				nextNonce = max(nextNonce, transfer.Nonce+1)
			}
		}
	}
	return nextNonce
}

func (node *fakeNode) findResult(payment chain.Payment) (client.Result, bool) {
	for _, block := range node.blocks {
		for _, transfer := range block.Transfers {
			if transfer.Payment == client.Payment(payment) {
				return client.Result{Status: transfer.Status, Reason: transfer.Reason, Height: block.Height}, true
			} else if chain.Payment(transfer.Payment).NonceKey() == payment.NonceKey() {
				return client.Result{Status: client.StatusRejected, Reason: client.ReasonNonceConflict, Height: block.Height}, true
			}
		}
	}
	return client.Result{}, false
}

// isSilenced reports whether the last event about the node's process paused or ended it. A node that has left may still answer.
func (n *fakeNetwork) isSilenced(node *fakeNode) (isSilenced bool) {
	for _, event := range n.events {
		isFault := slices.Contains([]events.Action{events.Pause, events.Stop, events.Kill, events.Wipe}, event.Action)
		if (isFault || isSilenced && (event.Action == events.Start || event.Action == events.Resume)) && slices.Contains(event.Nodes, node.name) {
			isSilenced = isFault
		}
	}
	return isSilenced && !n.hasUnloggedRepairs
}

// hasLeft reports whether the events have taken the node out of the roster.
func (n *fakeNetwork) hasLeft(node *fakeNode) bool {
	return !n.hasUnloggedRepairs && slices.ContainsFunc(n.events, func(event events.Event) bool {
		return event.Action == events.Leave && slices.Contains(event.Nodes, node.name)
	})
}

func (n *fakeNetwork) serveRequest(node *fakeNode, writer http.ResponseWriter, request *http.Request) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if node.isDown || n.isSilenced(node) {
		panic(http.ErrAbortHandler)
	}
	for _, document := range n.buildAnswer(node, request) {
		if failure, ok := document.(client.Error); ok {
			writer.WriteHeader(failure.StatusCode)
		}
		_ = json.NewEncoder(writer).Encode(document) // The audit may have closed the connection.
	}
}

func (n *fakeNetwork) buildAnswer(node *fakeNode, request *http.Request) (documents []any) {
	height := uint64(len(node.blocks))
	resource, argument, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/v1/"), "/")
	switch {
	case resource == "status":
		historyFrom, ranges := node.historyFrom, []client.HeightRange(nil)
		if node.lostHeight > historyFrom {
			historyFrom, ranges = node.lostHeight+1, []client.HeightRange{{First: historyFrom, Last: node.lostHeight - 1}}
		}
		return []any{client.Status{
			Archive: node.isArchive, HistoryRanges: ranges, Disagreement: node.disagreement, Epoch: node.epoch,
			KnownArchives: node.knownArchives, ArchiveSet: node.archiveSet, InvalidProposals: node.invalidProposals, Forgeries: node.forgeries,
			Name: node.name, GenesisHash: n.genesis.Hash.String(), Health: node.health, HistoryFromHeight: historyFrom,
			AcceptedHeight: height, AcceptedBlockID: n.getHeadID(node), Digest: n.getHeadID(node) + node.digestSuffix,
			StartedAtUnixMs: node.startedAtUnixMs, FirstServedAtUnixMs: node.firstServedAtUnixMs, Voting: node.isVoting, RosterSize: len(n.nodes) + n.laterMemberCount,
		}}
	case node.health == client.HealthCatchingUp || node.health == client.HealthDiverged:
		return []any{client.Error{StatusCode: http.StatusServiceUnavailable, Code: client.CodeUnavailable}}
	case resource == "roster":
		roster := client.Roster{AcceptedHeight: height}
		for _, member := range slices.DeleteFunc(slices.Clone(n.nodes), n.hasLeft) {
			roster.Members = append(roster.Members, client.Member{Name: member.name})
		}
		return []any{roster}
	case resource == "blocks" && argument != "":
		requested, _ := strconv.Atoi(argument)
		return []any{node.blocks[requested-1]}
	case resource == "blocks":
		from, _ := strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)
		to, _ := strconv.ParseUint(request.URL.Query().Get("to"), 10, 64)
		if from < node.historyFrom || to > height || from <= node.lostHeight && node.lostHeight <= to {
			return []any{client.Error{StatusCode: http.StatusGone, Code: client.CodePruned}}
		}
		for _, block := range node.blocks[from-1 : to] {
			documents = append(documents, block)
		}
		return documents
	case resource == "accounts" && argument == "":
		page := client.AccountPage{AcceptedHeight: height, AccountCount: n.genesis.AccountCount}
		for index, balance := range node.computeBalances() {
			page.Balances, page.NextNonces = append(page.Balances, fmt.Sprint(balance)), append(page.NextNonces, fmt.Sprint(node.computeNextNonce(index)))
		}
		if node.editPage != nil {
			return []any{node.editPage(page)}
		}
		return []any{page}
	case resource == "supply":
		return []any{client.Supply{AcceptedHeight: height, Total: fmt.Sprint(n.genesis.Supply + node.supplyOffset)}}
	case resource == "account-changes":
		return []any{client.AccountChangePage{AcceptedHeight: height}}
	case resource == "accounts":
		index, _ := strconv.Atoi(argument)
		node.readCount++
		return []any{client.Account{Index: uint32(index), Balance: node.computeBalances()[index], NextNonce: node.computeNextNonce(index), AcceptedHeight: height}}
	}
	payment, _, _ := chain.ParseID(argument, n.genesis.Hash)
	if request.Method == http.MethodPost {
		var transfer client.Transfer
		if err := json.NewDecoder(request.Body).Decode(&transfer); err != nil {
			return []any{client.Error{StatusCode: http.StatusBadRequest, Code: client.CodeMalformed}}
		}
		payment = chain.Payment(transfer.Payment)
		if _, ok := node.findResult(payment); !ok {
			n.appendBlock(n.nodes, client.BlockTransfer{Payment: transfer.Payment, Status: client.StatusAccepted})
		}
	}
	if result, ok := node.findResult(payment); ok && !node.hasNoIndex {
		result.ID, result.Status = payment.FormatID(n.genesis.Hash), cmp.Or(node.lookupStatus, result.Status)
		return []any{result}
	}
	return []any{client.Error{StatusCode: http.StatusNotFound, Code: client.CodeNotFound}}
}

func (*fakeNetwork) GetConnector() credential.Connector { return credential.Connector{} }

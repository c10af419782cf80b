package replay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/trace"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/payments/ledger"
)

func (n *fakeNetwork) getHeight() (height uint64) {
	n.waitUntil(func() bool { height = n.height; return true })
	return height
}

// replaceChain drops the blocks above keptHeight, and begins an epoch with emptyCount+1 empty blocks on a new node.
func (n *fakeNetwork) replaceChain(keptHeight, emptyCount uint64) {
	n.setStalled(true)
	for _, node := range n.nodes {
		node.stop()
		n.waitUntil(node.hasExited.Load)
	}
	n.waitUntil(func() bool {
		n.ledger, n.nodes, n.pool, n.epoch = ledger.New(n.accounts), nil, nil, n.epoch+1
		maps.DeleteFunc(n.uses, func(_ chain.NonceKey, use chain.NonceUse) bool { return use.Height > keptHeight })
		for height := uint64(1); height <= keptHeight+1+emptyCount; height++ {
			if height > keptHeight {
				n.blocks[height] = chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Format: n.format, Rules: chain.Rules1, Height: height, Epoch: n.epoch}, nil, nil)}
			}
			n.ledger.Apply(n.blocks[height].Transfers)
			n.height, n.headID = height, n.blocks[height].ID
		}
		return true
	})
	n.addNode()
	n.setStalled(false)
	_, err := ledgerclient.AcknowledgeCurrentChain(n.tb.Context(), n)
	require.NoError(n.tb, err)
}

// removePositions makes a manifest and a results file those of release 4.
func removePositions(t *testing.T, manifestPath, resultsPath string) {
	stored, err := readManifest(manifestPath)
	require.NoError(t, err)
	stored.Version, stored.StartPosition = 1, client.Position{}
	require.NoError(t, stored.writeFile(manifestPath))
	contents, err := os.ReadFile(resultsPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(resultsPath, regexp.MustCompile(`(?m),[^,\n]*$`).ReplaceAll(contents, nil), 0o600))
}

// paymentDays imports and replays random days of payments, and computes their balances one row at a time.
type paymentDays struct {
	*fakeNetwork
	t      *testing.T
	random *rand.Rand
	// hasNonces and keepsNonces apply to all days.
	hasNonces, keepsNonces bool
	balances, nextNonces   map[string]uint64
	// stems has each day's path without an extension, and savedMappings the mapping's file by the height from which it was current.
	stems         []string
	savedMappings map[uint64][]byte
}

const (
	dayRowCount, dayOpeningBalance = 6, 100
	dayAccountCount                = 20
)

func (d *paymentDays) getMappingPath() string { return filepath.Join(d.directory, customers.FileName) }

func (d *paymentDays) replayNextDay() {
	export := "from,to,amount,nonce\n"
	drawName := func() string {
		name := fmt.Sprint("customer", d.random.IntN(3+2*len(d.stems)))
		if _, exists := d.balances[name]; !exists {
			d.balances[name] = dayOpeningBalance
		}
		return name
	}
	for range dayRowCount {
		from, to, amount, nonce := drawName(), drawName(), 1+d.random.Uint64N(120), ""
		if d.hasNonces {
			nonce = fmt.Sprint(500 + d.nextNonces[from])
		}
		if d.nextNonces[from]++; amount <= d.balances[from] {
			d.balances[from] -= amount
			d.balances[to] += amount
		}
		export += fmt.Sprintf("%s,%s,%d.%02d,%s\n", from, to, amount/100, amount%100, nonce)
	}
	stem := writeTrace(d.t, export)
	require.NoError(d.t, customers.Update(d.t.Context(), d.directory, func(mapping *customers.Mapping) error {
		mapping.AccountCount = dayAccountCount
		_, err := trace.Import(d.t.Context(), trace.ImportOptions{ExportPath: stem, TracePath: stem + ".trace", BalancesPath: stem + ".balances", Decimals: new(2)}, mapping)
		return err
	}))
	saved, err := os.ReadFile(d.getMappingPath())
	require.NoError(d.t, err)
	d.stems, d.savedMappings[d.getHeight()] = append(d.stems, stem), saved
	summary, err := Run(d.t.Context(), d.fakeNetwork, Options{TracePath: stem + ".trace", ManifestPath: stem + ".manifest", ResultsPath: stem + resultsSuffix, Ordered: true, KeepNonces: d.keepsNonces})
	require.NoError(d.t, err)
	require.NoError(d.t, summary.Check())
}

// loseBlocks replaces the chain after a random row, as recover does, or restore in the same directory or in a new one.
func (d *paymentDays) loseBlocks() {
	height, rowHeights := d.getHeight(), []uint64{1}
	for _, use := range d.listUses() {
		rowHeights = append(rowHeights, use.Height)
	}
	slices.Sort(rowHeights)
	keptHeight, savedHeight := rowHeights[d.random.IntN(len(rowHeights))], uint64(0)
	maps.DeleteFunc(d.savedMappings, func(from uint64, _ []byte) bool { return from >= keptHeight })
	for from := range d.savedMappings {
		savedHeight = max(savedHeight, from)
	}
	restored, method := d.savedMappings[savedHeight], []string{"recover", "restore", "clone"}[d.random.IntN(3)]
	existing, err := os.ReadFile(d.getMappingPath())
	require.NoError(d.t, err)
	if method != "recover" {
		d.directory = d.t.TempDir()
	}
	if method != "clone" && restored == nil {
		restored = existing
	} else if method != "clone" {
		restored, err = customers.MergeFiles(existing, restored)
		require.NoError(d.t, err)
	}
	if restored != nil {
		require.NoError(d.t, os.WriteFile(d.getMappingPath(), restored, 0o600))
	}
	d.t.Logf("%s keeps %d of %d blocks", method, keptHeight, height)
	d.replaceChain(keptHeight, d.random.Uint64N(2)*height)
	d.savedMappings[keptHeight] = existing // The resumes add the names that a clone lacks.
}

// resumeDays resumes the days in order, after one attempt at a random day.
func (d *paymentDays) resumeDays() {
	for index, stem := range slices.Concat([]string{d.stems[d.random.IntN(len(d.stems))]}, d.stems) {
		usedCount := len(d.listUses())
		summary, err := Run(d.t.Context(), d.fakeNetwork, Options{ResumePath: stem + ".manifest", ResultsPath: stem + ".resumed"})
		if index == 0 && err != nil {
			require.ErrorContains(d.t, err, "first resume the earlier replays")
			require.Len(d.t, d.listUses(), usedCount)
			continue
		}
		require.NoError(d.t, err)
		require.NoError(d.t, summary.Check())
	}
}

func (d *paymentDays) requireEachRowExecutedOnce() {
	require.Len(d.t, d.listUses(), len(d.stems)*dayRowCount)
	mapping, err := customers.Read(d.directory)
	require.NoError(d.t, err)
	actual := map[string]uint64{}
	for account, name := range mapping.Names {
		state, err := openLedger(d.t, d.fakeNetwork).ReadAccount(d.t.Context(), uint32(account))
		require.NoError(d.t, err)
		actual[name] = state.Balance
	}
	require.Equal(d.t, d.balances, actual)
}

func TestLostDaysArePaidOnceOnAReplacedChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d := &paymentDays{
				fakeNetwork: startFakeNetwork(t, 1, dayAccountCount, dayOpeningBalance), t: t, random: rand.New(rand.NewPCG(seed, 0)), hasNonces: seed%3 > 0, keepsNonces: seed%3 == 2,
				balances: map[string]uint64{}, nextNonces: map[string]uint64{}, savedMappings: map[uint64][]byte{},
			}
			d.replayNextDay()
			for range 2 {
				d.replayNextDay()
				if stem := d.stems[len(d.stems)-1]; seed%2 == 0 {
					removePositions(t, stem+".manifest", stem+resultsSuffix)
				}
				d.loseBlocks()
				d.resumeDays()
				d.requireEachRowExecutedOnce()
				var paths []string
				for _, stem := range d.stems {
					paths = append(paths, stem+".resumed")
				}
				require.Regexp(t, "^reconcile: 0 differences", d.reconcileResults(paths...).Format())
			}
		})
	}
}

// startAdvancedNetwork returns a network whose next block is far above height 1.
func startAdvancedNetwork(t *testing.T) *fakeNetwork {
	network := startFakeNetwork(t, 1, 10, 100)
	network.replaceChain(1, 10_000)
	return network
}

func TestResumeOnAReplacedChainRefusesRowsThatKeptNoncesHavePaid(t *testing.T) {
	t.Parallel()
	for _, firstNonce := range []uint64{0, 900} { // From 900 on, the row's own nonce is in a gap when the manifest is written.
		network, tracePath := startFakeNetwork(t, 1, 10, 100), writeTrace(t, traceHeader+"0,0,1,5,500\n")
		network.submitAsOtherClient(chain.Payment{Nonce: firstNonce})
		network.waitUntilUsed(1)
		keptHeight := network.getHeight()
		network.replaceChain(keptHeight, 10_000)
		renumbered, _ := network.runLoad(t.Context(), Options{TracePath: tracePath})
		network.replaceChain(keptHeight, 0)
		network.runLoad(t.Context(), Options{TracePath: tracePath, KeepNonces: true})
		_, err := Run(t.Context(), network, Options{ResumePath: renumbered.ManifestPath})
		require.ErrorContains(t, err, "row 0 was executed with its own nonce")
		require.EqualValues(t, 5, network.sumPaidAmounts())
	}
}

func TestResumeOnAReplacedChainRefusesWhileKeptNoncesMayBePending(t *testing.T) {
	t.Parallel()
	network, tracePath := startAdvancedNetwork(t), writeTrace(t, traceHeader+"0,0,1,5,500\n")
	renumbered, _ := network.runLoad(t.Context(), Options{TracePath: tracePath})
	network.replaceChain(1, 0)
	keptPath := network.runLostReplay(Options{TracePath: tracePath, KeepNonces: true})
	_, err := Run(t.Context(), network, Options{ResumePath: renumbered.ManifestPath})
	require.ErrorContains(t, err, keptPath+" has not finished")
}

func TestResumeOnAReplacedChainWaitsOnlyForPaymentsThatChangeAnOutcome(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 10, 100)
	first, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount\n0,1,50\n")})
	network.submitAsOtherClient(chain.Payment{From: 1, To: 2, Amount: 1})
	network.waitUntilUsed(2)
	second, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount\n1,2,140\n")})
	network.replaceChain(1, 0)
	resume := Options{ResumePath: second.ManifestPath, ResultsPath: filepath.Join(t.TempDir(), "results.csv")}
	_, err := Run(t.Context(), network, resume)
	require.ErrorContains(t, err, "row 0 would get the outcome insufficient_funds instead of accepted")
	network.runLoad(t.Context(), Options{ResumePath: first.ManifestPath})
	for range 2 { // The other client's payment stays lost.
		summary, err := Run(t.Context(), network, resume)
		require.NoError(t, err)
		require.EqualValues(t, 1, summary.Accepted)
		require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(resume.ResultsPath).Format())
	}
}

func TestReconcileFindsTheRowsOfAResultsFileFromAReplacedChain(t *testing.T) {
	t.Parallel()
	for _, isFromRelease4 := range []bool{false, true} {
		network, paths := startAdvancedNetwork(t), []string{}
		for _, row := range []string{"0,1,50", "1,2,140"} {
			manifestPath := filepath.Join(t.TempDir(), "manifest")
			resultsPath := network.replayTrace(t.Context(), "from,to,amount\n"+row+"\n", Options{ManifestPath: manifestPath})
			if paths = append(paths, manifestPath, resultsPath); isFromRelease4 {
				removePositions(t, manifestPath, resultsPath)
			}
		}
		network.replaceChain(1, 0)
		require.Equal(t, 2, strings.Count(network.reconcileResults(paths[1], paths[3]).Format(), "it is absent"))
		network.runLoad(t.Context(), Options{ResumePath: paths[0]})
		network.runLoad(t.Context(), Options{ResumePath: paths[2]})
		require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(paths[3], paths[1]).Format())
	}
}

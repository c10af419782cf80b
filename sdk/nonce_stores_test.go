package sdk_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

const (
	// firstNonce is what the drivers give to a new store.
	firstNonce = 40
	sectorSize = 512
)

func assignNonce(call driver, path string, reference uint64) reply {
	return call(request{Call: "assign", Path: path, Reference: reference, Account: 2, Amount: 10 * reference})
}

// formatRelease4Store returns what release 4 writes for the references 1 to count. Python puts a space after each separator, and TypeScript none.
func formatRelease4Store(payerID, space string, count int) string {
	text := fmt.Sprintf("\n{\"payer_id\":_%q,_\"first_nonce\":_\"%d\"}", payerID, firstNonce)
	for reference := 1; reference <= count; reference++ {
		text += fmt.Sprintf("\n{\"reference\":_\"%d\",_\"receiver\":_2,_\"amount\":_\"%d\"}", reference, 10*reference)
	}
	return strings.NewReplacer(":_", ":"+space, ",_", ","+space).Replace(text)
}

// storeFiles gives each content a new path, so that a driver opens it with a new store.
type storeFiles struct {
	t         *testing.T
	directory string
	count     int
}

func (f *storeFiles) writeStore(content []byte) string {
	f.count++
	path := filepath.Join(f.directory, fmt.Sprint(f.count))
	require.NoError(f.t, os.WriteFile(path, content, 0o600))
	return path
}

// buildStore returns a store with the references 1 to count, of which release 4 has written the first release4Count.
func (f *storeFiles) buildStore(call driver, release4Count, count int) []byte {
	path := f.writeStore([]byte(formatRelease4Store("payer", " ", release4Count)))
	for reference := range uint64(count) {
		require.Equal(f.t, reply{Nonce: firstNonce + reference, Amount: 10 * (reference + 1)}, assignNonce(call, path, reference+1))
	}
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	return content
}

func runWithStoreFiles(t *testing.T, test func(t *testing.T, call driver, files *storeFiles)) {
	t.Parallel()
	runWithPackages(t, func(t *testing.T, call driver) { test(t, call, &storeFiles{t: t, directory: t.TempDir()}) })
}

// requireDamageIsReported also repeats the call, as a Payer's user does.
func requireDamageIsReported(t *testing.T, call driver, path string, content []byte) {
	t.Helper()
	for range 2 {
		require.Contains(t, assignNonce(call, path, 2).Message, "is damaged", "%q", content)
	}
}

func TestStoreReportsEveryFlippedBit(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		intact := files.buildStore(call, 1, 3)
		for bit := range 8 * len(intact) {
			content := slices.Clone(intact)
			content[bit/8] ^= 1 << (bit % 8)
			requireDamageIsReported(t, call, files.writeStore(content), content)
		}
	})
}

func TestStoreReportsLostRecords(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		intact, ofRelease4 := files.buildStore(call, 15, 30), []byte(formatRelease4Store("payer", "", 30))
		clearBytes := func(content []byte, start, end int) []byte {
			return slices.Concat(content[:start], make([]byte, end-start), content[end:])
		}
		lines := bytes.SplitAfter(intact, []byte("\n"))
		for _, content := range [][]byte{
			clearBytes(intact, 0, sectorSize), clearBytes(intact, sectorSize, 2*sectorSize), clearBytes(intact, 2*sectorSize, 3*sectorSize),
			slices.Concat(slices.Delete(slices.Clone(lines), 5, 6)...), slices.Concat(slices.Delete(slices.Clone(lines), 20, 21)...),
			clearBytes(ofRelease4, 0, sectorSize), clearBytes(ofRelease4, 100, 108), bytes.Replace(ofRelease4, []byte(`"1"`), []byte(`#1"`), 1),
		} {
			requireDamageIsReported(t, call, files.writeStore(content), content)
		}
	})
}

// The references from 4 on were not synced. A crash cuts them at any byte, or loses a sector while a later one persists.
func TestBothReleasesSkipTheSameTornRecords(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		synced, release4 := files.buildStore(call, 1, 3), startProcess(t, "python")
		var contents [][]byte
		for _, whole := range [][]byte{files.buildStore(call, 1, 4), append(slices.Clone(synced), "\n{\"reference\": \"4\", \"receiver\": 2, \"amount\": \"40\"}"...)} {
			for size := len(synced); size < len(whole); size += 3 {
				contents = append(contents, whole[:size], slices.Concat(whole[:size], make([]byte, len(whole)-size)))
			}
		}
		unsynced := slices.Clone(synced)
		for reference := uint64(4); reference < 30; reference++ {
			path := files.writeStore(synced)
			assignNonce(call, path, reference)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			unsynced = append(unsynced, content[len(synced):]...)
		}
		contents = append(contents,
			slices.Concat(synced, make([]byte, sectorSize-len(synced)), unsynced[sectorSize:]),
			slices.Concat(unsynced[:sectorSize], make([]byte, sectorSize), unsynced[2*sectorSize:]))
		for _, content := range contents {
			path := files.writeStore(content)
			require.Equal(t, reply{Nonce: firstNonce + 2, Amount: 30}, assignNonce(call, path, 3), "%q", content)
			assigned := assignNonce(call, path, 99)
			require.Equal(t, assigned, release4(request{Call: "assign", Path: path, Reference: 99, IsRelease4: true}), "%q", content)
		}
	})
}

func TestConcurrentProcessesOfBothReleasesNumberOneFileAlike(t *testing.T) {
	t.Parallel()
	const payoutCount = 200
	path := filepath.Join(t.TempDir(), "nonces")
	calls := []driver{startProcess(t, "python"), startProcess(t, "python"), startProcess(t, "typescript"), startProcess(t, "typescript")}
	replies := make([]map[int]reply, len(calls))
	var workers sync.WaitGroup
	for index, call := range calls {
		replies[index] = map[int]reply{}
		workers.Go(func() {
			for _, reference := range rand.New(rand.NewPCG(uint64(index/3), 0)).Perm(payoutCount) {
				replies[index][reference] = call(request{Call: "assign", Path: path, Reference: uint64(reference + 1), Amount: uint64(index), IsRelease4: index == 0})
			}
		})
	}
	workers.Wait()
	for _, other := range replies[1:] {
		require.Equal(t, replies[0], other)
	}
	for index, assigned := range slices.SortedFunc(maps.Values(replies[0]), func(a, b reply) int { return int(a.Nonce) - int(b.Nonce) }) {
		require.EqualValues(t, firstNonce+index, assigned.Nonce)
	}
}

func TestStoreThatIsDeletedWhileOpenAssignsNoNonce(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		path := files.writeStore([]byte(formatRelease4Store("payer", "", 3)))
		require.Empty(t, assignNonce(call, path, 1).Error)
		require.NoError(t, os.Remove(path))
		require.Contains(t, assignNonce(call, path, 4).Message, "truncated or deleted")
	})
}

// A restore preceded the opening, so the upgrade changes the form of a payout to it. Release 4 has stored two payouts without
// their receiver's key, and has paid the first.
func TestPayoutOfRelease4ToAnOpenedAccountIsPaidOnce(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		s := newSceneOn(t, apitest.StartForTest(t, 1).StartFork(t, 0, 7))
		paid := client.Payment{From: 1, To: openedAccount, Amount: 10, Nonce: firstNonce, Reference: 1}
		s.AcceptUnchecked(paid)
		s.AcceptBlocksEvery(20 * time.Millisecond)
		store := strings.ReplaceAll(formatRelease4Store(s.Genesis.Hash.String()+":1", "", 2), `"receiver":2`, fmt.Sprint(`"receiver":`, openedAccount))
		sent := request{Call: "pay", Path: files.writeStore([]byte(store)), Account: openedAccount, Key: s.key.String(), Seed: hex.EncodeToString(s.GetKey(1).Seed())}
		call.connect(client.Position{}, callTimeout, s.Nodes[0].URL)
		// Beside release 4, such an account gets no new payment, but an earlier one keeps its outcome.
		for _, round := range []struct {
			hasRelease4Peer bool
			lastReference   uint64
		}{{true, 1}, {false, 4}, {true, 4}} {
			s.Nodes[0].SetRelease4Peer(round.hasRelease4Peer)
			for reference := uint64(1); reference <= round.lastReference; reference++ {
				sent.Reference, sent.Amount = reference, 10*reference
				received := call(sent)
				require.Equal(t, client.StatusAccepted, received.Status, "%+v", received)
				require.Equal(t, reference == 1, received.ID == s.signer.FormatID(paid))
			}
		}
		require.Equal(t, reply{Balance: 2*depositAmount + 100}, call(request{Call: "account", Account: openedAccount}))
	})
}

// The chain is replaced between the Payer's check of the receiver and its submission, which a node of release 4 would admit.
func TestPayoutIsNotSentToAnotherChainThanItsReceiverWasCheckedOn(t *testing.T) {
	runWithStoreFiles(t, func(t *testing.T, call driver, files *storeFiles) {
		s := newScene(t)
		fork := s.StartFork(t, 0, 7)
		fork.AcceptBlock()
		payInBlock(t, fork, s.signer.Sign(s.GetKey(0), client.NewOpening(0, client.GetPublicKey(s.GetKey(50)), 0, 0)))
		var isReplaced, wasSubmitted atomic.Bool
		original, replacement := s.newProxy(), newProxy(func() string { return fork.Nodes[0].URL })
		server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			wasSubmitted.CompareAndSwap(false, request.Method == http.MethodPost)
			if isReplaced.Load() {
				replacement.ServeHTTP(writer, request)
				return
			}
			isReplaced.Store(request.URL.Path == "/v1/accounts/1") // The store reads the payer's first nonce.
			original.ServeHTTP(writer, request)
		}))
		call.connect(client.Position{}, callTimeout, server.URL)
		received := call(request{
			Call: "pay_and_acknowledge", Path: files.writeStore(nil), Account: openedAccount, Key: s.key.String(), Seed: hex.EncodeToString(s.GetKey(1).Seed()), Reference: 1, Amount: 10,
		})
		require.Contains(t, received.Message, "was not opened with receiver")
		require.False(t, wasSubmitted.Load())
	})
}

package sdk_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

const merchant = 2

// follower keeps the statement of merchant, and handles a replaced chain as docs/sdks.md says.
type follower struct {
	t           *testing.T
	call        driver
	entries     []entry
	cursor      string
	isFollowing bool
	rewindCount int
}

// readEntries makes one call: for a page of limit entries, or for the next entry of a stream if limit is 0.
func (f *follower) readEntries(limit int) {
	sent := request{Call: "statement", Account: merchant, After: f.cursor, Limit: limit}
	if limit == 0 {
		if !f.isFollowing {
			f.call(request{Call: "follow", Account: merchant, After: f.cursor})
		}
		sent.Call = "next"
	}
	received := f.call(sent)
	if f.isFollowing = limit == 0 && received.Error == ""; received.Error == "" {
		f.entries, f.cursor = append(f.entries, received.Entries...), received.NextCursor
		return
	}
	require.Equal(f.t, "ChainReplacedError", received.Error, received.Message)
	f.call(request{Call: "acknowledge"})
	if received.ResumeCursor != "" {
		f.entries = slices.DeleteFunc(f.entries, func(read entry) bool { return read.Height > received.CommonHeight })
		f.cursor = received.ResumeCursor
		f.rewindCount++
	}
}

func scanStatement(t *testing.T, network *apitest.Network) (entries []entry) {
	signer, err := client.NewSigner(network.Genesis.Hash.String())
	require.NoError(t, err)
	for block, err := range client.New(network.Nodes[0].URL).StreamBlocks(t.Context(), 1, network.Nodes[0].GetStatus().AcceptedHeight) {
		require.NoError(t, err)
		for _, transfer := range block.Transfers {
			if transfer.To == merchant {
				entries = append(entries, entry{signer.FormatID(transfer.Payment), block.Height})
			}
		}
	}
	return entries
}

// A recovery continues from a block of the current chain, and a restore from one of any earlier chain. Another part of the
// follower's program may acknowledge that first, and the program may start again with only its cursor. From seed 6 on,
// the network also returns to release 4 at times.
func TestFollowerEndsWithTheStatementOfTheCurrentChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithSDKs(t, func(t *testing.T, call driver) {
				random, chains := rand.New(rand.NewPCG(seed, 0)), []*apitest.Network{apitest.StartForTest(t, 1)}
				var current atomic.Pointer[apitest.Network]
				current.Store(chains[0])
				var isRolledBack atomic.Bool
				forwarder := newProxy(func() string { return current.Load().Nodes[0].URL })
				proxy := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					// Release 4 refuses a cursor with a position, and issues none. The first page of a statement is left to this release.
					after := request.URL.Query().Get("after")
					current.Load().Nodes[0].SetRelease4Peer(isRolledBack.Load() && after != "" && after != "1-0")
					if isRolledBack.Load() && strings.Count(after, "-") > 1 {
						replaceAnswer(http.StatusBadRequest, `{"code":"malformed","message":"after","accepted_height":1}`)(nil).ServeHTTP(writer, request)
					} else {
						forwarder.ServeHTTP(writer, request)
					}
				}))
				call.connect(client.Position{}, callTimeout, proxy.URL)
				f, nonce := &follower{t: t, call: call}, uint64(0)
				for epoch := uint32(1); epoch <= 10; epoch++ {
					network := current.Load()
					isRolledBack.Store(seed >= 6 && epoch%3 != 1)
					for range 1 + random.IntN(6) {
						var transfers []client.Transfer
						for _, receiver := range []uint32{3, merchant, merchant, merchant}[random.IntN(4):] {
							transfers, nonce = append(transfers, network.Sign(1, receiver, 1, nonce)), nonce+1
						}
						payInBlock(t, network, transfers...)
					}
					expected, limit := scanStatement(t, network), random.IntN(2)*(1+random.IntN(5))
					// It stops at one of the last entries, so it may be behind when the chain is replaced.
					last := expected[len(expected)-1-random.IntN(2)*random.IntN(min(3, len(expected)))]
					for callCount := 0; !slices.Contains(f.entries, last); callCount++ {
						require.Less(t, callCount, 4*int(nonce)+4, "the follower has skipped %v", last)
						f.readEntries(limit)
					}
					comparedCount := slices.Index(expected, last) + 1
					require.Equal(t, expected[:comparedCount], f.entries[:slices.Index(f.entries, last)+1], "epoch %d", epoch)

					source := []*apitest.Network{network, chains[random.IntN(len(chains))]}[random.IntN(2)]
					chains = append(chains, source.StartFork(t, random.Uint64N(source.Nodes[0].GetStatus().AcceptedHeight+1), epoch))
					current.Store(chains[epoch])
					proxy.CloseClientConnections()
					switch random.IntN(3) {
					case 0:
						call(request{Call: "acknowledge"})
					case 1:
						call.connect(client.Position{}, callTimeout, proxy.URL)
						f.isFollowing = false
					}
				}
				require.Positive(t, f.rewindCount)
			})
		})
	}
}

package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/statefile"
)

// A pending transfer may be executed at any later time, and only its sender's directory knows of it. So the agents
// that keep the leases, or else the one machine, store the replays that may have pending rows. A renumbered
// replay needs one of those hosts, and one that keeps nonces needs all, so each finds the other's record.

const unfinishedReplaysFileName = "unfinished-replays.json"

// UnfinishedReplay is a replay that runs, was killed, or has ended with pending rows.
type UnfinishedReplay struct {
	ID          uint64 `json:"id,string"`
	KeepsNonces bool   `json:"keeps_nonces"`
	StartHeight uint64 `json:"start_height"`
	// Senders have a row with a nonce.
	Senders      accountset.Set `json:"senders"`
	ManifestPath string         `json:"manifest"`
	// PackedNonceRanges has two varints for each of Senders in ascending order, if the replay is renumbered: the first nonce
	// that it can use, and the distance to the last. Every exchange carries them, for up to millions of senders.
	PackedNonceRanges []byte `json:"packed_nonce_ranges,omitempty"`
}

// AppendNonceRange records the nonces of the next sender.
func (r *UnfinishedReplay) AppendNonceRange(first, last uint64) {
	r.PackedNonceRanges = binary.AppendUvarint(binary.AppendUvarint(r.PackedNonceRanges, first), last-first)
}

// ListNonceRanges returns the arguments of each AppendNonceRange.
func (r *UnfinishedReplay) ListNonceRanges() (ranges [][2]uint64) {
	for reader := bytes.NewReader(r.PackedNonceRanges); ; {
		first, firstErr := binary.ReadUvarint(reader)
		distance, distanceErr := binary.ReadUvarint(reader)
		if firstErr != nil || distanceErr != nil {
			return ranges
		}
		ranges = append(ranges, [2]uint64{first, first + distance})
	}
}

// unfinishedReplaysRequest replaces the record with the ID of Replay, or removes it if Replay has no senders.
type unfinishedReplaysRequest struct {
	GenesisHash chain.Hash       `json:"genesis_hash"`
	Replay      UnfinishedReplay `json:"replay"`
}

// unfinishedReplays is the contents of unfinishedReplaysFileName.
type unfinishedReplays struct {
	GenesisHash chain.Hash         `json:"genesis_hash"`
	Replays     []UnfinishedReplay `json:"replays"`
}

// UnfinishedReplaysTask updates the replays that an agent stores, and returns all of them.
var UnfinishedReplaysTask = host.Task[unfinishedReplaysRequest, *unfinishedReplays]{Name: "unfinished-replays", Run: updateUnfinishedReplays}

func updateUnfinishedReplays(ctx context.Context, local *host.Local, request unfinishedReplaysRequest) (*unfinishedReplays, error) {
	directory, updated := local.GetGenesisDirectory(), &unfinishedReplays{GenesisHash: request.GenesisHash}
	if err := cmp.Or(local.CheckNetwork(request.GenesisHash), local.Environment.Files.MakeDirectory(directory)); err != nil {
		return nil, err
	}
	return updated, statefile.RunDirectoryLocked(ctx, local.Environment.Files, directory, func() error {
		path := filepath.Join(directory, unfinishedReplaysFileName)
		stored, err := statefile.ReadJSON[unfinishedReplays](path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if stored.GenesisHash == request.GenesisHash {
			updated.Replays = slices.DeleteFunc(stored.Replays, func(other UnfinishedReplay) bool { return other.ID == request.Replay.ID })
		}
		if len(request.Replay.Senders) > 0 {
			updated.Replays = append(updated.Replays, request.Replay)
		} else if len(updated.Replays) == len(stored.Replays) {
			return nil
		}
		return statefile.WriteJSON(local.Environment.Files, path, updated)
	})
}

// ExchangeReplays stores replay or, if it has no senders, removes its record. It returns the records of
// all hosts that answer, and the agents that keep the leases and do not. It fails if none of those answers.
func (c *Client) ExchangeReplays(ctx context.Context, replay UnfinishedReplay) (replays []UnfinishedReplay, silentHosts []string, err error) {
	request := unfinishedReplaysRequest{c.Genesis.Hash, replay}
	records, err := c.network.ListHosts()
	if err != nil {
		return nil, nil, err
	}
	addresses := selectLeaseHosts(records)
	if len(addresses) == 0 {
		stored, err := updateUnfinishedReplays(ctx, host.NewLocal(host.Options{RootDirectory: c.network.GetDirectory(), Environment: c.network.GetEnvironment()}), request)
		if err != nil {
			return nil, nil, err
		}
		return stored.Replays, nil, nil
	}
	leaseHostCount := len(addresses)
	for _, record := range records { // Any host may have kept the leases before others were added.
		if len(replay.Senders) == 0 && !slices.Contains(addresses[:leaseHostCount], record.Address) {
			addresses = append(addresses, record.Address)
		}
	}
	responses, _ := callHosts(ctx, c, addresses, UnfinishedReplaysTask, request) // A slow agent counts among silentHosts.
	for index, stored := range responses {
		if stored != nil {
			replays = append(replays, stored.Replays...)
		} else if index < leaseHostCount {
			silentHosts = append(silentHosts, addresses[index])
		}
	}
	if len(silentHosts) == leaseHostCount {
		err = fmt.Errorf("none of the agents %s answers, which record the replays of all directories", inventory.FormatNames(silentHosts))
	}
	return replays, silentHosts, err
}

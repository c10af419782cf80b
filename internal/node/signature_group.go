package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/protocol/engine"
)

// groupCheckInterval is how often the node compares the size of its group with the roster's limit. While its group is too large, it verifies alone.
const groupCheckInterval = time.Second

// followGroupSize keeps the node in a group of the size that the engine allows. It leaves with the
// driver, since the next one may be another validator.
func (d *driver) followGroupSize(ctx context.Context) error {
	getSize := func() (size int) {
		d.runner.inspect(func(e *engine.Engine, _ time.Duration) { size = e.GetMaxGroupSize() })
		return size
	}
	for ctx.Err() == nil {
		size := getSize()
		leave := d.session.node.joinGroup(ctx, size)
		for d.runner.network.Sleep(ctx, groupCheckInterval) {
			if getSize() != size {
				break
			}
		}
		leave()
	}
	return nil
}

// joinGroup shares signature checks with up to size-1 validators that have the node's build and genesis directory.
func (n *Node) joinGroup(ctx context.Context, size int) (leave func()) {
	if size < 2 {
		return func() {}
	}
	authority := n.newAuthority(signature.GetBackend()) // Without one, size would be 0.
	name := fmt.Sprintf("checks-%.16s-%x", n.genesis.Hash, authority.Key.GetBuild())
	group, err := memory.JoinGroup(ctx, filepath.Join(n.config.GenesisDirectory, chain.GenesisFileName), name, size, sharing.TableBytes)
	if err != nil {
		n.logger.Warn("the node verifies every signature, because it cannot share memory with the validators of its machine", "error", err)
		return func() {}
	}
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // It never fails.
	n.groupMember.Join(sharing.Slot{Table: sharing.CastTable(group.Data), GroupSize: size, Index: group.SlotIndex, Authority: authority}, binary.BigEndian.Uint64(nonce[:]))
	return func() {
		n.groupMember.Leave()
		_ = group.Leave() // The memory holds nothing that must last.
	}
}

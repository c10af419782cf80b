package node

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"rowena.example/snownet/internal/payments/sharing"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/protocol/engine"
)

// groupCheckInterval is how often the node compares the size of its group with the roster's limit. While its group is too large, it verifies alone.
const groupCheckInterval = time.Second

// followGroupSize keeps the node in a group of the size that the engine allows. It leaves with the
// driver, since the next one may be another validator.
func (d *driver) followGroupSize(ctx context.Context) error {
	n := d.session.node
	group := n.newSignatureGroup()
	defer group.leaveSlot()
	for isRunning := true; isRunning; isRunning = d.runner.network.Sleep(ctx, groupCheckInterval) {
		var size int
		d.runner.inspect(func(e *engine.Engine, _ time.Duration) { size = e.GetMaxGroupSize() })
		if err := group.updateSlot(ctx, size); err != nil && ctx.Err() == nil {
			n.logger.Warn("the node verifies every signature, because it cannot share memory with the validators of its machine", "error", err)
		}
	}
	return nil
}

// signatureGroup holds the memory that a node shares with the validators of its build and genesis directory.
type signatureGroup struct {
	member    *sharing.Member
	authority *verdict.Authority
	directory string
	// size is that of the last updateSlot. slot is nil if size is below 2, or the memory is unavailable.
	size int
	slot *memory.Group
}

func (n *Node) newSignatureGroup() *signatureGroup {
	return &signatureGroup{member: &n.groupMember, authority: n.newAuthority(signature.GetBackend()), directory: n.config.GenesisDirectory}
}

// updateSlot moves to a group of size if that has changed, or else to an earlier group that has room. Without an authority, size must be 0.
func (g *signatureGroup) updateSlot(ctx context.Context, size int) (err error) {
	var next *memory.Group
	if size != g.size {
		g.leaveSlot()
		if g.size = size; size > 1 {
			name := fmt.Sprintf("checks-%.16s-%x", g.authority.GenesisHash, g.authority.Key.GetBuild())
			next, err = memory.JoinGroup(ctx, memory.GroupKind{Directory: g.directory, Name: name, SlotCount: size, ByteCount: sharing.TableBytes})
		}
	} else if g.slot != nil {
		next, _ = g.slot.JoinEarlier(ctx) // After an error, the node keeps its slot.
	}
	if next != nil {
		var nonce [8]byte
		_, _ = rand.Read(nonce[:]) // It never fails.
		g.leaveSlot()
		g.slot = next
		g.member.Join(sharing.Slot{Table: sharing.CastTable(next.Data), GroupSize: size, Index: next.SlotIndex, Authority: g.authority}, binary.BigEndian.Uint64(nonce[:]))
	}
	return err
}

func (g *signatureGroup) leaveSlot() {
	if g.member.Leave(); g.slot != nil {
		_ = g.slot.Leave() // The memory holds nothing that must last.
		g.slot = nil
	}
}

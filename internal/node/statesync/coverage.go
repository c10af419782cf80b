package statesync

import (
	"fmt"
	"slices"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// Coverage says whether peers can rely on the blocks that a node stores.
type Coverage struct {
	Name     string           `json:"name,omitempty"`
	Instance chain.InstanceID `json:"instance,omitzero"`
	// IsLeaving says that the node is draining, so its blocks count as no copy.
	IsLeaving bool `json:"is_leaving,omitempty"`
	// AcceptsCopies says that the node would store the blocks of a methodCopy request.
	AcceptsCopies bool `json:"accepts_copies,omitempty"`
	// RefusesArchiveRole says that the operator has excluded the node from the archive set.
	RefusesArchiveRole bool `json:"refuses_archive_role,omitempty"`
	PrunerState
}

// checkDiscarded returns nil if the chain has discarded all of heights, which no peer has supplied.
func (v ChainView) checkDiscarded(heights []interval.Range) error {
	kept := interval.Subtract(heights, v.Archives.ListDiscarded())
	if len(kept) == 0 {
		return nil
	}
	holders := "the nodes that hold them"
	if v.Archives.Count() > 0 {
		holders = fmt.Sprintf("the archive nodes (%s)", strings.Join(v.Archives.ListNames(), ", "))
	}
	return fmt.Errorf("no peer supplied heights %d to %d, which are not discarded; wait for %s, or run 'snownet discard' if the blocks are lost", kept[0].First, kept[0].Last, holders)
}

// haveArchivesReplied reports whether peers has a summary of every other archive node.
func (c *Client) haveArchivesReplied(peers survey) bool {
	hasReplied := map[string]bool{c.network.GetSelf().Name: true}
	for _, offer := range peers.summaries {
		hasReplied[offer.Name] = true
	}
	return !slices.ContainsFunc(c.GetChainView().Archives.ListNames(), func(name string) bool { return !hasReplied[name] })
}

// haveAllReplied reports whether peers has a summary of every member that it asked, and of every archive node.
func (c *Client) haveAllReplied(peers survey) bool {
	view := c.GetChainView()
	return c.haveArchivesReplied(peers) && !slices.ContainsFunc(peers.asked, func(peer chain.ValidatorID) bool {
		_, isAnswered := peers.summaries[peer]
		return !isAnswered && view.isStayingMember(peer)
	})
}

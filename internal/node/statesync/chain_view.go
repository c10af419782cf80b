package statesync

import (
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/chain/roster"
)

// ChainView is the immutable part of the accepted state that says who keeps the history.
type ChainView struct {
	Height uint64
	Format chain.FormatVersion
	// IsMigrated says that the chain has chain.Format0 blocks.
	IsMigrated bool
	// Roster is nil, and Archives is empty, until the node has loaded its state.
	Roster   *roster.Roster
	Archives *archiveset.Set
}

// SetChainView publishes the view at the node's accepted height.
func (c *Client) SetChainView(view ChainView) { c.chainView.Store(&view) }

// GetChainView returns the last argument of SetChainView.
func (c *Client) GetChainView() ChainView {
	if view := c.chainView.Load(); view != nil {
		return *view
	}
	return ChainView{Archives: new(archiveset.Set)}
}

// isStayingMember reports whether id is in the roster and has no end there.
func (v ChainView) isStayingMember(id chain.ValidatorID) bool {
	if v.Roster == nil {
		return false
	}
	slot, isFound := v.Roster.FindSlot(id)
	return isFound && v.Roster.GetMember(slot).Until == roster.NoEnd
}

// listOtherMembers returns the staying members that are not called ownName.
func (v ChainView) listOtherMembers(ownName string) []chain.Validator {
	if v.Roster == nil {
		return nil
	}
	return slices.DeleteFunc(v.Roster.ListMembers(roster.NoEnd-1), func(member chain.Validator) bool { return member.Name == ownName })
}

package node

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/statesync"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/statefile"
)

// archiveRole holds the inputs of Node.isArchive.
type archiveRole struct {
	// isRequested says that the operator has given this process the role. isRefused says that the control
	// file has an explicit "archive": false, which alone ends that.
	isRequested, isRefused atomic.Bool
	// set is the accepted archive set. It outlives a session.
	set atomic.Pointer[archiveset.Set]
	// unregisteredNames are the archive nodes that the data directory has stored before chain.Format1.
	unregisteredNames atomic.Pointer[[]string]
}

// isArchive reports whether the node keeps and backfills all history. A member of the archive set does so
// until the chain has removed it, and a new data directory takes the role of its name.
func (n *Node) isArchive() bool {
	set := n.role.set.Load()
	return n.role.isRequested.Load() || set.Contains(n.GetInstance()) || set.ContainsName(n.config.Name) && !n.role.isRefused.Load()
}

// applyRoleSetting takes the control file's "archive", which is nil if the file lacks it.
func (n *Node) applyRoleSetting(isArchive *bool) {
	n.role.isRefused.Store(!n.config.Archive && isArchive != nil && !*isArchive)
	if n.config.Archive || isArchive != nil {
		n.role.isRequested.Store(!n.role.isRefused.Load())
	}
}

// loadUnregisteredRole reads the role and the archive nodes that a data directory has stored before chain.Format1.
func (n *Node) loadUnregisteredRole() {
	stored, err := statefile.ReadJSON[struct {
		IsArchive bool                 `json:"is_archive"`
		SeenAt    map[string]time.Time `json:"seen_at"`
	}](filepath.Join(n.config.DataDirectory, nodeconfig.ArchiveFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("the stored archive role cannot be read; pass --archive if this is an archive node", "error", err)
	}
	n.role.isRequested.Store(stored.IsArchive)
	n.role.unregisteredNames.Store(new(slices.Sorted(maps.Keys(stored.SeenAt))))
}

// listKnownArchives returns the names in set or, while that is unknown, those of loadUnregisteredRole.
func (n *Node) listKnownArchives(set *archiveset.Set) []string {
	if names := n.role.unregisteredNames.Load(); names != nil && set.IsUnknown() {
		return *names
	}
	return set.ListNames()
}

// removeUnregisteredRole deletes the file of loadUnregisteredRole.
func (n *Node) removeUnregisteredRole() {
	_ = n.stateFiles.Remove(filepath.Join(n.config.DataDirectory, nodeconfig.ArchiveFileName)) // The next start tries again.
}

func newChainView(state *execution.State) statesync.ChainView {
	return statesync.ChainView{Height: state.Height, Format: state.Format, IsMigrated: state.Ancestry.GetBase().Height > 0, Roster: state.Roster, Archives: state.Archives}
}

// publishChainView passes the accepted state to state sync, and applies a change of the role first.
func (s *session) publishChainView(view statesync.ChainView) {
	if s.node.role.set.Swap(view.Archives) != view.Archives {
		s.applyControl()
	}
	s.syncClient.SetChainView(view)
}

package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
)

// The history stores may hold accepted blocks above every surviving disk. Clones and abandoned branches share them, and
// no ancestry proves a block above the head. So such a block is kept only if it links to the head, its branch is the only
// one or the operator's choice, and the trusted release verifies its signatures and its execution.

// maxStoreHosts bounds the hosts that are asked to list one store.
const maxStoreHosts = 4

// storeRequest names a history store, and for readStoreTask one of its objects.
type storeRequest struct {
	URL string `json:"url"`
	ID  string `json:"id,omitempty"`
	Key string `json:"key,omitempty"`
}

var (
	listStoreTask = host.Task[storeRequest, history.StoreListing]{Name: "recovery-list-store", Run: func(ctx context.Context, _ *host.Local, request storeRequest) (history.StoreListing, error) {
		return history.ListStoreObjects(ctx, request.URL, request.ID)
	}}
	readStoreTask = host.Task[storeRequest, []byte]{Name: "recovery-read-store", Run: func(ctx context.Context, _ *host.Local, request storeRequest) ([]byte, error) {
		return history.ReadStoreObject(ctx, request.URL, request.ID, request.Key)
	}}
)

// storedObject is an object of one store.
type storedObject struct {
	history.BlockObject
	url string
	// isShared is history.StoreListing.IsShared.
	isShared bool
	// read returns nil for a damaged object.
	read func(context.Context) ([]byte, error)
}

// readBlocks returns no block for an object that is damaged, or is not what its key states.
func (o *storedObject) readBlocks(ctx context.Context) ([]chain.ExecutedBlock, error) {
	data, err := o.read(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the history store %s: %w", o.url, err)
	}
	blocks, _ := o.DecodeContents(data)
	return blocks, nil
}

// storedBlock is a block in a store, or the root of a storedTree, which has no object.
type storedBlock struct {
	ancestry.Head
	parent   *storedBlock
	object   *storedObject
	hasChild bool
}

// storedTree holds a root and its descendants in the stores, by ID.
type storedTree map[chain.Hash]*storedBlock

// readStoredTree reads those of objects that may continue the chain of root.
func readStoredTree(ctx context.Context, objects []*storedObject, root ancestry.Head) (storedTree, error) {
	tree, maxHeight := storedTree{root.BlockID: {Head: root}}, root.Height
	for _, object := range slices.SortedStableFunc(slices.Values(objects), func(a, b *storedObject) int { return cmp.Compare(a.Heights.First, b.Heights.First) }) {
		if object.Heights.Last <= root.Height || object.Heights.First > maxHeight+1 || tree[object.BlockID] != nil {
			continue
		}
		blocks, err := object.readBlocks(ctx)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			if parent := tree[block.Parent]; parent != nil && parent.Height+1 == block.Height && tree[block.ID] == nil {
				tree[block.ID] = &storedBlock{Head: ancestry.Head{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch}, parent: parent, object: object}
				parent.hasChild, maxHeight = true, max(maxHeight, block.Height)
			}
		}
	}
	return tree, nil
}

// chooseTip returns the last block to keep. A branch that does not end in ownEpoch may be a clone's, and one in a shared store a
// copied network's, so the operator may also keep only the blocks below it. keepID selects among several branches.
func (t storedTree) chooseTip(ownEpoch uint32, keepID chain.Hash) (*storedBlock, error) {
	blocks := slices.SortedFunc(maps.Values(t), func(a, b *storedBlock) int {
		return cmp.Or(cmp.Compare(b.Height, a.Height), compareIDs(a.BlockID, b.BlockID))
	})
	isOwn := func(block *storedBlock) bool {
		return block.parent == nil || block.Epoch == ownEpoch && !block.object.isShared
	}
	tips := collections.Filter(blocks, func(block *storedBlock) bool { return !block.hasChild })
	if !slices.ContainsFunc(tips, isOwn) {
		tips = append(tips, blocks[slices.IndexFunc(blocks, isOwn)])
	}
	if len(tips) == 1 {
		return tips[0], nil
	} else if slices.Contains(tips, t[keepID]) {
		return t[keepID], nil
	}
	return nil, &BranchError{ConflictStored, collections.Map(tips, (*storedBlock).buildBranch)}
}

func (b *storedBlock) buildBranch() Branch {
	holder := "the surviving disks"
	if b.object != nil {
		holder = b.object.url
	}
	return Branch{Head: b.Head, Holders: []string{holder}, CanBeKept: true}
}

// checkNoLaterEpochIsStored fails if one of objects ends above tip and outside t, in an epoch after that of tip. The network may
// then have abandoned the chain of tip, even if no surviving host knows that epoch. Any keepID but that object's is a choice against it.
func (t storedTree) checkNoLaterEpochIsStored(ctx context.Context, objects []*storedObject, tip *storedBlock, keepID chain.Hash) error {
	for _, object := range slices.SortedStableFunc(slices.Values(objects), func(a, b *storedObject) int { return cmp.Compare(b.Heights.Last, a.Heights.Last) }) {
		if object.Heights.Last <= tip.Height || t[object.BlockID] != nil {
			continue
		}
		blocks, err := object.readBlocks(ctx)
		if err != nil {
			return err
		}
		if len(blocks) == 0 || blocks[len(blocks)-1].Epoch <= tip.Epoch {
			continue
		} else if !keepID.IsZero() && keepID != object.BlockID {
			return nil
		}
		return &BranchError{ConflictStored, []Branch{
			{Head: ancestry.Head{Height: object.Heights.Last, BlockID: object.BlockID, Epoch: blocks[len(blocks)-1].Epoch}, Holders: []string{object.url}},
			tip.buildBranch(),
		}}
	}
	return nil
}

// copyStoredBranch verifies the blocks up to tip, and makes the disk of the node name accept them, which has the tree's root.
// An invalid block is an error, unless keepID is that of its parent.
func copyStoredBranch(ctx context.Context, disks Disks, name string, tip *storedBlock, keepID chain.Hash) error {
	var path []*storedBlock
	for block := tip; block.parent != nil; block = block.parent {
		path = append(path, block)
	}
	slices.Reverse(path)
	var object *storedObject
	var objectBlocks []chain.ExecutedBlock
	for len(path) > 0 {
		var batch []*chain.Block
		var request TipRequest
		for size := 0; len(path) > 0 && size < maxExportBytes; path = path[1:] {
			if path[0].object != object {
				var err error
				object = path[0].object
				if objectBlocks, err = object.readBlocks(ctx); len(objectBlocks) == 0 {
					return cmp.Or(err, fmt.Errorf("object %s of the history store %s has changed", object.Key, object.url))
				}
			}
			block := objectBlocks[path[0].Height-object.Heights.First].Block
			batch, request.Extension, size = append(batch, block), append(request.Extension, LockedBlock{Encoded: block.Bytes()}), size+len(block.Bytes())
		}
		verified, err := disks.ComputeTip(ctx, name, request)
		isBatchValid := verified.ValidCount == len(batch)
		if err == nil && !isBatchValid && batch[verified.ValidCount].Parent != keepID {
			return fmt.Errorf("refused, because the release finds a block in the history stores invalid (%s): pass another --release, or --keep %s to drop that block and all later ones",
				verified.InvalidReason, batch[verified.ValidCount].Parent)
		} else if err == nil {
			err = disks.AcceptBlocks(ctx, name, batch[:verified.ValidCount])
		}
		if err != nil {
			return fmt.Errorf("copy the blocks of the history stores to %s: %w", name, err)
		} else if !isBatchValid {
			break
		}
	}
	return nil
}

// listStoredObjects returns the objects of the network's history stores, also of one whose removal is unfinished, except those of Options.Destroyed.
func (r *recoverer) listStoredObjects(ctx context.Context) (objects []*storedObject, err error) {
	current, err := r.network.ReadState()
	if err != nil {
		return nil, err
	}
	var hosts []host.Host
	var addresses []string
	for _, isArchive := range []bool{true, false} { // Only the hosts of archive nodes need the stores' mounts and credentials.
		for _, member := range r.members {
			if member.Archive == isArchive && !member.HostUnreachable && !slices.Contains(addresses, member.Host) && r.disks.hosts[member.Name] != nil {
				hosts, addresses = append(hosts, r.disks.hosts[member.Name]), append(addresses, member.Host)
			}
		}
	}
	stores, removed := current.Settings.HistoryStores, current.Settings.RemovedStores
	for _, url := range slices.Concat(stores.URLs, removed.URLs) {
		if slices.ContainsFunc(r.options.Destroyed, func(name string) bool {
			normalized, _ := objectstore.NormalizeLocations([]string{name})
			return slices.Contains(normalized, url)
		}) {
			continue
		}
		listed, err := listStore(ctx, hosts[:min(len(hosts), maxStoreHosts)], storeRequest{URL: url, ID: cmp.Or(stores.IDs[url], removed.IDs[url])})
		if err != nil {
			return nil, fmt.Errorf("refused, because the history store %s may hold newer blocks, and cannot be listed (%w): repair it, or pass --destroyed '%[1]s'", url, err)
		}
		objects = append(objects, listed...)
	}
	return objects, nil
}

// listStore returns the listing of the first of hosts that can make one.
func listStore(ctx context.Context, hosts []host.Host, request storeRequest) ([]*storedObject, error) {
	err := errors.New("no host answers")
	for _, target := range hosts {
		var listed history.StoreListing
		if listed, err = listStoreTask.Call(ctx, target, request); err == nil {
			return collections.Map(listed.Objects, func(object history.BlockObject) *storedObject {
				return &storedObject{object, request.URL, listed.IsShared, func(ctx context.Context) ([]byte, error) {
					return readStoreTask.Call(ctx, target, storeRequest{request.URL, request.ID, object.Key})
				}}
			}), nil
		}
	}
	return nil, err
}

// findLatestEpoch returns the greatest epoch that one of nodes or its host knows of. The settings lack that of a restore.
func findLatestEpoch(nodes []Node) (epoch uint32) {
	for _, node := range nodes {
		epoch = max(epoch, node.Epoch, node.KnownEpoch)
	}
	return epoch
}

// copyFromStores extends the kept branch by the blocks that only the history stores hold, and reports whether there were any.
func (r *recoverer) copyFromStores(ctx context.Context) (hasCopied bool, err error) {
	source, err := r.branch.findSource(r.nodes)
	if err != nil {
		return false, err
	}
	epoch := max(r.guard.recorded.Epoch, findLatestEpoch(slices.Concat(r.nodes, r.drained)))
	// A quorum's disks hold or lock every accepted block of their epoch, so a later one in a store is that of a copied network.
	plan := r.report.Plan
	if plan != nil && source.Epoch == epoch && r.guard.IsQuorum(plan.IntactCount, plan.RosterSize) {
		return false, nil
	}
	objects, err := r.listStoredObjects(ctx)
	if err != nil {
		return false, err
	}
	tree, err := readStoredTree(ctx, objects, source.Head)
	if err != nil {
		return false, err
	}
	tip, err := tree.chooseTip(epoch, r.options.Keep)
	if err == nil {
		err = tree.checkNoLaterEpochIsStored(ctx, objects, tip, r.options.Keep)
	}
	if err != nil || tip.parent == nil {
		return false, err
	}
	if err := r.confirmStoredBranch(ctx, tip); err != nil {
		return false, err
	}
	r.network.ReportProgress("copying blocks %d to %d from the history stores to %s", source.Height+1, tip.Height, source.Name)
	r.storeCopyTarget = source.Name
	return true, copyStoredBranch(ctx, r.disks, source.Name, tip, r.options.Keep)
}

// confirmStoredBranch runs the guard and the prompt for the chain that ends at tip. A store's blocks may be those of a
// copied network, and a disk that has accepted them spreads them, so no disk gets one before both have passed.
func (r *recoverer) confirmStoredBranch(ctx context.Context, tip *storedBlock) (err error) {
	if r.report.Plan == nil {
		input := r.buildPlanInput()
		input.hasStoredBlocks = true
		if r.report.Plan, err = BuildPlan(ctx, r.disks, r.genesis.Parameters, input); err != nil {
			return err
		}
	}
	plan := r.report.Plan // planRecovery replaces it after the copy.
	plan.SurvivingHeight, plan.Height = tip.Height, max(plan.Height, tip.Height+1)
	plan.LockedBlockCount = int(plan.Height - 1 - tip.Height)
	r.report.Moved = inventory.ListNames(listNodesToMove(r.listReachableMembers(), r.releases, r.release, true))
	r.network.ReportProgress("the history stores extend the chain of %s to height %d (%s), and no other branch can be kept afterwards. "+
		"A node that is then over %d blocks behind rejoins later", plan.Source, tip.Height, tip.BlockID, maxSurvivorLag)
	return r.confirmEpoch(ctx)
}

// surveyKeptBranch is surveyBranch. If only a store has the block of Options.Keep, it selects the branch that leads to that block.
func (r *recoverer) surveyKeptBranch(ctx context.Context) error {
	surveyErr := r.surveyBranch(ctx)
	refusal, isRefused := errors.AsType[*BranchError](surveyErr)
	if !isRefused {
		return surveyErr
	}
	objects, err := r.listStoredObjects(ctx)
	for _, branch := range refusal.Branches {
		var tree storedTree
		if err == nil && branch.CanBeKept && refusal.Conflict == ConflictKeepUnknown {
			tree, err = readStoredTree(ctx, objects, branch.Head)
		}
		if tree[r.options.Keep] != nil {
			r.keep = branch.Head
			return r.surveyBranch(ctx)
		}
	}
	if err == nil {
		err = refusal.addStoredEpoch(ctx, objects)
	}
	return errors.Join(wrapBeforeEpoch(refusal), err)
}

// addStoredEpoch also lists a stored epoch that follows all of e's branches, since the next Options.Keep is a choice against it.
func (e *BranchError) addStoredEpoch(ctx context.Context, objects []*storedObject) error {
	var latest storedBlock
	for _, branch := range e.Branches {
		latest.Height, latest.Epoch = max(latest.Height, branch.Head.Height), max(latest.Epoch, branch.Head.Epoch)
	}
	err := storedTree{}.checkNoLaterEpochIsStored(ctx, objects, &latest, chain.Hash{})
	if stored, isStored := errors.AsType[*BranchError](err); isStored {
		e.Branches, err = append(e.Branches, stored.Branches[0]), nil
	}
	return err
}

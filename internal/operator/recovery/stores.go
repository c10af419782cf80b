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
	// epoch is that of the last block, unless hasDamagedHeader.
	epoch            uint32
	hasDamagedHeader bool
	url              string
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

// readStoredTree reads those of objects that may continue the chain of root. It skips those with an unreadable header, which
// listLaterEpochs reports. Any other failed read is an error, unless another object has those blocks.
func readStoredTree(ctx context.Context, objects []*storedObject, root ancestry.Head) (storedTree, error) {
	tree, maxHeight := storedTree{root.BlockID: {Head: root}}, root.Height
	type readFailure struct {
		object *storedObject
		err    error
	}
	var failures []readFailure
	for _, object := range slices.SortedStableFunc(slices.Values(objects), func(a, b *storedObject) int { return cmp.Compare(a.Heights.First, b.Heights.First) }) {
		if object.Heights.Last <= root.Height || object.Heights.First > maxHeight+1 || tree[object.BlockID] != nil || object.epoch == history.UnknownEpoch {
			continue
		}
		blocks, err := object.readBlocks(ctx)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err != nil {
			failures = append(failures, readFailure{object, err})
		}
		for _, block := range blocks {
			if parent := tree[block.Parent]; parent != nil && parent.Height+1 == block.Height && tree[block.ID] == nil {
				tree[block.ID] = &storedBlock{Head: ancestry.Head{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch}, parent: parent, object: object}
				parent.hasChild, maxHeight = true, max(maxHeight, block.Height)
			}
		}
	}
	for _, failure := range failures { // The failure may be transient, so it offers no choice against the object.
		if tree[failure.object.BlockID] == nil {
			return nil, fmt.Errorf("%w; retry, repair its object %s, or move it out of the store to drop its blocks and all later ones", failure.err, failure.object.Key)
		}
	}
	return tree, nil
}

// sortBlocks returns the blocks of t, the highest first.
func (t storedTree) sortBlocks() []*storedBlock {
	return slices.SortedFunc(maps.Values(t), func(a, b *storedBlock) int { return compareHeadsDescending(a.Head, b.Head) })
}

func compareHeadsDescending(a, b ancestry.Head) int {
	return cmp.Or(cmp.Compare(b.Height, a.Height), compareIDs(a.BlockID, b.BlockID))
}

// chooseTip returns the last block to keep. A branch that does not end in ownEpoch may be a clone's, and one in a shared store a
// copied network's, so the operator may also keep only the blocks below it. keepID selects among several branches.
func (t storedTree) chooseTip(ownEpoch uint32, keepID chain.Hash) (*storedBlock, error) {
	blocks := t.sortBlocks()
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

// listLaterEpochs returns the highest block of each epoch after minEpoch that objects hold outside t, the latest epoch first.
// The network may have abandoned every earlier epoch's chain for it, even a longer one, and even if no surviving host knows of it.
func (t storedTree) listLaterEpochs(objects []*storedObject, minEpoch uint32) []Branch {
	isRead := map[chain.Hash]bool{}
	for _, object := range objects {
		isRead[object.BlockID] = isRead[object.BlockID] || object.epoch != history.UnknownEpoch && !object.hasDamagedHeader
	}
	var rootHeight uint64
	if blocks := t.sortBlocks(); len(blocks) > 0 {
		rootHeight = blocks[len(blocks)-1].Height
	}
	later := collections.Filter(objects, func(object *storedObject) bool {
		// Another copy's header gives the epoch. Its blocks may be damaged, so it does not stand for an object that could extend t.
		hasKnownEpoch := isRead[object.BlockID] && object.Heights.Last <= rootHeight
		return object.epoch > minEpoch && t[object.BlockID] == nil && (object.epoch != history.UnknownEpoch || !hasKnownEpoch)
	})
	slices.SortStableFunc(later, func(a, b *storedObject) int {
		return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(b.Heights.Last, a.Heights.Last))
	})
	return collections.Map(slices.CompactFunc(later, func(a, b *storedObject) bool { return a.epoch == b.epoch }), func(object *storedObject) Branch {
		return Branch{Head: ancestry.Head{Height: object.Heights.Last, BlockID: object.BlockID, Epoch: object.epoch}, Holders: []string{object.url}, isOnlyStored: true}
	})
}

// chooseStoredTip is chooseTip for the descendants of root. It also fails if objects hold a later epoch that does not descend
// from root, unless keepID is the operator's choice against it.
func chooseStoredTip(ctx context.Context, objects []*storedObject, root ancestry.Head, ownEpoch uint32, keepID chain.Hash) (*storedBlock, error) {
	tree, err := readStoredTree(ctx, objects, root)
	if err != nil {
		return nil, err
	}
	tip, err := tree.chooseTip(ownEpoch, keepID)
	if refusal, isRefused := errors.AsType[*BranchError](err); isRefused {
		earliest := slices.MinFunc(refusal.Branches, compareEpochs)
		refusal.Branches = append(tree.listLaterEpochs(objects, earliest.Head.Epoch), refusal.Branches...)
		return nil, refusal
	}
	later := tree.listLaterEpochs(objects, tip.Epoch)
	if slices.ContainsFunc(later, func(branch Branch) bool {
		// An unreadable object may continue tip, so a keepID below tip is no choice against it.
		mayContinueTip := branch.Head.Epoch == history.UnknownEpoch && branch.Head.Height > tip.Height
		return keepID.IsZero() || keepID == branch.Head.BlockID || mayContinueTip && keepID != tip.BlockID
	}) {
		return nil, &BranchError{ConflictStored, append(later, tip.buildBranch())}
	}
	return tip, nil
}

func compareEpochs(a, b Branch) int { return cmp.Compare(a.Head.Epoch, b.Head.Epoch) }

// findStoredRoot returns the first of roots from which objects lead to the block id.
func findStoredRoot(ctx context.Context, objects []*storedObject, roots []ancestry.Head, id chain.Hash) (_ ancestry.Head, isFound bool, _ error) {
	for _, root := range roots {
		if tree, err := readStoredTree(ctx, objects, root); err != nil || tree[id] != nil {
			return root, err == nil, err
		}
	}
	return ancestry.Head{}, false, nil
}

// copyStoredBranch verifies the blocks up to tip, and makes the disk of the node name accept them, which has the tree's root.
// An invalid block is an error, unless keepID is that of its parent. One call of disks carries about batchBytes.
func copyStoredBranch(ctx context.Context, disks Disks, name string, tip *storedBlock, keepID chain.Hash, batchBytes int) error {
	var path []*storedBlock
	for block := tip; block.parent != nil; block = block.parent {
		path = append(path, block)
	}
	slices.Reverse(path)
	var object *storedObject
	var objectBlocks []chain.ExecutedBlock
	for batchIndex := 0; len(path) > 0; batchIndex++ {
		var batch []*chain.Block
		request := TipRequest{SavesSnapshot: batchIndex > 0} // Each call loads the whole log.
		for size := 0; len(path) > 0 && size < batchBytes; path = path[1:] {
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
				return &storedObject{object, listed.Epochs[object.Key], listed.DamagedHeaders[object.Key], request.URL, listed.IsShared, func(ctx context.Context) ([]byte, error) {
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

func (r *recoverer) findKnownEpoch() uint32 {
	return max(r.guard.recorded.Epoch, findLatestEpoch(slices.Concat(r.nodes, r.drained)))
}

// listActiveHeads returns the distinct heads of r.nodes, the highest first.
func (r *recoverer) listActiveHeads() []ancestry.Head {
	heads := collections.Map(r.nodes, func(node Node) ancestry.Head { return node.Head })
	slices.SortFunc(heads, compareHeadsDescending)
	return slices.Compact(heads)
}

// findStoredTip is chooseStoredTip with a refusal that says which branches can be kept.
func (r *recoverer) findStoredTip(ctx context.Context, objects []*storedObject, root ancestry.Head) (*storedBlock, error) {
	tip, err := chooseStoredTip(ctx, objects, root, r.findKnownEpoch(), r.options.Keep)
	if refusal, isRefused := errors.AsType[*BranchError](err); isRefused {
		return nil, errors.Join(refusal, refusal.markKeepableBranches(ctx, objects, r.listActiveHeads()))
	}
	return tip, err
}

// checkNoStoredRivalIsKeepable precedes each step that spreads r.branch to an empty or lagging disk, which a stored rival would
// need. It returns only the refusal that offers such a rival, and leaves any other error to copyFromStores.
func (r *recoverer) checkNoStoredRivalIsKeepable(ctx context.Context) error {
	if !r.options.Keep.IsZero() {
		return nil
	}
	objects, _ := r.listStoredObjects(ctx)
	if len(storedTree{}.listLaterEpochs(objects, r.branch.Head.Epoch)) == 0 {
		return nil
	}
	_, err := r.findStoredTip(ctx, objects, r.branch.Head)
	if refusal, isRefused := errors.AsType[*BranchError](err); isRefused && slices.ContainsFunc(refusal.Branches, func(branch Branch) bool { return branch.isOnlyStored && branch.CanBeKept }) {
		return err
	}
	return nil
}

// copyFromStores extends the kept branch by the blocks that only the history stores hold, and reports whether there were any.
func (r *recoverer) copyFromStores(ctx context.Context) (hasCopied bool, err error) {
	source, err := r.branch.findSource(r.nodes)
	if err != nil {
		return false, err
	}
	// A quorum's disks hold or lock every accepted block of their epoch, so a later one in a store is that of a copied network.
	plan := r.report.Plan
	if plan != nil && source.Epoch == r.findKnownEpoch() && r.guard.IsQuorum(plan.IntactCount, plan.RosterSize) && !r.isKeepStored {
		return false, nil
	}
	objects, err := r.listStoredObjects(ctx)
	if err != nil {
		return false, err
	}
	tip, err := r.findStoredTip(ctx, objects, source.Head)
	if err != nil || tip.parent == nil {
		return false, err
	}
	if err := r.confirmStoredBranch(ctx, tip); err != nil {
		return false, err
	}
	r.network.ReportProgress("copying blocks %d to %d from the history stores to %s", source.Height+1, tip.Height, source.Name)
	r.storeCopyTarget = source.Name
	if err := copyStoredBranch(ctx, r.disks, source.Name, tip, r.options.Keep, maxExportBytes); err != nil || !r.isKeepStored {
		return true, err
	}
	survey, err := r.disks.TakeSurvey(ctx, source.Name)
	r.keep, r.keepsStoredRival = survey.Head, false
	return true, err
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
	if plan.isFromGenesis { // Only the source gets the blocks, so the other disks stay empty.
		others := collections.Filter(plan.Survivors, func(name string) bool { return name != plan.Source })
		plan.Survivors, plan.Rejoining = []string{plan.Source}, append(plan.Rejoining, others...)
	}
	r.report.Moved = inventory.ListNames(listNodesToMove(r.listReachableMembers(), r.releases, r.release, true))
	r.network.ReportProgress("the history stores extend the chain of %s to height %d (%s), and no other branch can be kept afterwards. "+
		"A node that is then over %d blocks behind rejoins later", plan.Source, tip.Height, tip.BlockID, maxSurvivorLag)
	return r.confirmEpoch(ctx)
}

// surveyKeptBranch is surveyBranch. If only a store has the block of Options.Keep, it selects the branch that leads to that block,
// or else the highest head of an active node that does.
func (r *recoverer) surveyKeptBranch(ctx context.Context) error {
	surveyErr := r.surveyBranch(ctx)
	refusal, isRefused := errors.AsType[*BranchError](surveyErr)
	if !isRefused || refusal.Conflict == ConflictStored {
		return surveyErr
	}
	objects, err := r.listStoredObjects(ctx)
	if err == nil && refusal.Conflict == ConflictKeepUnknown {
		branchHeads := collections.Map(collections.Filter(refusal.Branches, func(branch Branch) bool { return branch.CanBeKept }), func(branch Branch) ancestry.Head { return branch.Head })
		if r.keep, r.isKeepStored, err = findStoredRoot(ctx, objects, slices.Concat(branchHeads, r.listActiveHeads()), r.options.Keep); r.isKeepStored {
			r.keepsStoredRival = !slices.Contains(branchHeads, r.keep)
			return r.surveyBranch(ctx)
		}
	}
	if err == nil {
		err = refusal.addStoredBranches(ctx, objects)
	}
	if err != nil { // The refusal would offer a choice against stored branches that it does not list.
		return wrapBeforeEpoch(err)
	}
	err = refusal.markKeepableBranches(ctx, objects, r.listActiveHeads())
	return errors.Join(wrapBeforeEpoch(refusal), err)
}

// listNodesUpTo returns those of nodes whose heads are at most at height, without the blocks above their gaps.
func listNodesUpTo(nodes []Node, height uint64) (lower []Node) {
	for _, node := range nodes {
		if node.Fragments = nil; node.Height <= height {
			lower = append(lower, node)
		}
	}
	return lower
}

// addStoredBranches also lists each stored branch that the next Options.Keep may be a choice against: the continuations of e's
// branches, and the other epochs that follow one of them.
func (e *BranchError) addStoredBranches(ctx context.Context, objects []*storedObject) error {
	diskBranches, continued := slices.Clone(e.Branches), storedTree{}
	for _, branch := range collections.Filter(diskBranches, func(branch Branch) bool { return branch.CanBeKept }) {
		tree, err := readStoredTree(ctx, objects, branch.Head)
		if err != nil {
			return err
		}
		for _, block := range tree.sortBlocks() {
			if !block.hasChild && block.parent != nil && continued[block.BlockID] == nil {
				e.Branches = append(e.Branches, block.buildBranch())
			}
		}
		maps.Copy(continued, tree)
	}
	for _, stored := range continued.listLaterEpochs(objects, slices.MinFunc(diskBranches, compareEpochs).Head.Epoch) {
		if !slices.ContainsFunc(diskBranches, func(branch Branch) bool {
			return branch.Head.Epoch == stored.Head.Epoch && branch.Head.Height >= stored.Head.Height
		}) {
			e.Branches = append(e.Branches, stored)
		}
	}
	return nil
}

// markKeepableBranches sets CanBeKept for each branch that only the stores hold, if objects lead to it from one of roots.
func (e *BranchError) markKeepableBranches(ctx context.Context, objects []*storedObject, roots []ancestry.Head) (err error) {
	for index := 0; index < len(e.Branches) && err == nil; index++ {
		if branch := &e.Branches[index]; branch.isOnlyStored && branch.Head.Epoch != history.UnknownEpoch {
			lower := collections.Filter(objects, func(object *storedObject) bool { return object.Heights.First <= branch.Head.Height })
			_, branch.CanBeKept, err = findStoredRoot(ctx, lower, roots, branch.Head.BlockID)
		}
	}
	return err
}

package recovery

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/store"
)

// diskRequest names a node, and holds the arguments of whichever Disk method its task calls.
type diskRequest struct {
	Name         string        `json:"name"`
	BlockID      chain.Hash    `json:"block_id,omitzero"`
	Blocks       [][]byte      `json:"blocks,omitempty"`
	RecentHeight uint64        `json:"recent_height,omitempty"`
	Head         ancestry.Head `json:"head,omitzero"`
	Proof        ProofRequest  `json:"proof,omitzero"`
	Part         Export        `json:"part,omitzero"`
	// PlanEpoch is set when Blocks are those of a Plan.
	PlanEpoch *uint32 `json:"plan_epoch,omitempty"`
}

var (
	surveyTask = reportFullDisk(newDiskTask("recovery-survey", surveyNode))
	blocksTask = newDiskTask("recovery-blocks", func(disk *Disk, _ stoppedNode, request diskRequest) ([][]byte, error) {
		return disk.ListBlocks(request.Head, request.RecentHeight)
	})
	proofTask = newDiskTask("recovery-proof", func(disk *Disk, _ stoppedNode, request diskRequest) (Proof, error) {
		return disk.ProveAncestors(request.Proof), nil
	})
	exportTask = newDiskTask("recovery-export", func(disk *Disk, _ stoppedNode, request diskRequest) (Export, error) {
		return disk.ExportPart(request.Head, request.RecentHeight)
	})
	importTask = newStoreTask("recovery-import", func(opened *store.Store, _ stoppedNode, request diskRequest) (struct{}, error) {
		return struct{}{}, importPart(opened, request.Part)
	})
	lockedBlockTask = newDiskTask("recovery-locked-block", func(disk *Disk, _ stoppedNode, request diskRequest) ([]byte, error) {
		return disk.GetLockedBlock(request.BlockID)
	})
	recentBlocksTask = newDiskTask("recovery-recent-blocks", func(disk *Disk, _ stoppedNode, request diskRequest) ([][]byte, error) {
		return disk.ListRecentBlocks(request.RecentHeight)
	})
	acceptTask = newDiskTask("recovery-accept", func(disk *Disk, node stoppedNode, request diskRequest) (struct{}, error) {
		return struct{}{}, acceptOnNode(disk, node, request)
	})
)

// ListTasks returns the tasks that an agent must run for Recover.
func ListTasks() []host.AnyTask {
	return []host.AnyTask{
		surveyTask, proofTask, heardSequencesTask, observe.AddressBookTask, lockedBlockTask, recentBlocksTask, blocksTask, exportTask, importTask, tipTask, setReleaseTask, announceTask, acceptTask,
		listStoreTask, readStoreTask,
	}
}

// These errors of a survey leave the disk's files intact.
var (
	errDiskFull   = errors.New("the disk is full")
	errDiskLocked = errors.New("another process has the data directory open, such as one of an interrupted recovery: run 'snownet recover' again once it has ended")
)

func isDiskIntact(surveyErr error) bool {
	return errors.Is(surveyErr, errDiskFull) || errors.Is(surveyErr, errDiskLocked)
}

// surveyReply is the result of surveyTask. An agent passes on only the text of an error.
type surveyReply struct {
	Survey
	IsDiskFull bool `json:"is_disk_full,omitempty"`
	IsLocked   bool `json:"is_locked,omitempty"`
}

func reportFullDisk(task host.Task[diskRequest, Survey]) host.Task[diskRequest, surveyReply] {
	return host.Task[diskRequest, surveyReply]{Name: task.Name, Run: func(ctx context.Context, local *host.Local, request diskRequest) (surveyReply, error) {
		survey, err := task.Run(ctx, local, request)
		if storage.IsDiskFull(err) {
			return surveyReply{IsDiskFull: true}, nil
		} else if errors.Is(err, storage.ErrLocked) {
			return surveyReply{IsLocked: true}, nil
		}
		return surveyReply{Survey: survey}, err
	}}
}

// surveyNode adds to the Survey of disk what its host knows.
func surveyNode(disk *Disk, node stoppedNode, _ diskRequest) (Survey, error) {
	survey, surveyErr := disk.TakeSurvey()
	epochs, lineageErr := node.host.OpenLineage(node.name)
	erasedKeys, recordErr := node.host.ListErasedKeys(node.name)
	if err := errors.Join(surveyErr, lineageErr, recordErr); err != nil {
		return Survey{}, err
	}
	survey.ErasedKeys = erasedKeys
	if verdict := node.disk.ReadVerdict(); verdict != nil && verdict.Epoch >= survey.Epoch {
		survey.VerdictEpoch, survey.KnownEpoch = &verdict.Epoch, max(survey.KnownEpoch, verdict.Epoch)
	}
	record := epochs.GetRecord()
	survey.KnownEpoch, survey.Starts = max(survey.KnownEpoch, record.Epoch), record.Starts
	return survey, nil
}

// acceptOnNode refuses the blocks of a Plan that another recovery has superseded.
func acceptOnNode(disk *Disk, node stoppedNode, request diskRequest) error {
	blocks, decodeErr := chain.DecodeBlocks(request.Blocks)
	epochs, lineageErr := node.host.OpenLineage(node.name)
	if err := errors.Join(decodeErr, lineageErr); err != nil {
		return err
	}
	if request.PlanEpoch != nil {
		if err := checkEpochIsLatest(epochs, *request.PlanEpoch); err != nil {
			return err
		}
	}
	if err := disk.AcceptBlocks(blocks); err != nil || request.PlanEpoch == nil {
		return err
	}
	return node.disk.RemoveVerdict() // A survivor's chain is the network's.
}

// stoppedNode is a node that cannot start, on its own host.
type stoppedNode struct {
	host *host.Local
	disk host.StoppedDisk
	name string
}

// newStoreTask returns a task that calls run with the Store of a node, which cannot start meanwhile.
func newStoreTask[Response any](name string, run func(*store.Store, stoppedNode, diskRequest) (Response, error)) host.Task[diskRequest, Response] {
	return host.Task[diskRequest, Response]{Name: name, Run: func(ctx context.Context, local *host.Local, request diskRequest) (response Response, err error) {
		err = local.RunWhileStopped(ctx, request.Name, func(disk host.StoppedDisk) error {
			node := stoppedNode{local, disk, request.Name}
			return useNodeStore(node, func(opened *store.Store) (err error) {
				response, err = run(opened, node, request)
				return err
			})
		})
		return response, err
	}}
}

// newDiskTask is newStoreTask for the node's Disk.
func newDiskTask[Response any](name string, run func(*Disk, stoppedNode, diskRequest) (Response, error)) host.Task[diskRequest, Response] {
	return newStoreTask(name, func(opened *store.Store, node stoppedNode, request diskRequest) (response Response, err error) {
		disk, err := loadNodeDisk(node.host, opened)
		if err != nil {
			return response, err
		}
		return run(disk, node, request)
	})
}

func loadNodeDisk(local *host.Local, opened *store.Store) (*Disk, error) {
	genesis, err := local.ReadGenesis()
	if err != nil {
		return nil, fmt.Errorf("%w: copy %s and %s there from the operator's directory", err, chain.GenesisFileName, chain.AccountsFileName)
	}
	return LoadDisk(opened, genesis)
}

// useNodeDisk is useNodeStore for the node's Disk.
func useNodeDisk(node stoppedNode, use func(*Disk) error) error {
	return useNodeStore(node, func(opened *store.Store) error {
		disk, err := loadNodeDisk(node.host, opened)
		if err != nil {
			return err
		}
		return use(disk)
	})
}

// useNodeStore opens the Store of a stopped node. An old disk gets a new key, as it would at a start.
func useNodeStore(node stoppedNode, use func(*store.Store) error) error {
	epochs, err := node.host.OpenLineage(node.name)
	if err != nil {
		return err
	}
	return node.disk.UseStore(func(opened *store.Store) error {
		if epochs.IsRetired(opened.GetIdentity()) {
			if _, err := opened.Log.ReplaceIdentity(); err != nil {
				return err
			}
		}
		return use(opened)
	})
}

// copyHostSeparator joins a node's name and a host's address into the disk name of an unlisted copy. No node's name contains it.
const copyHostSeparator = "@"

// parseNodeName returns the name under which its host knows the disk.
func parseNodeName(diskName string) string {
	name, _, _ := strings.Cut(diskName, copyHostSeparator)
	return name
}

// hostDisks implements Disks.
type hostDisks struct {
	// hosts is indexed by a node's name, or by the disk name of an unlisted copy.
	hosts map[string]host.Host
	// release runs ComputeTip.
	release string
	// planEpoch is nil until the Plan is final.
	planEpoch *uint32
}

func (h hostDisks) TakeSurvey(ctx context.Context, name string) (Survey, error) {
	reply, err := surveyTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name)})
	if reply.IsDiskFull {
		return Survey{}, errDiskFull
	} else if reply.IsLocked {
		return Survey{}, errDiskLocked
	}
	return reply.Survey, err
}

func (h hostDisks) ListBlocks(ctx context.Context, name string, head ancestry.Head, fromHeight uint64) ([][]byte, error) {
	return blocksTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), Head: head, RecentHeight: fromHeight})
}

func (h hostDisks) ExportPart(ctx context.Context, name string, head ancestry.Head, fromHeight uint64) (Export, error) {
	return exportTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), Head: head, RecentHeight: fromHeight})
}

func (h hostDisks) ImportPart(ctx context.Context, name string, part Export) error {
	_, err := importTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), Part: part})
	return err
}

func (h hostDisks) CopyIntoGaps(ctx context.Context, source, target string, minHeight uint64) error {
	return cluster.CopyHistory(ctx, h.hosts[source], parseNodeName(source), h.hosts[target], parseNodeName(target), minHeight)
}

func (h hostDisks) ProveAncestors(ctx context.Context, name string, request ProofRequest) (Proof, error) {
	return proofTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), Proof: request})
}

func (h hostDisks) GetLockedBlock(ctx context.Context, name string, id chain.Hash) ([]byte, error) {
	return lockedBlockTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), BlockID: id})
}

func (h hostDisks) ListRecentBlocks(ctx context.Context, name string, fromHeight uint64) ([][]byte, error) {
	return recentBlocksTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), RecentHeight: fromHeight})
}

func (h hostDisks) ComputeTip(ctx context.Context, name string, request TipRequest) (Tip, error) {
	return tipTask.Call(ctx, h.hosts[name], releaseRequest{Version: releaseRequestVersion, Name: name, Release: h.release, Tip: request})
}

func (h hostDisks) AcceptBlocks(ctx context.Context, name string, blocks []*chain.Block) error {
	_, err := acceptTask.Call(ctx, h.hosts[name], diskRequest{Name: parseNodeName(name), Blocks: encodeBlocks(blocks), PlanEpoch: h.planEpoch})
	return err
}

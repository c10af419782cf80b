package recovery

import (
	"context"
	"errors"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/operator/host"
)

// diskRequest names a node, and holds the arguments of whichever Disk method its task calls.
type diskRequest struct {
	Name         string     `json:"name"`
	BlockID      chain.Hash `json:"block_id,omitzero"`
	Blocks       [][]byte   `json:"blocks,omitempty"`
	RecentHeight uint64     `json:"recent_height,omitempty"`
}

var (
	surveyTask = newDiskTask("recovery-survey", func(disk *Disk, local *host.Local, _ diskRequest) (Survey, error) {
		survey, err := disk.TakeSurvey()
		if err == nil {
			survey.ReservedEpoch, err = readReservedEpoch(local)
		}
		return survey, err
	})
	lockedBlockTask = newDiskTask("recovery-locked-block", func(disk *Disk, _ *host.Local, request diskRequest) ([]byte, error) {
		return disk.GetLockedBlock(request.BlockID)
	})
	recentBlocksTask = newDiskTask("recovery-recent-blocks", func(disk *Disk, _ *host.Local, request diskRequest) ([][]byte, error) {
		return disk.ListRecentBlocks(request.RecentHeight)
	})
	acceptTask = newDiskTask("recovery-accept", func(disk *Disk, _ *host.Local, request diskRequest) (struct{}, error) {
		blocks, err := chain.DecodeBlocks(request.Blocks)
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, disk.AcceptBlocks(blocks)
	})
)

// ListTasks returns the tasks that an agent must run for Recover.
func ListTasks() []host.AnyTask {
	return []host.AnyTask{surveyTask, lockedBlockTask, recentBlocksTask, tipTask, reserveTask, setReleaseTask, acceptTask}
}

// newDiskTask returns a task that calls run with the Disk of a node, which cannot start meanwhile.
func newDiskTask[Response any](name string, run func(*Disk, *host.Local, diskRequest) (Response, error)) host.Task[diskRequest, Response] {
	return host.Task[diskRequest, Response]{Name: name, Run: func(ctx context.Context, local *host.Local, request diskRequest) (response Response, err error) {
		err = local.RunWhileStopped(ctx, request.Name, func(string) error {
			return useNodeDisk(local, request.Name, func(disk *Disk) (err error) {
				response, err = run(disk, local, request)
				return err
			})
		})
		return response, err
	}}
}

// useNodeDisk calls use with the Disk of a stopped node. An old disk gets a new key, as it would at a start.
func useNodeDisk(local *host.Local, name string, use func(*Disk) error) error {
	genesis, genesisErr := local.ReadGenesis()
	dataDirectory, directoryErr := local.GetDataDirectory(name)
	if err := errors.Join(genesisErr, directoryErr); err != nil {
		return err
	}
	return useDisk(dataDirectory, store.Options{MarkDirectory: nodeconfig.FormatMarkDirectory(local.GetGenesisDirectory(), name)}, genesis, use)
}

// useDisk opens a data directory as its node would, except that it prunes no history.
func useDisk(dataDirectory string, options store.Options, genesis *chain.Genesis, use func(*Disk) error) error {
	options.Archive, options.RepairLog = true, true
	return store.Use(dataDirectory, options, func(opened *store.Store) error {
		disk, err := LoadDisk(opened, genesis)
		if err != nil {
			return err
		}
		return use(disk)
	})
}

// hostDisks implements Disks.
type hostDisks struct {
	// hosts is indexed by a node's name.
	hosts map[string]host.Host
	// release runs ComputeTip.
	release string
}

func (h hostDisks) GetLockedBlock(ctx context.Context, name string, id chain.Hash) ([]byte, error) {
	return lockedBlockTask.Call(ctx, h.hosts[name], diskRequest{Name: name, BlockID: id})
}

func (h hostDisks) ListRecentBlocks(ctx context.Context, name string, fromHeight uint64) ([][]byte, error) {
	return recentBlocksTask.Call(ctx, h.hosts[name], diskRequest{Name: name, RecentHeight: fromHeight})
}

func (h hostDisks) ComputeTip(ctx context.Context, name string, request TipRequest) (Tip, error) {
	return tipTask.Call(ctx, h.hosts[name], releaseRequest{Version: releaseRequestVersion, Name: name, Release: h.release, Tip: request})
}

func (h hostDisks) AcceptBlocks(ctx context.Context, name string, blocks []*chain.Block) error {
	_, err := acceptTask.Call(ctx, h.hosts[name], diskRequest{Name: name, Blocks: encodeBlocks(blocks)})
	return err
}

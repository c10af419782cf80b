package recovery

import (
	"context"

	"rowena.example/snownet/internal/chain"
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
		block, err := disk.GetLockedBlock(request.BlockID)
		if err != nil {
			return nil, err
		}
		return block.Bytes(), nil
	})
	tipTask = newDiskTask("recovery-tip", func(disk *Disk, local *host.Local, request diskRequest) (Tip, error) {
		extension, err := chain.DecodeBlocks(request.Blocks)
		if err != nil {
			return Tip{}, err
		}
		accounts, err := local.ReadAccounts(disk.genesis)
		if err != nil {
			return Tip{}, err
		}
		return disk.ComputeTip(accounts, extension, request.RecentHeight)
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
	return []host.AnyTask{surveyTask, lockedBlockTask, tipTask, reserveTask, acceptTask}
}

// newDiskTask returns a task that calls run with the Disk of a node, which cannot start meanwhile.
func newDiskTask[Response any](name string, run func(*Disk, *host.Local, diskRequest) (Response, error)) host.Task[diskRequest, Response] {
	return host.Task[diskRequest, Response]{Name: name, Run: func(ctx context.Context, local *host.Local, request diskRequest) (response Response, err error) {
		genesis, err := local.ReadGenesis()
		if err != nil {
			return response, err
		}
		err = local.RunWhileStopped(ctx, request.Name, func(dataDirectory string) error {
			return useDisk(dataDirectory, store.Options{}, genesis, func(disk *Disk) (err error) {
				response, err = run(disk, local, request)
				return err
			})
		})
		return response, err
	}}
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

// hostDisks implements Disks with the Host of each node name.
type hostDisks map[string]host.Host

func (h hostDisks) GetLockedBlock(ctx context.Context, name string, id chain.Hash) (*chain.Block, error) {
	encoded, err := lockedBlockTask.Call(ctx, h[name], diskRequest{Name: name, BlockID: id})
	if err != nil {
		return nil, err
	}
	return chain.DecodeBlock(encoded)
}

func (h hostDisks) ComputeTip(ctx context.Context, name string, extension []*chain.Block, recentHeight uint64) (Tip, error) {
	return tipTask.Call(ctx, h[name], diskRequest{Name: name, Blocks: encodeBlocks(extension), RecentHeight: recentHeight})
}

func (h hostDisks) AcceptBlocks(ctx context.Context, name string, blocks []*chain.Block) error {
	_, err := acceptTask.Call(ctx, h[name], diskRequest{Name: name, Blocks: encodeBlocks(blocks)})
	return err
}

package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/preload"
	"rowena.example/snownet/internal/operator/recovery"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/objectstore"
)

// RestoreOptions are the parameters of Restore.
type RestoreOptions struct {
	// Height selects a backup. The default is the highest.
	Height uint64
	// Up places the new nodes. Its fields for the genesis must be zero.
	Up cluster.UpOptions
	// MergeByName has, for some of the backup's files, the function that combines the directory's version with the backup's.
	MergeByName map[string]func(existing, saved []byte) ([]byte, error)
}

// Restore creates and starts a network that continues the chain of a backup, in a directory without a network.
// It first reads the whole backup, and creates nothing if any of it is damaged. It finishes an interrupted call,
// unless clients have used that call's network. Down cancels it once the network exists.
func Restore(ctx context.Context, network *apply.Executor, bucket *objectstore.Bucket, options RestoreOptions) (*Report, error) {
	interrupted, err := network.FindRestoration()
	if err != nil {
		return nil, err
	}
	var endCommand func()
	defer func() {
		if endCommand != nil {
			endCommand()
		}
	}()
	registerCommand := func() (err error) {
		if endCommand != nil {
			return network.CheckNotCanceled(ctx)
		}
		ctx, endCommand, err = network.BeginRestoration(ctx)
		return err
	}
	if interrupted != nil {
		if err := registerCommand(); err != nil {
			return nil, err
		}
	}
	c, origin, err := loadChosenBackup(ctx, network, bucket, options.Height, interrupted)
	if err != nil {
		return nil, err
	}
	builder := preload.NewBuilder(c.genesis, c.takeState())
	if err := cmp.Or(c.visitTail(ctx, builder.ApplyBlock), builder.GetState().CheckNextRules()); err != nil {
		return nil, fmt.Errorf("this binary cannot continue the chain, so restore it with a release that the network ran: %w", err)
	}
	origin.UsedNames = listMemberNames(c.genesis, builder.GetState())
	if origin.Epoch, err = recovery.ChooseEpoch(builder.GetState().Epoch, time.Now()); err != nil {
		return nil, err
	}
	files, err := c.readMissingFiles(ctx, network.GetDirectory(), options)
	if err != nil {
		return nil, err
	}
	options.Up.Origin = origin
	if c.UsesAPITLS != nil && *c.UsesAPITLS {
		options.Up.UsesAPITLS = cmp.Or(options.Up.UsesAPITLS, c.UsesAPITLS)
	} else if c.UsesAPITLS == nil && options.Up.UsesAPITLS == nil {
		network.ReportProgress("the backup is from an earlier release, and does not record whether the API required TLS: with new credentials it does only after --api-tls")
	}
	if err := cluster.CreateCancelably(ctx, network, options.Up, registerCommand); err != nil {
		return nil, err
	}
	origin.Accounts = nil // Their file is written, and the nodes need the memory.
	debug.FreeOSMemory()
	for path, data := range files {
		if err := statefile.Write(network.Environment.Files, path, data); err != nil {
			return nil, err
		}
	}
	if err := c.installChain(ctx, network, builder); err != nil {
		return nil, err
	}
	debug.FreeOSMemory()
	started, err := cluster.Up(ctx, network, options.Up)
	if err == nil && interrupted != nil && interrupted.IsInstalled {
		err = c.checkLedgerIsUnchanged(ctx, network, started.AcceptedHeight)
	}
	if err != nil {
		return nil, err
	}
	return c.buildReport(), network.EndRestoration()
}

// checkLedgerIsUnchanged fails, and ends the restoration, if a block above the backup and up to lastHeight has a transfer.
func (c *contents) checkLedgerIsUnchanged(ctx context.Context, network *apply.Executor, lastHeight uint64) error {
	ledger, err := ledgerclient.New(network)
	if err != nil {
		return err
	}
	for block, err := range ledger.StreamBlocks(ctx, c.Head.Height+1, lastHeight) {
		if err != nil && !errors.Is(err, ledgerclient.ErrPruned) {
			return err
		} else if err != nil || len(block.Transfers) > 0 {
			return errors.Join(fmt.Errorf("nothing was restored: an interrupted command had restored the backup at height %d, and its network, which is running now, "+
				"has been used since. To roll it back, run 'snownet down --delete' and then 'snownet restore'", c.Head.Height), network.EndRestoration())
		}
	}
	return nil
}

// loadChosenBackup loads the backup at height. For height 0 that is the one of an interrupted restore, or else the highest.
func loadChosenBackup(ctx context.Context, network *apply.Executor, bucket *objectstore.Bucket, height uint64, interrupted *spec.Restoration) (*contents, *spec.Origin, error) {
	backups, err := listBackups(ctx, bucket)
	if err != nil {
		return nil, nil, err
	}
	allBackups := backups
	if index := slices.IndexFunc(backups, func(listed listedBackup) bool { return interrupted != nil && listed.key == interrupted.Backup }); index >= 0 && height == 0 {
		backups = backups[index : index+1]
	}
	chosen, err := chooseBackup(backups, height)
	if err != nil {
		return nil, nil, err
	}
	network.ReportProgress("checking the backup at height %d", chosen.height)
	c, origin, err := loadContents(ctx, bucket, chosen.key)
	if err != nil && len(backups) > 1 && objectstore.IsRepairable(err) {
		err = fmt.Errorf("%w; --height selects another of %s", err, formatHeights(backups))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the backup at height %d cannot be used: %w", chosen.height, err)
	}
	// A backup of release 4 takes the setting from the highest backup that has it. The damage of another must not fail this restore.
	for index := len(allBackups) - 1; index >= 0 && c.UsesAPITLS == nil; index-- {
		if other, err := readManifest(ctx, bucket, allBackups[index].key); err == nil {
			c.UsesAPITLS = other.UsesAPITLS
		}
	}
	if height == 0 {
		if other, err := c.findUnrelatedBackup(ctx, backups); err != nil {
			return nil, nil, err
		} else if other != nil {
			return nil, nil, fmt.Errorf("the backups at heights %d and %d may be of different chains: select one with --height", other.height, chosen.height)
		}
	}
	return c, origin, nil
}

// listMemberNames returns the names that the genesis, the roster and the archive set have.
func listMemberNames(genesis *chain.Genesis, state *execution.State) (names []string) {
	for _, member := range slices.Concat(genesis.Validators, state.Roster.ListMembers(state.Height+1), state.Roster.ListMembers(state.Height+genesis.Parameters.Depth)) {
		names = append(names, member.Name)
	}
	for _, archive := range state.Archives.List() {
		names = append(names, archive.Name)
	}
	return names
}

// readMissingFiles returns the contents of the backup's Files that directory lacks, by path. It fails if one differs and cannot be merged.
func (c *contents) readMissingFiles(ctx context.Context, directory string, options RestoreOptions) (map[string][]byte, error) {
	missing := map[string][]byte{}
	for name, key := range c.Files {
		data, err := c.bucket.Read(ctx, key)
		if err != nil || !filepath.IsLocal(name) {
			return nil, cmp.Or(err, fmt.Errorf("the backup's file %q is outside the network's directory", name))
		}
		path := filepath.Join(directory, name)
		if existing, err := os.ReadFile(path); errors.Is(err, fs.ErrNotExist) {
			missing[path] = data
		} else if err != nil {
			return nil, err
		} else if !bytes.Equal(existing, data) {
			err := errors.New("its contents differ")
			if merge := options.MergeByName[name]; merge != nil {
				missing[path], err = merge(existing, data)
			}
			if err != nil {
				return nil, fmt.Errorf("%s contradicts the backup's: %w; move it away, or pass another --dir", path, err)
			}
		}
	}
	return missing, nil
}

// installChain appends the new epoch to the chain, and gives it to the nodes. Each call builds the same blocks.
func (c *contents) installChain(ctx context.Context, network *apply.Executor, builder *preload.Builder) error {
	restoration, err := network.FindRestoration()
	if err != nil || restoration.IsInstalled {
		return err
	}
	nodes, err := network.ListNodes()
	if err != nil {
		return err
	}
	changes := append(recovery.ListEpochChanges(builder.GetState(), restoration.Validators), listArchiveChanges(builder.GetState(), restoration.Validators[0], nodes)...)
	first, err := builder.BuildBlock(chain.Header{Epoch: restoration.Epoch, TimeMs: restoration.TimeUnixMs}, changes, nil)
	if err != nil {
		return err
	}
	added := []chain.ExecutedBlock{first}
	encodedState, _, err := builder.FinishChain(func(block chain.ExecutedBlock) error {
		added = append(added, block)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Reverse(added)
	_, err = preload.FillNetwork(ctx, network, func(ctx context.Context, sourceHost host.Host, sourceName string) (preload.Staged, error) {
		network.ReportProgress("copying %s of blocks to %s", humanize.IBytes(uint64(c.sumBlockBytes())), sourceName)
		return c.sendChain(ctx, network, sourceHost, sourceName, encodedState, added)
	}, func() error { return network.RecordChainInstalled(*restoration) })
	return err
}

// listArchiveChanges returns the changes that replace the archive set of state by the archive nodes among nodes.
func listArchiveChanges(state *execution.State, requester chain.Validator, nodes []inventory.Node) (changes []chain.RosterChange) {
	appendChange := func(kind chain.ChangeKind, archive chain.Archive) {
		changes = append(changes, chain.RosterChange{Kind: kind, RequestHeight: state.Height, Validator: requester, Archive: archive})
	}
	for _, node := range nodes {
		if node.Archive {
			appendChange(chain.AddArchive, chain.Archive{Instance: node.Instance, Name: node.Name})
		}
	}
	for _, archive := range state.Archives.List() {
		appendChange(chain.RemoveArchive, archive)
	}
	return changes
}

package scenario

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/backup"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore"
)

// checkBackupKeys requires that a network which continues a backup has only the keys that place its nodes.
func (d *fileDecoder) checkBackupKeys() error {
	network := d.Network
	switch {
	case d.BackupLocation == "" && d.BackupHeight != 0:
		return errors.New("backup_height requires the key backup")
	case d.BackupLocation == "":
		return nil
	case d.SavedDirectory != "" || d.GeneratedTransferCount != 0:
		return errors.New("backup, from and generate exclude each other")
	case network.AccountCount != 0 || network.Balance != nil || network.Balances != nil || len(network.ClientAccounts) > 0 || network.Parameters != chain.Parameters{}:
		return errors.New("a backup has its own accounts and parameters; expected no other keys than backup_height, nodes, sites, site_rtt, archive, retention and release")
	case network.ArchiveCount != nil && *network.ArchiveCount == 0:
		return errors.New("archive must be at least 1, since an archive node gets the backup's blocks")
	}
	return nil
}

// useBackup calls use with the scenario's BackupLocation.
func useBackup(ctx context.Context, scenario *Scenario, use func(*objectstore.Bucket) error) error {
	bucket, err := objectstore.Open(ctx, vfs.OS{}, scenario.BackupLocation, false)
	if err == nil {
		err = use(bucket)
	}
	if err != nil {
		return fmt.Errorf("the scenario's backup: %w", err)
	}
	return nil
}

// checkBackup returns an error if the scenario names a backup that does not exist.
func checkBackup(ctx context.Context, scenario *Scenario) error {
	if scenario.BackupLocation == "" {
		return nil
	}
	return useBackup(ctx, scenario, func(bucket *objectstore.Bucket) error { return backup.CheckExists(ctx, bucket, scenario.BackupHeight) })
}

// restoreNetwork is startNetwork for a backup. Its time depends on the backup's size, so it has no timeout.
func (r *rehearsal) restoreNetwork(ctx context.Context) error {
	if !r.isOnHosts() {
		if err := r.addReleases(ctx); err != nil {
			return err
		}
	}
	err := useBackup(ctx, &r.Scenario, func(bucket *objectstore.Bucket) error {
		restored, err := backup.Restore(ctx, r.network, bucket, backup.RestoreOptions{Height: r.BackupHeight, Up: r.Network})
		if err == nil {
			r.inputHashes["network.backup"] = restored.BlockID.String()
		}
		return err
	})
	if err != nil {
		return err
	}
	genesis, err := r.network.GetGenesis()
	if err != nil {
		return err
	}
	r.parameters, r.Network.AccountCount = &genesis.Parameters, genesis.AccountCount
	return r.checkStepsAgainstNetwork(ctx)
}

package node

import (
	"context"
	"errors"
	"fmt"

	"rowena.example/snownet/internal/node/migrate"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
)

// CheckMigration is the part of MigrateDataDirectory that writes nothing.
func CheckMigration(ctx context.Context, files vfs.FileSystem, config nodeconfig.Config) error {
	return useUnmigratedDirectory(ctx, files, config, func(directory migrate.Directory) error { return directory.Check(ctx) })
}

// MigrateDataDirectory migrates the data of a stopped node. The report is nil if there was no need.
func MigrateDataDirectory(ctx context.Context, files vfs.FileSystem, config nodeconfig.Config) (report *migrate.Report, err error) {
	err = useUnmigratedDirectory(ctx, files, config, func(directory migrate.Directory) error {
		markDirectory, err := openMarkDirectory(files, config)
		if report = new(migrate.Report); err == nil {
			*report, err = directory.Run(ctx, markDirectory)
		}
		return err
	})
	return report, err
}

// useUnmigratedDirectory calls use if store.NeedsMigration.
func useUnmigratedDirectory(ctx context.Context, files vfs.FileSystem, config nodeconfig.Config, use func(migrate.Directory) error) error {
	if isNeeded, err := store.NeedsMigration(files, config.DataDirectory); err != nil || !isNeeded {
		return err
	}
	genesis, accounts, err := loadGenesis(ctx, config.GenesisDirectory, config.GenesisHash)
	if err != nil {
		return fmt.Errorf("the migration of %s needs the genesis files, which every other node has: %w", config.DataDirectory, err)
	}
	err = use(migrate.Directory{Files: files, Path: config.DataDirectory, NodeName: config.Name, Genesis: genesis, Accounts: accounts.Data, IsArchive: config.Archive})
	if _, isUnavailable := errors.AsType[*label.UnavailableError](err); isUnavailable {
		err = fmt.Errorf("%w. If that is not possible, --adopt gives the node a new key, and keeps what is left of its data", err)
	}
	return errors.Join(err, accounts.Unmap())
}

package backup

import (
	"context"

	"rowena.example/snownet/internal/storage/objectstore"
)

// CheckExists returns an error unless bucket has the manifest of a backup at height, or at any if that is 0.
func CheckExists(ctx context.Context, bucket *objectstore.Bucket, height uint64) error {
	backups, err := listBackups(ctx, bucket)
	if err == nil {
		_, err = chooseBackup(backups, height)
	}
	return err
}

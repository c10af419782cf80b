package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	reservationFileName = "reserved-epoch.json"
	reservationVersion  = 1
)

// reservation is a host's record of the greatest epoch that a recovery may have written to any disk.
// It lets a recovery from another operator's directory avoid that number.
type reservation struct {
	Version int    `json:"version"`
	Epoch   uint32 `json:"epoch"`
}

var reserveTask = host.Task[uint32, struct{}]{Name: "recovery-reserve", Run: reserveEpoch}

// getReservationPath returns a path in the genesis directory, so that the file is deleted with the network.
func getReservationPath(local *host.Local) string {
	return filepath.Join(local.GetGenesisDirectory(), reservationFileName)
}

// readReservedEpoch returns 0 if no recovery has reserved an epoch on this host.
func readReservedEpoch(local *host.Local) (uint32, error) {
	path := getReservationPath(local)
	stored, err := statefile.ReadJSON[reservation](path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case err == nil && stored.Version != reservationVersion:
		return 0, fmt.Errorf("%s has format version %d, expected %d", path, stored.Version, reservationVersion)
	}
	return stored.Epoch, err
}

// reserveEpoch can be repeated, and never lowers the host's reservation.
func reserveEpoch(ctx context.Context, local *host.Local, epoch uint32) (struct{}, error) {
	path := getReservationPath(local)
	return struct{}{}, statefile.RunLocked(ctx, path+".lock", func() error {
		reservedEpoch, err := readReservedEpoch(local)
		if err != nil || reservedEpoch >= epoch {
			return err
		}
		return statefile.WriteJSON(path, reservation{reservationVersion, epoch})
	})
}

// reserveOnHosts records epoch on the host of each named node.
func reserveOnHosts(ctx context.Context, disks hostDisks, names []string, epoch uint32) error {
	return errors.Join(runForEach(names, func(_ int, name string) error {
		if _, err := reserveTask.Call(ctx, disks.hosts[name], epoch); err != nil {
			return fmt.Errorf("reserve epoch %d on the host of %s: %w", epoch, name, err)
		}
		return nil
	})...)
}

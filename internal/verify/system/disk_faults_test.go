package system

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/verify/system/machine"
)

func listDiskFaults() []action {
	return []action{
		{name: "fill-disk", weight: 4, run: func(w *world, random *rand.Rand) { w.degradeDisk(random, syscall.ENOSPC) }},
		{name: "fail-disk", weight: 2, run: func(w *world, random *rand.Rand) {
			w.degradeDisk(random, drawElement(random, syscall.EIO, syscall.EROFS))
		}},
		{name: "unmount-disk", weight: 4, run: (*world).unmountRandomDisk},
		{name: "unmount-host", weight: 2, needsAgents: true, destroysDisk: true, run: (*world).unmountHost},
		{name: "damage-file", weight: 6, destroysDisk: true, run: (*world).damageRandomFile},
		{name: "delete-directory", weight: 2, destroysDisk: true, run: (*world).deleteRandomDirectory},
		{name: "restore-image", weight: 5, destroysDisk: true, run: (*world).restoreRandomImage},
		{name: "reinstall-host", weight: 2, needsAgents: true, destroysDisk: true, run: func(w *world, random *rand.Rand) {
			w.reinstallHost(drawElement(random, w.listHosts(false)...), random.IntN(2) == 0)
		}},
		{name: "lose-host", weight: 1, needsAgents: true, destroysDisk: true, run: func(w *world, random *rand.Rand) {
			if hosts := w.listHosts(false); len(hosts) > 2 {
				w.loseHost(drawElement(random, hosts...))
			}
		}},
	}
}

// drawNodeDirectory prefers an archive node. isFound is false if no node has a record.
func (w *world) drawNodeDirectory(random *rand.Rand) (drawn nodeDirectory, isFound bool) {
	directories := w.listNodeDirectories()
	directories = append(directories, filterSlice(directories, func(directory nodeDirectory) bool { return directory.isArchive })...)
	if len(directories) == 0 {
		return drawn, false
	}
	return drawElement(random, directories...), true
}

// disturbMachine keeps the nodes of target from counting as up until the result is called.
func (w *world) disturbMachine(target *computer) (endDisturbance func()) {
	return w.disturbNodes(nodeScope{machine: target.Machine})
}

// nodeScope selects the node called name on machine, or all of its nodes if name is empty.
type nodeScope struct {
	machine *machine.Machine
	name    string
}

// disturbNodes is disturbMachine for the nodes in scope.
func (w *world) disturbNodes(scope nodeScope) (endDisturbance func()) {
	w.noteNodeDeath()
	w.changeEpisode(func(e *episodeState) {
		e.hasDiskFault = true
		e.disturbanceCounts[scope]++
	})
	return func() { w.changeEpisode(func(e *episodeState) { e.disturbanceCounts[scope]-- }) }
}

func (w *world) degradeDisk(random *rand.Rand, errno syscall.Errno) {
	directory, isFound := w.drawNodeDirectory(random)
	if !isFound {
		return
	}
	path := drawElement(random, directory.machine.directory, directory.getDataPath(), filepath.Join(directory.getDataPath(), drawElement(random, "log", "history", "snapshots")))
	fault := machine.DiskFault{Errno: errno, FreeBytes: drawElement[int64](random, 0, 0, 700, 20_000)}
	w.writeLine("test", "%s: %+v", path, fault)
	defer w.disturbMachine(directory.machine)()
	defer directory.machine.SetDiskFault(path, fault)()
	w.sleep(drawFaultDuration(random))
}

// killNodesBelow kills the nodes whose data directory is below or above path.
func (w *world) killNodesBelow(path string) {
	for _, running := range w.listRunningNodes() {
		if dataPath := running.config.DataDirectory + "/"; strings.HasPrefix(dataPath, path+"/") || strings.HasPrefix(path+"/", dataPath) {
			running.Signal(killSignal)
		}
	}
}

// unmount replaces the directory at path with an empty mount point. remount hides what has been written to that.
func (w *world) unmount(target *computer, path string) (remount func()) {
	return w.replaceDirectory(target, path, func() error { return os.Mkdir(path, 0o700) })
}

// unmountLinkTarget is unmount for a path that is a symbolic link into the disk.
func (w *world) unmountLinkTarget(target *computer, path string) (remount func()) {
	return w.replaceDirectory(target, path, func() error { return os.Symlink(filepath.Join(target.Root, "mnt", "absent"), path) })
}

func (w *world) replaceDirectory(target *computer, path string, createPlaceholder func() error) (remount func()) {
	parent, err := os.MkdirTemp(ensureDirectory(filepath.Join(target.Root, unmountedDirectoryName)), "")
	w.requireSuccess(err)
	diskPath := filepath.Join(parent, strings.TrimPrefix(path, target.Root))
	target.isDiskReplaced.Store(true)
	endDisturbance, endMountPoint := w.disturbMachine(target), target.SetDiskFault(path, machine.DiskFault{Errno: syscall.EBUSY})
	w.writeLine("test", "unmounting %s", path)
	w.killNodesBelow(path)
	err = target.ChangeDisk(func() error {
		ensureDirectory(filepath.Dir(diskPath))
		if err := os.Rename(path, diskPath); err != nil {
			return errors.Join(err, os.RemoveAll(parent)) // The empty parents of diskPath would count as a node's data.
		}
		return createPlaceholder()
	})
	return func() {
		defer endDisturbance()
		defer endMountPoint()
		if err != nil { // A command has deleted the directory.
			return
		}
		w.writeLine("test", "mounting %s", path)
		w.killNodesBelow(path)
		mount := func() error {
			ensureDirectory(filepath.Dir(path))
			return cmp.Or(os.RemoveAll(path), os.Rename(diskPath, path), os.RemoveAll(parent))
		}
		if hasNodeFiles(path) {
			w.requireOperator()
			w.destroyData(target, mount)
		} else {
			w.requireSuccess(target.ChangeDisk(mount))
		}
	}
}

// hasNodeFiles reports whether a command has given the empty mount point at path to a node.
func hasNodeFiles(path string) (isFound bool) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		isFound = isFound || err == nil && entry.Name() == "label"
		return nil
	})
	return isFound
}

func ensureDirectory(path string) string {
	_ = os.MkdirAll(path, 0o700) // Its first use fails too.
	return path
}

// claimMountPoint reports whether no other action unmounts or replaces a directory of target, and keeps it so until release.
func claimMountPoint(target *computer) (release func(), isClaimed bool) {
	return func() { target.isChangingMounts.Store(false) }, target.isChangingMounts.CompareAndSwap(false, true)
}

func (w *world) unmountRandomDisk(random *rand.Rand) {
	directory, isFound := w.drawNodeDirectory(random)
	if !isFound {
		return
	}
	if release, isClaimed := claimMountPoint(directory.machine); isClaimed {
		defer release()
		data, unmount := directory.getDataPath(), drawElement(random, w.unmount, w.unmount, w.unmountLinkTarget)
		defer unmount(directory.machine, drawElement(random, data, data, data+"/log", data+"/history", data+"/snapshots", directory.path))()
		w.sleep(drawFaultDuration(random))
	}
}

// unmountHost reboots a host without the disk of its agent's directory, and later with it.
func (w *world) unmountHost(random *rand.Rand) {
	host := drawElement(random, w.listHosts(false)...)
	if release, isClaimed := claimMountPoint(host); isClaimed {
		defer release()
		host.CutPower()
		remount := w.unmount(host, host.directory)
		w.sleep(3*time.Second + drawFaultDuration(random))
		host.CutPower()
		remount()
	}
}

func (w *world) damageRandomFile(random *rand.Rand) {
	if directory, isFound := w.drawNodeDirectory(random); isFound {
		w.damageFile(random, directory, drawElement(random, "log", "log", "history", "history", "history", "snapshots", ""))
	}
}

// damageFile changes some bytes of a file in part of a data directory, truncates it or deletes it.
func (w *world) damageFile(random *rand.Rand, directory nodeDirectory, part string) {
	w.requireOperator()
	defer w.disturbMachine(directory.machine)()
	if part != "history" || random.IntN(2) == 0 {
		w.killNodesBelow(directory.path)
	}
	var path string
	defer func() {
		if filepath.Base(path) == storage.LabelFileName { // Only a start reads it, perhaps in a later episode.
			w.runLocked(func() { w.blocks.damagedLabels[directory.name] = true })
			if !statefile.Exists(path) { // A running node stops for a deleted one, which the remedies must see.
				w.sleep(fileCheckTimeout)
			}
		}
	}()
	w.destroyData(directory.machine, func() error {
		dataPath := directory.getDataPath()
		before := readIntactHeights(dataPath)
		defer func() {
			removed := before.Subtract(readIntactHeights(dataPath))
			w.runLocked(func() { w.blocks.damaged[dataPath] = uniteHeights(w.blocks.damaged[dataPath], removed) })
		}()
		entries, _ := os.ReadDir(filepath.Join(directory.getDataPath(), part)) // It may be unmounted.
		if entries = filterSlice(entries, func(entry fs.DirEntry) bool { return entry.Type().IsRegular() }); len(entries) == 0 {
			return nil
		}
		if part == "history" && random.IntN(3) == 0 { // The newest segments and the label sort last.
			entries = entries[max(0, len(entries)-4):]
		}
		path = filepath.Join(directory.getDataPath(), part, drawElement(random, entries...).Name())
		contents, err := os.ReadFile(path)
		// Most of a preallocated file is zero.
		offset, kind := random.IntN(1+len(strings.TrimRight(string(contents), "\x00"))), drawElement(random, "flip", "flip", "zero", "truncate", "delete")
		w.writeLine("test", "damaging %s: %s at offset %d of %d", path, kind, offset, len(contents))
		switch {
		case err != nil || kind == "delete" || offset >= len(contents):
			return errors.Join(err, os.Remove(path))
		case kind == "truncate":
			return os.Truncate(path, int64(offset))
		case kind == "zero":
			clear(contents[offset:min(len(contents), offset+512)])
		default:
			contents[offset] ^= 1 << random.IntN(8)
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(contents)
		return errors.Join(err, file.Close())
	})
}

func (w *world) deleteRandomDirectory(random *rand.Rand) {
	if directory, isFound := w.drawNodeDirectory(random); isFound {
		w.deleteDirectory(directory, drawElement(random, "data", "data", "data/log", "data/history", "data/snapshots", ""))
	}
}

func (w *world) deleteDirectory(directory nodeDirectory, part string) {
	w.requireOperator()
	defer w.disturbMachine(directory.machine)()
	w.writeLine("test", "deleting %s", filepath.Join(directory.path, part))
	w.killNodesBelow(directory.path)
	w.destroyData(directory.machine, func() error { return os.RemoveAll(filepath.Join(directory.path, part)) })
}

// diskImage is a copy of a machine's directory at one instant.
type diskImage struct {
	machine *computer
	path    string
}

func (w *world) takeImage(random *rand.Rand) {
	w.takeImageOf(drawElement(random, w.listNodeMachines()...))
}

func (w *world) takeImageOf(target *computer) diskImage {
	parent, err := os.MkdirTemp(ensureDirectory(filepath.Join(w.directory, "images")), target.Name)
	image := diskImage{target, filepath.Join(parent, networkDirectoryName)}
	target.ReadDisk(func() { err = cmp.Or(err, copyTree(target.directory, image.path)) })
	w.requireSuccess(err)
	w.writeLine("test", "copied the disk of %s to %s", target.Name, image.path)
	w.runLocked(func() { w.images = append(w.images, image) })
	return image
}

// copyTree keeps the files private, as 'cp -a' does.
func copyTree(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(destination, strings.TrimPrefix(path, source))
		if err != nil || entry.IsDir() {
			return cmp.Or(err, os.MkdirAll(target, 0o700))
		}
		contents, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // A command has deleted a file that it does not write through package vfs.
			return nil
		}
		return cmp.Or(err, os.WriteFile(target, contents, 0o600))
	})
}

func (w *world) restoreRandomImage(random *rand.Rand) {
	images := filterSlice(readLocked(w, func() []diskImage { return w.images }), func(image diskImage) bool { return !image.machine.isRetired.Load() })
	if len(images) == 0 {
		images = []diskImage{w.takeImageOf(drawElement(random, w.listNodeMachines()...))}
		w.sleep(drawFaultDuration(random))
	}
	image := drawElement(random, images...)
	release, isClaimed := claimMountPoint(image.machine)
	if !isClaimed {
		return
	}
	defer release()
	paths, _ := filepath.Glob(filepath.Join(image.path, "nodes", "n*", "data"))
	// The fault model allows one restore that nothing on the machine reveals, in a roster of at least four.
	if len(paths) == 1 && w.getEpisode().actionCount == 1 && w.hostCount > 0 && random.IntN(2) == 0 && !w.hasRestoredMachine {
		w.hasRestoredMachine = true
		image.machine.CutPower()
		w.restoreImage(image, "")
	} else if len(paths) > 0 {
		w.restoreImage(image, strings.TrimPrefix(drawElement(random, paths...), image.path)+drawElement(random, "", "", "", "/log", "/history"))
	}
}

// restoreImage replaces one directory of the image's machine with its copy, unless that node has been deleted.
func (w *world) restoreImage(image diskImage, relativePath string) {
	path := filepath.Join(image.machine.directory, relativePath)
	if _, err := os.Stat(path); err != nil {
		return
	}
	w.requireOperator()
	defer w.disturbMachine(image.machine)()
	w.writeLine("test", "restoring %s from %s", path, image.path)
	w.killNodesBelow(path)
	w.destroyData(image.machine, func() error {
		if _, err := os.Stat(filepath.Join(image.path, relativePath)); err != nil {
			return nil
		}
		defer w.recordCopiedHistories(image.machine, path)
		return cmp.Or(os.RemoveAll(path), copyTree(filepath.Join(image.path, relativePath), path))
	})
}

// recordCopiedHistories adds the histories of target at or below copiedPath to copiedHistories.
func (w *world) recordCopiedHistories(target *computer, copiedPath string) {
	for _, dataPath := range listDataPaths(target) {
		if path := filepath.Join(dataPath, "history"); strings.HasPrefix(path+"/", copiedPath+"/") && statefile.Exists(path) {
			w.copiedHistories.LoadOrStore(filepath.Base(filepath.Dir(dataPath)), time.Now())
		}
	}
}

// hasRunCopiedArchive reports whether an archive node has run on a copied history, and so may have marked its stores as shared.
func (w *world) hasRunCopiedArchive() bool {
	return readLocked(w, func() bool {
		return slices.ContainsFunc(w.nodes, func(started *nodeProcess) bool {
			copiedAt, isCopied := w.copiedHistories.Load(started.config.Name)
			return isCopied && started.wasArchive && !started.StartedAt.Before(copiedAt.(time.Time))
		})
	})
}

// reinstallHost deletes all files of host. With keepsData, the operator puts the data directories back.
func (w *world) reinstallHost(host *computer, keepsData bool) {
	release, isClaimed := claimMountPoint(host)
	if !isClaimed {
		return
	}
	defer release()
	w.requireOperator()
	defer w.disturbMachine(host)()
	w.writeLine("test", "reinstalling %s, keeping its data: %t", host.Name, keepsData)
	host.heldOffCount.Add(1)
	defer host.heldOffCount.Add(-1)
	host.CutPower()
	w.destroyData(host, func() (err error) {
		oldDirectory := fmt.Sprint(host.directory, ".old")
		err = cmp.Or(os.Rename(host.directory, oldDirectory), os.RemoveAll(filepath.Join(host.Root, "var")))
		paths, _ := filepath.Glob(filepath.Join(oldDirectory, "nodes", "n*", "data"))
		for _, path := range filterSlice(paths, func(string) bool { return keepsData }) {
			err = cmp.Or(err, copyTree(path, host.directory+strings.TrimPrefix(path, oldDirectory)))
		}
		w.recordCopiedHistories(host, host.directory)
		return cmp.Or(err, os.RemoveAll(oldDirectory))
	})
	w.addReleases(host)
}

// loseHost turns host off for good.
func (w *world) loseHost(host *computer) {
	w.requireOperator()
	w.writeLine("test", "%s is gone", host.Name)
	w.retireHost(host)
	w.changeEpisode(func(e *episodeState) { e.destroyedDiskCount++ })
}

func (w *world) retireHost(host *computer) {
	host.ReadDisk(func() {
		for _, path := range listDataPaths(host) {
			w.endangerHeights(readHeldHeights(path))()
		}
		host.isRetired.Store(true)
	})
	host.CutPower()
}

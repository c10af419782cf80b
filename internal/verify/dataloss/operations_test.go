package dataloss

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

// operation is a fault or an operator's action. Its faults last until a later operation ends them, so
// most commands may be refused.
type operation struct {
	name   string
	weight int
	apply  func(*run)
}

func (o operation) String() string { return o.name }

var operations = []operation{
	{"backup", 2, func(r *run) { r.tryBackup() }},
	{"restore", 2, (*run).restoreBackup},
	{"kill", 2, (*run).killSomeNodes},
	{"wipe", 2, (*run).wipeNode},
	{"lose-quorum", 4, (*run).loseQuorum},
	{"drain", 3, func(r *run) { r.tryOnNode("drain") }},
	{"resync", 2, func(r *run) { r.tryOnNode("restart --resync") }},
	{"add", 2, (*run).addNode},
	{"damage", 3, (*run).damageHistory},
	{"unmount", 3, (*run).unmountDisk},
	{"copy-disk", 1, (*run).copyDisk},
	{"return-disk", 4, (*run).returnOldDisks},
	{"reinstall-host", 2, (*run).reinstallHost},
	{"stop-host", 1, (*run).stopHost},
	{"remove-host", 2, (*run).removeHost},
	{"repair", 4, (*run).repairAndVerify},
}

// drawSteps returns the operations of a seed. A greater count only appends to them.
func drawSteps(seed uint64, count int) (steps []operation) {
	var weighted []operation
	for _, candidate := range operations {
		weighted = append(weighted, slices.Repeat([]operation{candidate}, candidate.weight)...)
	}
	random := rand.New(rand.NewPCG(seed, 1))
	for range count {
		steps = append(steps, weighted[random.IntN(len(weighted))])
	}
	return steps
}

// loadTime lets the clients get answers that a stopped node, a copy or a backup lacks.
const loadTime = 1500 * time.Millisecond

// shuffleNodes returns the present nodes in a random order. In one of three cases, an archive node is first.
func (r *run) shuffleNodes() []nodeStatus {
	prefersArchive := r.random.IntN(3) == 0
	nodes := filterNodes(r.getStatus().Nodes, func(node nodeStatus) bool { return node.isPresent() && node.DataDirectory != "" })
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if index := slices.IndexFunc(nodes, nodeStatus.isArchive); prefersArchive && index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

func (r *run) tryOnNode(command string) {
	if r.tryCommand("%s %s --timeout %s", command, r.shuffleNodes()[0].Name, commandTimeout).isSuccess {
		r.counts[command]++
	}
}

func (r *run) addNode() {
	if r.tryCommand("add --archive=%t --timeout %s", r.random.IntN(3) == 0, commandTimeout).isSuccess {
		r.counts["add"]++
	}
}

// killNodes first starts the agents, without which no command stops a node.
func (r *run) killNodes(nodes ...nodeStatus) {
	r.startAgents()
	r.tryCommand("fault kill %s", joinNames(nodes, " "))
}

func (r *run) startNodes(nodes ...nodeStatus) {
	r.tryCommand("fault start %s --timeout %s", joinNames(nodes, " "), commandTimeout)
}

// killSomeNodes kills any number of nodes, and leaves one of them stopped.
func (r *run) killSomeNodes() {
	nodes := r.shuffleNodes()
	nodes = nodes[:1+r.random.IntN(len(nodes))]
	r.killNodes(nodes...)
	if len(nodes) > 1 {
		r.startNodes(nodes[1:]...)
	}
	r.sleep(loadTime)
}

func (r *run) wipeNode() {
	node := r.shuffleNodes()[0]
	r.killNodes(node)
	r.destroyData(func() {
		r.forgetUnmounts(node)
		r.tryCommand("fault wipe %s", node.Name)
		r.startNodes(node)
	})
}

// savedDisk is a data directory or one of its subdirectories, at a path that no node knows.
type savedDisk struct {
	node nodeStatus
	// subdirectory is empty for the whole data directory.
	subdirectory, savedPath string
}

func (d savedDisk) getMountPath() string { return filepath.Join(d.node.DataDirectory, d.subdirectory) }

// saveDisk transfers a directory with os.Rename or copyDirectory. It returns no disk if the directory has no label.
func (r *run) saveDisk(node nodeStatus, subdirectory string, transfer func(source, target string) error) []savedDisk {
	r.counts["saved disks"]++
	saved := savedDisk{node, subdirectory, filepath.Join(r.directory, fmt.Sprint("disk", r.counts["saved disks"]))}
	if _, err := os.Stat(filepath.Join(saved.getMountPath(), "label")); err != nil {
		return nil
	}
	require.NoError(r.t, transfer(saved.getMountPath(), saved.savedPath))
	require.NoError(r.t, r.reader.readDisk(saved.savedPath, diskContents{})) // The tree may lack its last blocks.
	_, err := os.Stat(saved.getMountPath())
	r.logf("save %s/data/%s as %s; it stays mounted: %t", node.Name, subdirectory, filepath.Base(saved.savedPath), err == nil)
	return []savedDisk{saved}
}

func copyDirectory(source, target string) error { return os.CopyFS(target, os.DirFS(source)) }

// mountDisk replaces whatever is at the disk's path, unless the parent directory is gone.
func (r *run) mountDisk(disk savedDisk) {
	if _, err := os.Stat(filepath.Dir(disk.getMountPath())); err == nil {
		r.logf("mount %s at %s/data/%s", disk.savedPath, disk.node.Name, disk.subdirectory)
		require.NoError(r.t, os.RemoveAll(disk.getMountPath()))
		require.NoError(r.t, os.Rename(disk.savedPath, disk.getMountPath()))
	}
}

// mountDisks ends every unmount. It is no destructive fault, since nothing may have been stored at the mount points.
func (r *run) mountDisks() {
	for _, disk := range slices.Backward(r.network.unmounted) {
		r.mountDisk(disk)
	}
	r.network.unmounted = nil
}

// forgetUnmounts turns the unmounted disks of node into old disks.
func (r *run) forgetUnmounts(node nodeStatus) {
	for _, disk := range r.network.unmounted {
		if disk.node.Name == node.Name {
			r.network.oldDisks = append(r.network.oldDisks, disk)
		}
	}
	r.network.unmounted = slices.DeleteFunc(r.network.unmounted, func(disk savedDisk) bool { return disk.node.Name == node.Name })
}

// unmountDisk takes a directory from a node that may be running, and tries to start that node. The operator may give the disk up.
func (r *run) unmountDisk() {
	node, subdirectory := r.shuffleNodes()[0], drawOne(r, "", "", "history", "history", "log", "snapshots")
	keepsMountPoint, isAdopted := r.random.IntN(2) == 0, r.random.IntN(3) == 0
	var disks []savedDisk
	r.destroyData(func() {
		if disks = r.saveDisk(node, subdirectory, os.Rename); len(disks) > 0 && keepsMountPoint {
			require.NoError(r.t, os.MkdirAll(disks[0].getMountPath(), 0o700))
		}
	})
	r.startNodes(node)
	if r.network.unmounted = append(r.network.unmounted, disks...); isAdopted {
		r.forgetUnmounts(node)
		r.tryCommand("up --adopt %s --timeout %s", node.Name, commandTimeout)
	}
}

// copyDisk saves a data directory as a crash leaves it.
func (r *run) copyDisk() {
	node := r.shuffleNodes()[0]
	r.killNodes(node)
	r.network.oldDisks = append(r.network.oldDisks, r.saveDisk(node, "", copyDirectory)...)
	r.startNodes(node)
	r.sleep(loadTime)
}

// returnOldDisks returns up to three random old disks.
func (r *run) returnOldDisks() {
	if len(r.network.oldDisks) == 0 {
		r.copyDisk()
	}
	disks := r.network.oldDisks
	r.random.Shuffle(len(disks), func(i, j int) { disks[i], disks[j] = disks[j], disks[i] })
	r.returnLastDisks(min(len(disks), drawOne(r, 1, 1, 2, 3)))
}

// returnLastDisks mounts the last count old disks, or one subdirectory of each, over the nodes' present ones.
func (r *run) returnLastDisks(count int) {
	keptCount := len(r.network.oldDisks) - count
	disks := slices.Clone(r.network.oldDisks[keptCount:])
	r.network.oldDisks = r.network.oldDisks[:keptCount]
	for _, disk := range disks {
		r.killNodes(disk.node)
	}
	r.destroyData(func() {
		for _, disk := range disks {
			part := drawOne(r, "", "", "", "history", "log", "snapshots")
			if _, err := os.Stat(filepath.Join(disk.savedPath, part)); err == nil {
				disk.subdirectory, disk.savedPath = filepath.Join(disk.subdirectory, part), filepath.Join(disk.savedPath, part)
			}
			r.forgetUnmounts(disk.node)
			r.mountDisk(disk)
		}
		for _, disk := range disks {
			r.startNodes(disk.node)
		}
	})
}

// loseQuorum takes the disks of at least half of the nodes, and recovers. The others may have been stopped
// earlier, so that answers are lost, and the lost disks hold an abandoned branch, which may return at once.
func (r *run) loseQuorum() {
	if r.random.IntN(2) == 0 {
		r.endFaults()
		r.repairNetwork()
	}
	nodes := r.shuffleNodes()
	survivorCount := min(len(nodes)-1, 1+r.random.IntN(max(1, len(nodes)/2)))
	abandonsBranch := r.random.IntN(4) > 0 && survivorCount > 0
	if abandonsBranch {
		survivorCount = min(survivorCount, 1+len(nodes)/6) // The others must remain a quorum.
		r.killNodes(nodes[:survivorCount]...)
		r.sleep(drawOne(r, loadTime, 4*loadTime))
	}
	lost := nodes[survivorCount:]
	r.killNodes(lost...)
	r.destroyData(func() {
		for _, node := range lost {
			r.forgetUnmounts(node)
			if r.random.IntN(2) == 0 {
				r.network.oldDisks = append(r.network.oldDisks, r.saveDisk(node, "", os.Rename)...)
			} else {
				r.network.oldDisks = append(r.network.oldDisks, r.saveDisk(node, "", copyDirectory)...)
				r.tryCommand("fault wipe %s", node.Name)
			}
		}
	})
	r.recoverChain()
	if abandonsBranch && r.random.IntN(3) > 0 {
		count := 1 + r.random.IntN(len(lost))
		r.endFaults()
		r.repairNetwork()
		r.returnLastDisks(min(count, len(r.network.oldDisks)))
		r.counts["returned branches"]++
		r.repairAndVerify()
	}
}

// damageHistory overwrites 64 bytes of a history segment, truncates it or deletes it.
func (r *run) damageHistory() {
	node := r.shuffleNodes()[0]
	fileShare, offsetShare, kind := r.random.Float64(), r.random.Float64(), drawOne(r, "overwrite", "overwrite", "truncate", "delete")
	r.destroyData(func() {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "history", "*.sealed"))
		if require.NoError(r.t, err); len(paths) == 0 {
			return
		}
		path := paths[int(fileShare*float64(len(paths)))]
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if os.IsNotExist(err) { // The node has pruned it.
			return
		}
		require.NoError(r.t, err)
		defer func() { require.NoError(r.t, file.Close()) }()
		info, err := file.Stat()
		require.NoError(r.t, err)
		offset := int64(offsetShare * float64(info.Size()))
		r.logf("%s %s/data/history/%s, offset %d", kind, node.Name, filepath.Base(path), offset)
		switch kind {
		case "overwrite":
			_, err = file.WriteAt(slices.Repeat([]byte{0xa5}, 64), offset)
		case "truncate":
			err = file.Truncate(offset)
		case "delete":
			err = os.RemoveAll(path)
		}
		require.NoError(r.t, err)
		intactCopy, after := blockCopy{node.Name, inHistory, true}, r.readDisks()
		for stored, copies := range r.baseline {
			if node.isArchive() && slices.Contains(copies, intactCopy) && !slices.Contains(after[stored], intactCopy) {
				r.checker.isDamaged[stored] = true
			}
		}
	})
}

// drawHost returns the host of a random node with all its nodes, or nil if the network has no agents.
func (r *run) drawHost() (*agent, []nodeStatus) {
	address := r.shuffleNodes()[0].Host
	for _, host := range r.network.agents {
		if host.address == address {
			return host, filterNodes(r.getStatus().Nodes, func(node nodeStatus) bool { return node.Host == address })
		}
	}
	return nil, nil
}

// reinstallHost empties a host. Its data directories may return later.
func (r *run) reinstallHost() {
	host, nodes := r.drawHost()
	if host == nil {
		r.wipeNode()
		return
	}
	r.killNodes(nodes...)
	host.killAgent()
	r.destroyData(func() {
		for _, node := range nodes {
			r.forgetUnmounts(node)
			r.network.oldDisks = append(r.network.oldDisks, r.saveDisk(node, "", os.Rename)...)
		}
		r.logf("delete all files of %s", filepath.Base(host.directory))
		require.NoError(r.t, os.RemoveAll(host.directory))
		r.startAgents()
	})
	r.counts["reinstalled hosts"]++
	r.tryCommand("up --timeout %s", commandTimeout)
}

// stopHost kills an agent and, in one of two cases, its nodes. The agent restarts those when it returns.
func (r *run) stopHost() {
	host, nodes := r.drawHost()
	if host == nil {
		r.killSomeNodes()
		return
	}
	killsNodes := r.random.IntN(2) == 0
	r.logf("kill the agent of %s; also kill %s: %t", filepath.Base(host.directory), joinNames(nodes, " "), killsNodes)
	host.killAgent()
	for _, node := range nodes {
		if killsNodes && node.PID > 0 && !node.HostUnreachable {
			_ = syscall.Kill(node.PID, syscall.SIGKILL) // It may have exited.
		}
	}
}

// removeHost deletes a host's nodes without --force, and adds the empty host again.
func (r *run) removeHost() {
	r.startAgents()
	host, nodes := r.drawHost()
	if host == nil {
		r.tryOnNode("drain")
	} else if r.tryCommand("host remove %s --timeout %s", host.address, 2*commandTimeout).isSuccess {
		r.counts["host remove"]++
		r.checkInvariants()
		r.network.oldDisks = slices.DeleteFunc(r.network.oldDisks, func(disk savedDisk) bool { return slices.Contains(listNames(nodes), disk.node.Name) })
		host.killAgent()
		r.startAgents()
		r.tryCommand("up --hosts %s --timeout %s", r.network.getHostsPath(), commandTimeout)
		r.addNode()
	}
}

// backup is the output of `backup --json`, with its location.
type backup struct {
	Height   uint64
	BlockID  chain.Hash `json:"block_id"`
	location string
}

// tryBackup adds to the last backup's location if the chain still has that backup.
func (r *run) tryBackup() (isSuccess bool) {
	head, location := r.getHeadBlock(), fmt.Sprint("backup", len(r.backups))
	if count := len(r.backups); count > 0 && r.checker.isAncestor(r.checker.blocks[r.backups[count-1].BlockID], head) {
		location = r.backups[count-1].location
	}
	result := r.tryCommand("backup %s --timeout %s", location, 2*commandTimeout)
	if !result.isSuccess {
		return false
	}
	saved := decodeOutput[backup](r, result)
	saved.location = location
	r.checkInvariants()
	if last := r.checker.blocks[saved.BlockID]; last == nil || last.epoch <= head.epoch && !r.checker.isAncestor(head, last) {
		r.t.Fatalf("%v: the backup ends at block %s, whose chain lacks the earlier answer at %s", errNotAncestor, saved.BlockID, head)
	}
	r.backups = append(r.backups, saved)
	r.counts["backups"]++
	r.sleep(loadTime)
	return true
}

// restoreBackup replaces the network by one with another node count, from any earlier backup.
func (r *run) restoreBackup() {
	if len(r.backups) == 0 {
		r.waitUntil(func() error {
			r.endFaults()
			if r.repairNetwork(); !r.tryBackup() {
				return fmt.Errorf("backup fails on a repaired network")
			}
			return nil
		})
	}
	chosen, oldCount := drawOne(r, r.backups...), len(r.shuffleNodes())
	nodeCount := drawOne(r, slices.DeleteFunc([]int{3, 4, 5, 6}, func(count int) bool { return count == oldCount })...)
	r.stopNetwork()
	r.checkInvariants()
	r.createNetwork(nodeCount, fmt.Sprintf("restore %s --height %d", chosen.location, chosen.Height))
	r.baseline, r.checker.isDamaged = nil, map[*block]bool{}
	if missing := r.getStatus().MissingHeights; len(missing) > 0 {
		r.t.Fatalf("%v: the restored network lacks heights %v", errLastCopy, missing)
	}
	r.repairAndVerify()
	if head := r.getHeadBlock(); !r.checker.isAncestor(r.checker.blocks[chosen.BlockID], head) {
		r.t.Fatalf("%v: the chain of the restored head %s lacks the backup's block %s", errLastCopy, head, chosen.BlockID)
	}
}

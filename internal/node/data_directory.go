package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
)

// GetInstance returns the instance of the data directory. It is zero until the store is open.
func (n *Node) GetInstance() chain.InstanceID {
	if instance := n.instance.Load(); instance != nil {
		return *instance
	}
	return chain.InstanceID{}
}

// checkLabel fails unless the data directory is available. It formats an empty one in which the node has never run.
func (n *Node) checkLabel(markDirectory string) (err error) {
	config := n.config
	binding := label.NewBinding(n.files, markDirectory, config.GenesisHash, config.Name)
	expected := label.Label{GenesisHash: config.GenesisHash, NodeName: config.Name}
	if expected.Instance, err = binding.ReadInstance(config.DataDirectory); err != nil {
		return fmt.Errorf("%w; delete that file once the disks of %s are mounted", err, config.DataDirectory)
	}
	observed := label.Observe(n.files, config.DataDirectory)
	result := label.Classify(expected, observed)
	if own := observed[0].Label; result.Reason == label.OtherNode && own != nil && own.NodeName != config.Name {
		return fmt.Errorf("%s belongs to another node: start the node with --name %s, or with another data directory", config.DataDirectory, own.NodeName)
	} else if !result.IsAvailable() {
		if !expected.Instance.IsZero() || observed.MayHaveFiles() || label.CheckAdoptable(expected, observed) != nil || n.hasRunUnbound(binding, markDirectory) {
			return result.AddAdoptionAdvice("one run with --adopt").Err()
		}
		created := label.New(config.GenesisHash, config.Name)
		if err := label.Format(n.files, config.DataDirectory, created); err != nil {
			return err
		}
		result.Instance = created.Instance
	}
	n.instance.Store(&result.Instance)
	return binding.WriteInstance(config.DataDirectory, result.Instance)
}

// hasRunUnbound reports whether the node has served from a data directory whose path is unknown.
func (n *Node) hasRunUnbound(binding label.Binding, markDirectory string) bool {
	epochs, err := lineage.Open(n.stateFiles, markDirectory, n.config.Name, n.config.GenesisHash)
	// The default mark directory is this node's alone, so the high-water mark of any key shows a run.
	entries, _ := n.files.ListFiles(markDirectory)
	hasMark := n.config.MarkDirectory == "" && slices.ContainsFunc(entries, func(entry vfs.Entry) bool {
		return new(chain.ValidatorID).UnmarshalText([]byte(entry.Name)) == nil
	})
	return !binding.MayExist() && (err != nil || epochs.GetRecord().MemberKey != 0 || hasMark)
}

// AdoptDataDirectory makes an unavailable data directory a new instance with a new key, and leaves an available one as it is.
func AdoptDataDirectory(files vfs.FileSystem, config nodeconfig.Config) (chain.InstanceID, error) {
	markDirectory, err := openMarkDirectory(files, config)
	if err != nil {
		return chain.InstanceID{}, err
	}
	binding := label.NewBinding(files, markDirectory, config.GenesisHash, config.Name)
	adopted := label.Label{GenesisHash: config.GenesisHash, NodeName: config.Name}
	adopted.Instance, err = binding.ReadInstance(config.DataDirectory)
	if result := label.Classify(adopted, label.Observe(files, config.DataDirectory)); err == nil && result.IsAvailable() {
		return result.Instance, nil
	}
	adopted.Instance = chain.NewInstanceID()
	if err := label.Adopt(files, config.DataDirectory, adopted); err != nil {
		return chain.InstanceID{}, err
	}
	return adopted.Instance, binding.WriteInstance(config.DataDirectory, adopted.Instance)
}

// openMarkDirectory creates and returns config.MarkDirectory or its default.
func openMarkDirectory(files vfs.FileSystem, config nodeconfig.Config) (string, error) {
	directory := config.MarkDirectory
	if directory == "" {
		directory = nodeconfig.FormatMarkDirectory(config.GenesisDirectory, config.Name)
		if err := files.MakeDirectory(directory); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
			// A shared genesis directory may be read-only.
			directory = filepath.Clean(config.DataDirectory) + ".marks"
		}
	}
	if err := files.MakeDirectory(directory); err != nil {
		return "", fmt.Errorf("%w; set mark_directory to a writable directory outside data_directory", err)
	}
	return directory, nil
}

package label

import (
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// Reason says why a directory is available or not. The zero value means that it was not inspected.
type Reason string

const (
	// Available means that every part has the expected label.
	Available Reason = "available"
	// Missing means that a part has neither a label nor files: it is unmounted, or was deleted.
	Missing Reason = "missing"
	// Unlabeled means that a part has files, but no label.
	Unlabeled Reason = "unlabeled"
	// OtherInstance means that a part is from another formatting of the same node.
	OtherInstance Reason = "other_instance"
	// OtherOwner means that a part is behind a symbolic link, and belongs to another root directory.
	OtherOwner Reason = "other_owner"
	// OtherNode means that a part belongs to another node of the network.
	OtherNode Reason = "other_node"
	// OtherNetwork means that a part has another genesis.
	OtherNetwork Reason = "other_network"
	// Unreadable means that a part or its label cannot be read.
	Unreadable Reason = "unreadable"
)

// reasonsByPrecedence orders the reasons of a directory's parts. The last one that applies is reported.
var reasonsByPrecedence = []Reason{Available, Missing, Unlabeled, OtherInstance, OtherOwner, OtherNode, OtherNetwork, Unreadable}

// Classification is the result of Classify.
type Classification struct {
	Reason Reason `json:"reason"`
	// Instance is the expected instance or, if any was acceptable, the one that was found.
	Instance chain.InstanceID `json:"instance,omitzero"`
	// IsEmpty proves that the instance holds no key and no block. It is false unless Reason is Available.
	IsEmpty bool `json:"is_empty,omitempty"`
	// Description names the part that is unavailable, and what would make it available again.
	Description string `json:"description,omitempty"`
}

// IsAvailable reports whether the directory is proven to be the expected one.
func (c Classification) IsAvailable() bool { return c.Reason == Available }

// Err returns an *UnavailableError, or nil if the directory is available.
func (c Classification) Err() error {
	if c.IsAvailable() {
		return nil
	}
	return &UnavailableError{c}
}

// UnavailableError refuses the use of a directory.
type UnavailableError struct{ Classification }

func (e *UnavailableError) Error() string { return e.Description }

// Classify compares observed with expected. A zero expected.Instance accepts any instance that all parts share.
func Classify(expected Label, observed Observation) Classification {
	for _, part := range observed {
		if expected.Instance.IsZero() && part.Label != nil {
			expected.Instance = part.Label.Instance
		}
	}
	result := Classification{Instance: expected.Instance}
	for _, part := range observed {
		if reason, description := classifyPart(expected, part); slices.Index(reasonsByPrecedence, reason) > slices.Index(reasonsByPrecedence, result.Reason) {
			result.Reason, result.Description = reason, description
		}
	}
	result.IsEmpty = result.IsAvailable() && !observed.MayHaveFiles()
	return result
}

func classifyPart(expected Label, part Part) (reason Reason, description string) {
	switch found := part.Label; {
	case part.Err != nil:
		return Unreadable, fmt.Sprintf("%v: mount its disk, or repair what cannot be read", part.Err)
	case found == nil && part.HasFiles:
		return Unlabeled, part.Path + " has files but no label, so its disk may be unmounted: mount it, or put the node's own directory there"
	case found == nil:
		return Missing, part.Path + " has no label, so its disk may be unmounted: mount it"
	case found.GenesisHash != expected.GenesisHash:
		return OtherNetwork, fmt.Sprintf("%s belongs to another network (genesis %.16s, expected %s): put the node's own directory there", part.Path, found.GenesisHash, expected.GenesisHash)
	case found.NodeName != expected.NodeName:
		return OtherNode, fmt.Sprintf("%s belongs to node %q, not %q: put the node's own directory there", part.Path, found.NodeName, expected.NodeName)
	case part.IsLinked && found.Owner != expected.Owner && found.Owner != vfs.FileID{}:
		return OtherOwner, part.Path + " is shared with another copy of the network through a symbolic link: replace the link with a copy of its target"
	case found.Instance != expected.Instance:
		return OtherInstance, fmt.Sprintf("%s belongs to instance %.8s of the node, not %.8s: put that instance's directory there", part.Path, found.Instance, expected.Instance)
	}
	return Available, ""
}

// adoptionPrerequisites has the reasons that refuse an adoption, with what an operator must do before it.
// Another owner may have been renamed or unmounted, so nothing proves that it is gone.
var adoptionPrerequisites = map[Reason]string{
	OtherOwner:   "and that copy is deleted, delete the label files behind the link",
	OtherNode:    "move this one away",
	OtherNetwork: "move this one away",
	Unreadable:   "delete what cannot be read",
}

// AddAdoptionAdvice appends to the description of an unavailable directory how command adopts it.
func (c Classification) AddAdoptionAdvice(command string) Classification {
	if c.IsAvailable() {
		return c
	}
	c.Description += ". If that is not possible, "
	if prerequisite, isRefused := adoptionPrerequisites[c.Reason]; isRefused {
		c.Description += prerequisite + ". Then "
	}
	c.Description += command + " gives the node a new key, and keeps what is left of its data"
	return c
}

// CheckAdoptable returns an *UnavailableError if a part is unreadable, or is labeled for another node or owner than expected's.
func CheckAdoptable(expected Label, observed Observation) error {
	if result := Classify(expected, observed); adoptionPrerequisites[result.Reason] != "" {
		return result.Err()
	}
	return nil
}

// CheckErasable returns an *UnavailableError unless erasing and formatting the directory affects only expected's data.
// A part without files may have the label of another instance, which an interrupted Format leaves.
func CheckErasable(expected Label, observed Observation) error {
	for _, part := range observed {
		result := Classify(expected, Observation{part})
		if isUnused := result.Reason == Missing || result.Reason == OtherInstance && !part.HasFiles; !isUnused && !result.IsAvailable() {
			return result.Err()
		}
	}
	return nil
}

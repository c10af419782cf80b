package client

// RuleStatus is the chain's rule version, as one node knows it at its accepted height.
type RuleStatus struct {
	InForce    uint8  `json:"in_force" doc:"Rule version of the next block."`
	FromHeight uint64 `json:"from_height,omitempty" doc:"First height of that version. Absent for version 2, which needs no activation."`
	Requested  uint8  `json:"requested,omitempty" doc:"A higher version that comes into force as soon as required_count validators can run it."`
	// Highest is the node's own, and Support the chain's record of all validators'.
	Highest       uint8         `json:"highest" doc:"Highest version that this node's release can run."`
	Support       []RuleSupport `json:"support" doc:"One entry for each version from in_force to the highest that a validator has announced."`
	RosterSize    int           `json:"roster_size"`
	RequiredCount int           `json:"required_count"`
}

// RuleSupport says how many validators have announced that they can run a version.
type RuleSupport struct {
	Version        uint8 `json:"version"`
	ValidatorCount int   `json:"validator_count"`
}

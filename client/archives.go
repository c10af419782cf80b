package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
)

// ArchiveSet is the chain's record of who keeps the history.
type ArchiveSet struct {
	Height         uint64        `json:"height" doc:"The accepted height at which the node read the set."`
	Members        []Archive     `json:"members,omitempty"`
	Discarded      []HeightRange `json:"discarded,omitempty" doc:"The heights that the network no longer keeps. Only these are ever reported as pruned."`
	IsDisabled     bool          `json:"disabled,omitempty" doc:"Whether the network has no archive node by choice, and discards what exceeds its nodes' retention."`
	IsMigrated     bool          `json:"migrated,omitempty" doc:"Whether the chain began before the archive set existed. An archive node that has been down since then is no member."`
	EvictedNodes   []string      `json:"evicted_nodes,omitempty" doc:"Reported by archive nodes only. The evicted nodes that have neither joined nor left since, and may store blocks."`
	UnlistedHeight uint64        `json:"unlisted_height,omitempty" doc:"Up to this height, blocks may have evicted nodes that evicted_nodes lacks."`
}

// Archive is one data directory that keeps all history.
type Archive struct {
	Name     string `json:"name"`
	Instance string `json:"instance"`
}

// The kinds of an ArchiveChange.
const (
	RemoveArchive   = "remove_archive"
	Discard         = "discard"
	DisableArchives = "disable_archives"
	AdoptHistory    = "adopt_history"
)

// ArchiveChange is the operator's request for one change of the ArchiveSet.
type ArchiveChange struct {
	Kind          string      `json:"kind" enum:"remove_archive,discard,disable_archives,adopt_history"`
	Instance      string      `json:"instance,omitempty" required:"false" maxLength:"32" doc:"The archive to remove."`
	Heights       HeightRange `json:"heights,omitzero" required:"false" doc:"The heights to discard, or those at which the node adopts its withheld blocks."`
	Epoch         uint32      `json:"epoch"`
	RequestHeight uint64      `json:"request_height" doc:"The height of the archive set on which the operator decided. A later removal voids the request."`
	Token         string      `json:"token" maxLength:"2048" doc:"An operator's signature of the other fields."`
}

// FormatSignedText returns the text that Token authenticates.
func (c ArchiveChange) FormatSignedText() string {
	return fmt.Sprintf("%s %q %d %d %d %d", c.Kind, c.Instance, c.Heights.First, c.Heights.Last, c.Epoch, c.RequestHeight)
}

// ChangeArchives makes the node propose change once. Status.ArchiveSet shows whether it took effect. Only the
// network's operator can compute change.Token.
func (c *Client) ChangeArchives(ctx context.Context, change ArchiveChange) (Readiness, error) {
	body, err := json.Marshal(change)
	if err != nil {
		return Readiness{}, err
	}
	return callJSON[Readiness](ctx, c, http.MethodPost, "/v1/archives", url.Values{}, bytes.NewReader(body))
}

package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
)

// Roster lists the validators that decide the block after AcceptedHeight.
type Roster struct {
	GenesisHash    string   `json:"genesis_hash"`
	Members        []Member `json:"members"`
	AcceptedHeight uint64   `json:"accepted_height"`
	ChainView
}

// Member is one validator of a Roster.
type Member struct {
	Name        string `json:"name"`
	Site        string `json:"site"`
	ValidatorID string `json:"validator_id"`
	APIURL      string `json:"api_url,omitempty" doc:"Absent if the answering node has not heard from the member for ten minutes."`
	PeerAddress string `json:"peer_address,omitempty"`
}

// DrainRequest authorizes one validator to leave the roster.
type DrainRequest struct {
	Token string `json:"token" maxLength:"2048" doc:"An operator's signature of the node's validator_id."`
}

// GetRoster returns every member of the roster, with the addresses that the node knows.
func (c *Client) GetRoster(ctx context.Context) (Roster, error) {
	return getJSON[Roster](ctx, c, "/v1/roster", url.Values{})
}

// Drain makes the node finish its transfers, leave the roster and exit. It returns at once. Only the
// network's operator can compute request.Token, which `snownet drain` does.
func (c *Client) Drain(ctx context.Context, request DrainRequest) (Readiness, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return Readiness{}, err
	}
	return callJSON[Readiness](ctx, c, http.MethodPost, "/v1/drain", url.Values{}, bytes.NewReader(body))
}

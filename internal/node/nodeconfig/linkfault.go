package nodeconfig

import (
	"errors"
	"fmt"
	"strings"
)

const (
	// MaxLinkDelayMs keeps delayed traffic inside the timeouts of streams.
	MaxLinkDelayMs = 5000
	// MinLinkRateMbit lets one full datagram pass in about a tenth of a second.
	MinLinkRateMbit = 0.1
	maxLinkRateMbit = 100_000
)

// Direction is that of peer traffic, as the node with a LinkFault sees it.
type Direction string

// The zero Direction stands for both.
const (
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)

// LinkFault emulates a faulty link between one node and its peers. It is either a cut, or a slow
// link to all peers. Traffic with clients is not affected.
type LinkFault struct {
	// ID is the number by which a heal names the fault.
	ID uint64 `json:"id,omitempty"`

	// IsCut drops all traffic in Direction between the node and those of Peers and Sites.
	IsCut     bool      `json:"is_cut,omitempty"`
	Direction Direction `json:"direction,omitempty"`
	Peers     []string  `json:"peers,omitempty"`
	Sites     []string  `json:"sites,omitempty"`
	// ExceptPeers applies if Peers and Sites are empty. The cut then includes all peers but these.
	ExceptPeers []string `json:"except_peers,omitempty"`

	// These apply in each direction. A RateMbit of 0 is no limit.
	DelayMs  float64 `json:"delay_ms,omitempty"`
	Loss     float64 `json:"loss,omitempty"`
	RateMbit float64 `json:"rate_mbit,omitempty"`
}

// Validate returns an error that names an invalid value.
func (f LinkFault) Validate() error {
	isSlow := f.DelayMs != 0 || f.Loss != 0 || f.RateMbit != 0
	switch {
	case !(f.DelayMs >= 0 && f.DelayMs <= MaxLinkDelayMs):
		return fmt.Errorf("delay %g ms must be 0 to %d ms", f.DelayMs, MaxLinkDelayMs)
	case !(f.Loss >= 0 && f.Loss <= 1):
		return fmt.Errorf("loss %g must be a fraction from 0 to 1", f.Loss)
	case f.RateMbit != 0 && !(f.RateMbit >= MinLinkRateMbit && f.RateMbit <= maxLinkRateMbit):
		return fmt.Errorf("rate %g Mbit/s must be %g to %d", f.RateMbit, MinLinkRateMbit, maxLinkRateMbit)
	case f.Direction != "" && f.Direction != Inbound && f.Direction != Outbound:
		return fmt.Errorf("direction %q must be %s or %s", f.Direction, Inbound, Outbound)
	case !f.IsCut && !isSlow:
		return errors.New("a slow link needs a delay, a loss or a rate")
	case isSlow && (f.IsCut || f.Direction != "" || len(f.Peers)+len(f.Sites)+len(f.ExceptPeers) > 0):
		return errors.New("a slow link has no direction and no peers, and a cut has no delay, loss or rate")
	}
	return nil
}

func (f LinkFault) String() string {
	if !f.IsCut {
		text := fmt.Sprintf("slow link with %g ms of delay and %.4g%% loss", f.DelayMs, 100*f.Loss)
		if f.RateMbit > 0 {
			text += fmt.Sprintf(" at %g Mbit/s", f.RateMbit)
		}
		return text
	}
	const maxListedCount = 4
	others := append(append([]string{}, f.Sites...), f.Peers...)
	if len(others) == 0 {
		others = []string{"the other nodes"}
	} else if len(others) > maxListedCount {
		others = append(others[:maxListedCount], fmt.Sprintf("and %d more", len(others)-maxListedCount))
	}
	prefixes := map[Direction]string{"": "cut from ", Inbound: "receives nothing from ", Outbound: "sends nothing to "}
	return prefixes[f.Direction] + strings.Join(others, " ")
}

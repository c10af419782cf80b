package replay

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Senders is the distribution of a generated load's senders and receivers. The zero value is SendersZipf.
type Senders string

// The values of Senders.
const (
	// SendersZipf makes the lowest account the busiest.
	SendersZipf    Senders = "zipf"
	SendersUniform Senders = "uniform"
	// SendersMoving is SendersZipf from a first account that is drawn again every movingInterval.
	SendersMoving Senders = "moving"
)

const (
	zipfExponent   = 1.1
	movingInterval = 2 * time.Second
)

func (s Senders) validate() error {
	if s != "" && s != SendersZipf && s != SendersUniform && s != SendersMoving {
		return fmt.Errorf("--senders %.40q must be zipf, uniform or moving", string(s))
	}
	return nil
}

// accountSampler draws accounts by a Senders distribution.
type accountSampler struct {
	senders  Senders
	accounts []uint32
	random   *rand.Rand
	zipf     *rand.Zipf
	// The account at offset has Zipf rank 0 until nextMoveAt.
	offset     uint64
	nextMoveAt time.Duration
}

func newAccountSampler(senders Senders, accounts []uint32, random *rand.Rand) *accountSampler {
	return &accountSampler{senders: senders, accounts: accounts, random: random, zipf: rand.NewZipf(random, zipfExponent, 1, uint64(len(accounts)-1))}
}

// advanceTime precedes the draws for a row at dueAt.
func (s *accountSampler) advanceTime(dueAt time.Duration) {
	if s.senders == SendersMoving && dueAt >= s.nextMoveAt {
		s.offset, s.nextMoveAt = s.random.Uint64N(uint64(len(s.accounts))), dueAt.Truncate(movingInterval)+movingInterval
	}
}

func (s *accountSampler) drawAccount() uint32 {
	if s.senders == SendersUniform {
		return s.accounts[s.random.IntN(len(s.accounts))]
	}
	return s.accounts[(s.offset+s.zipf.Uint64())%uint64(len(s.accounts))]
}

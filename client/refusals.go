package client

import "time"

// A node that holds its limit of an account's waiting transfers still takes those near the nonces that it is deciding.
// So a transfer that got a 429 for its account is sent again as soon as one with a nearby nonce is answered. Its
// timeout may be 16 s by then, and all later nonces would wait for it.

// An answer wakes its own bucket of nonces and wakeBuckets on either side. That is within a node's lookahead of 2,048.
const noncesPerBucket, wakeBuckets = 512, 3

type nonceBucket struct {
	account uint32
	index   uint64
}

// refusalIndex holds the submissions that have got a 429 for their account, until an answer wakes them.
type refusalIndex map[nonceBucket][]*submission

// addRefusal indexes entry, unless the refused send was itself due to an answer: transfers that cannot proceed
// would otherwise use up the sends of their account.
func (r refusalIndex) addRefusal(entry *submission) {
	if !entry.isIndexed && !entry.isWoken && entry.callback != nil {
		bucket := nonceBucket{entry.transfer.From, entry.transfer.Nonce / noncesPerBucket}
		r[bucket], entry.isIndexed = append(r[bucket], entry), true
	}
	entry.isWoken = false
}

// wakeRefused queues the refused transfers whose nonces are near that of answered.
func (p *Pool) wakeRefused(answered *submission, now time.Duration) {
	center := answered.transfer.Nonce / noncesPerBucket
	for index := max(center, wakeBuckets) - wakeBuckets; len(p.refusals) > 0 && index <= center+wakeBuckets; index++ {
		bucket := nonceBucket{answered.transfer.From, index}
		for _, entry := range p.refusals[bucket] {
			if entry.isIndexed = false; entry.callback != nil && entry.holder == nil {
				entry.isWoken = true
				p.urgent.insert(entry, entry.createdAt)
				p.requestStep(now)
			}
		}
		delete(p.refusals, bucket)
	}
}

package api

import (
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

// explainWaits gives a reason to each pending result whose key is outside its account's nonce window.
func (s *Server) explainWaits(results []*client.Result, keys []chain.NonceKey) {
	for i, isWaiting := range s.backend.FindWaitingNonces(keys) {
		if isWaiting {
			results[i].Reason = client.ReasonAwaitingNonces
			results[i].Message = fmt.Sprintf("nonce %d would open another gap in the nonces of account %d, which has its %d guaranteed gaps and can borrow no more; "+
				"the transfer goes ahead once nonce %d is used or one of the gaps is filled", keys[i].Nonce, keys[i].Account, ledger.GuaranteedGaps, keys[i].Nonce-1)
		}
	}
}

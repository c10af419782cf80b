package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestReceiverKeyIsNeededOnlyForAnOpeningAfterARecovery(t *testing.T) {
	const earlierAccount, laterAccount = apitest.AccountCount, apitest.AccountCount + 1
	network := apitest.StartForTest(t, 1)
	signer, err := client.NewSigner(network.Genesis.Hash.String())
	require.NoError(t, err)
	key, otherKey := client.GetPublicKey(network.GetKey(1000)), client.GetPublicKey(network.GetKey(1001))
	// submit returns the status of payment after the next block, or the code of its refusal.
	submit := func(payment client.Payment) string {
		node, transfer := client.New(network.Nodes[0].URL), signer.Sign(network.GetKey(1), payment)
		if _, err := node.Submit(t.Context(), transfer, 0); err != nil {
			var refusal *client.Error
			require.ErrorAs(t, err, &refusal)
			return refusal.Code
		}
		network.AcceptBlock()
		result, err := node.Submit(t.Context(), transfer, 30*time.Second)
		require.NoError(t, err)
		return result.Status
	}
	require.Equal(t, client.StatusAccepted, submit(client.NewOpening(1, key, 0, 0)))
	network = network.StartFork(t, 1, 1)
	require.Equal(t, client.StatusAccepted, submit(client.NewOpening(1, key, 0, 1)))
	paidOnRelease4 := client.Payment{From: 1, To: laterAccount, Nonce: 5}
	network.AcceptUnchecked(paidOnRelease4)

	for index, test := range []struct {
		hasRelease4Peer bool
		payment         client.Payment
		expected        string
	}{
		{false, client.Payment{To: earlierAccount, Nonce: 2}, client.StatusAccepted},
		{false, client.Payment{To: laterAccount, Nonce: 3}, client.CodeUnknownAccount},
		{false, client.Payment{To: laterAccount, Nonce: 3, PublicKey: otherKey}, client.CodeUnknownAccount},
		{true, client.Payment{To: laterAccount, Nonce: 3, PublicKey: key}, client.CodeUnavailable},
		{true, client.Payment{To: laterAccount, Nonce: 3}, client.CodeUnavailable},
		{true, client.Payment{To: earlierAccount, Nonce: 3}, client.StatusAccepted},
		{false, paidOnRelease4, client.StatusAccepted}, // A resend after the upgrade.
		{false, client.Payment{To: laterAccount, Nonce: 4, PublicKey: key}, client.StatusAccepted},
	} {
		network.Nodes[0].SetRelease4Peer(test.hasRelease4Peer)
		test.payment.From = 1
		require.Equal(t, test.expected, submit(test.payment), "case %d", index)
		account, err := client.New(network.Nodes[0].URL).GetAccount(t.Context(), test.payment.To)
		require.NoError(t, err)
		require.Equal(t, test.payment.To == laterAccount, account.NeedsOpeningKey, "case %d", index)
	}
}

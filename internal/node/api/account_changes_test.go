package api_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

// keyOwner replaces the key of account 1.
type keyOwner struct {
	*apitest.Network
	t      *testing.T
	node   *client.Client
	signer *client.Signer
	// keys begins with that of the genesis.
	keys []ed25519.PrivateKey
}

func newKeyOwner(t *testing.T) *keyOwner {
	network := apitest.StartForTest(t, 1)
	signer, err := client.NewSigner(network.Genesis.Hash.String())
	require.NoError(t, err)
	return &keyOwner{network, t, client.New(network.Nodes[0].URL), signer, []ed25519.PrivateKey{network.GetKey(1)}}
}

func (o *keyOwner) submit(keyNumber int, payment client.Payment, wait time.Duration) (client.Result, error) {
	return o.node.Submit(o.t.Context(), o.signer.Sign(o.keys[keyNumber], payment), wait)
}

// replaceKey returns once a block has the replacement, whose nonce is the number of the old key.
func (o *keyOwner) replaceKey() client.Payment {
	number := len(o.keys) - 1
	o.keys = append(o.keys, o.GetKey(uint32(1000+number)))
	replacement := client.NewKeyReplacement(1, client.GetPublicKey(o.keys[number+1]), uint64(number))
	_, err := o.submit(number, replacement, 0)
	require.NoError(o.t, err)
	o.AcceptBlock()
	return replacement
}

func (o *keyOwner) passKeyDelay() {
	for range o.Genesis.Parameters.Depth - 1 {
		o.AcceptBlock()
	}
}

func TestRetryGetsItsOutcomeHoweverManyKeysHaveFollowed(t *testing.T) {
	o := newKeyOwner(t)
	first, unpaid := o.replaceKey(), client.Payment{From: 1, To: 2, Nonce: 100}
	for _, expectedCode := range []string{client.CodeKeyReplaced, client.CodeKeyReplaced, client.CodeBadSignature, client.CodeBadSignature} {
		o.passKeyDelay()
		result, err := o.submit(0, first, time.Second)
		require.NoError(t, err)
		require.Equal(t, []any{client.StatusAccepted, uint64(1), 1 + o.Genesis.Parameters.Depth}, []any{result.Status, result.Height, result.KeyHeight})
		_, err = o.submit(0, unpaid, 0)
		require.True(t, client.HasCode(err, expectedCode), "with %d keys: %v", len(o.keys), err)
		o.replaceKey()
	}
}

func TestRefusalEndsOnlyTheWaitsWithTheReplacedKey(t *testing.T) {
	o := newKeyOwner(t)
	o.replaceKey()
	account, err := o.node.GetAccount(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, []string{client.GetPublicKey(o.keys[0]).String(), client.GetPublicKey(o.keys[1]).String()}, []string{account.PublicKey, account.NextPublicKey})
	o.Nodes[0].SetCutOff(true)
	payment, failures := client.Payment{From: 1, To: 2, Nonce: 1}, [2]chan error{make(chan error, 1), make(chan error, 1)}
	for keyNumber, failure := range failures {
		go func() {
			_, err := o.submit(keyNumber, payment, 10*time.Second)
			failure <- err
		}()
		require.Eventually(t, func() bool { return o.Nodes[0].Server.GetCounters()["api_submitted_transfers"] == uint64(2+keyNumber) }, 5*time.Second, time.Millisecond)
		require.Eventually(t, func() bool { return o.Nodes[0].GetStatus().PendingTransfers == 1 }, 5*time.Second, time.Millisecond)
	}
	o.passKeyDelay()
	require.True(t, client.HasCode(<-failures[0], client.CodeKeyReplaced))
	o.Nodes[0].SetCutOff(false)
	_, err = o.submit(1, payment, 0)
	require.NoError(t, err)
	o.AcceptBlock()
	require.NoError(t, <-failures[1], "the submission with the new key")
}

func TestAccountChangeHasStrictFields(t *testing.T) {
	o := newKeyOwner(t)
	key := client.GetPublicKey(o.GetKey(50))
	for _, test := range []struct {
		fields   string
		payment  client.Payment
		expected int
	}{
		{`"kind":"open_account","amount":"5"`, client.NewOpening(1, key, 5, 0), http.StatusOK},
		{`"to":4294967295,"amount":"5"`, client.NewOpening(1, key, 5, 0), http.StatusOK},
		{`"kind":"set_key"`, client.NewKeyReplacement(1, key, 0), http.StatusOK},
		{`"kind":"open_account","amount":"5","to":2`, client.NewOpening(1, key, 5, 0), http.StatusBadRequest},
		{`"kind":"open_account"`, client.NewOpening(1, key, 0, 0), http.StatusBadRequest},
		{`"kind":"set_key","amount":"1"`, client.NewKeyReplacement(1, key, 0), http.StatusBadRequest},
		{`"kind":"transfer","to":1,"amount":"0"`, client.NewKeyReplacement(1, key, 0), http.StatusBadRequest},
		{`"to":2,"amount":"0"`, client.Payment{From: 1, To: 2, PublicKey: key}, http.StatusUnprocessableEntity},
		{`"to":1,"amount":"5"`, client.Payment{From: 1, To: 1, Amount: 5, PublicKey: key}, http.StatusBadRequest},
		{`"amount":"0"`, client.NewKeyReplacement(1, key, 0), http.StatusBadRequest},
		{`"kind":"open_account","amount":"0"`, client.NewKeyReplacement(1, key, 0), http.StatusUnprocessableEntity},
		{`"kind":"set_key"`, client.NewKeyReplacement(1, client.GetPublicKey(o.keys[0]), 0), http.StatusUnprocessableEntity},
	} {
		body := fmt.Sprintf(`{"from":1,"nonce":"0","public_key":"%s","signature":"%x",%s}`, test.payment.PublicKey, o.signer.Sign(o.keys[0], test.payment).Signature, test.fields)
		response, err := http.Post(o.Nodes[0].URL+"/v1/transfers?wait=0s", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expected, response.StatusCode, test.fields)
	}
}

// signBatch returns a payment of account 2, and then payment with the first key of account 1.
func (o *keyOwner) signBatch(payment client.Payment) []client.Transfer {
	return []client.Transfer{o.signer.Sign(o.GetKey(2), client.Payment{From: 2, To: 3, Amount: 1}), o.signer.Sign(o.keys[0], payment)}
}

func TestBatchWithAReplacedKeySubmitsNothing(t *testing.T) {
	o := newKeyOwner(t)
	replacement := o.replaceKey()
	o.passKeyDelay()
	_, err := o.node.SubmitBatch(t.Context(), o.signBatch(client.Payment{From: 1, To: 2, Nonce: 1}), 0)
	failure, isAPIError := errors.AsType[*client.Error](err)
	require.True(t, isAPIError, err)
	require.Equal(t, []any{client.CodeKeyReplaced, new(1)}, []any{failure.Code, failure.Index})
	require.Zero(t, o.Nodes[0].GetStatus().PendingTransfers)

	results, err := o.node.SubmitBatch(t.Context(), o.signBatch(replacement), 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, results[1].Status, "a settled nonce comes before the key")
}

func TestKeyThatIsReplacedDuringABatchRefusesOnlyItsMember(t *testing.T) {
	o := newKeyOwner(t)
	o.replaceKey()
	o.Nodes[0].SetCutOff(true)
	var results []client.Result
	failure := make(chan error, 1)
	go func() {
		var err error
		results, err = o.node.SubmitBatch(t.Context(), o.signBatch(client.Payment{From: 1, To: 2, Nonce: 1}), 30*time.Second)
		failure <- err
	}()
	require.Eventually(t, func() bool { return o.Nodes[0].GetStatus().PendingTransfers == 2 }, 30*time.Second, time.Millisecond)
	o.passKeyDelay()
	o.Nodes[0].SetCutOff(false)
	o.AcceptBlock()
	require.NoError(t, <-failure, "a 4xx would say that no member was submitted")
	require.Equal(t, []string{client.StatusAccepted, client.StatusRefused, client.CodeKeyReplaced}, []string{results[0].Status, results[1].Status, results[1].Reason})
}

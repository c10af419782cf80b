package client_test

import (
	"context"
	"fmt"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

func ExampleClient_Submit() {
	testNetwork := apitest.Start(1) // In an application, the URL and the key come from the operator.
	defer testNetwork.Close()
	testNetwork.AcceptBlocksEvery(10 * time.Millisecond)
	ctx, node, key := context.Background(), client.New(testNetwork.Nodes[0].URL), testNetwork.GetKey(1)

	network, err := node.GetNetwork(ctx)
	if err != nil {
		panic(err)
	}
	signer, err := client.NewSigner(network.GenesisHash)
	if err != nil {
		panic(err)
	}
	result, err := node.Submit(ctx, signer.Sign(key, client.Payment{From: 1, To: 2, Amount: 10, Nonce: 0}), 20*time.Second)
	if err != nil {
		panic(err)
	}
	receiver, err := node.WithMinHeight(result.Height).GetAccount(ctx, 2)
	fmt.Println(result.Status, receiver.Balance, err)
	// Output: accepted 1000010 <nil>
}

func ExampleClient_StreamBlocks() {
	testNetwork := apitest.Start(1)
	defer testNetwork.Close()
	testNetwork.AcceptBlocksEvery(10 * time.Millisecond)

	for block, err := range client.New(testNetwork.Nodes[0].URL).StreamBlocks(context.Background(), 1, 2) {
		fmt.Println(block.Height, len(block.Transfers), err)
	}
	// Output:
	// 1 0 <nil>
	// 2 0 <nil>
}

func ExamplePool() {
	testNetwork := apitest.Start(3)
	defer testNetwork.Close()
	testNetwork.AcceptBlocksEvery(10 * time.Millisecond)
	testNetwork.Nodes[0].Stop()

	pool, err := client.NewPool(testNetwork.ListEndpoints(), client.PoolOptions{})
	if err != nil {
		panic(err)
	}
	defer pool.Close()
	for _, receiver := range []uint32{2, 3} { // Both transfers use nonce 0.
		answer, err := pool.SubmitAndWait(context.Background(), testNetwork.Sign(1, receiver, 10, 0))
		fmt.Printf("%s %q %v\n", answer.Status, answer.Reason, err)
	}
	// Output:
	// accepted "" <nil>
	// rejected "nonce_conflict" <nil>
}

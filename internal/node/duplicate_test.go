package node

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/p2p"
)

func TestInstanceDecidesBetweenDuplicatesThatStartedTogether(t *testing.T) {
	running := startTestNetwork(t, 1).nodes[0]
	own := running.waitForStatus("it names its instance", func(status client.Status) bool { return status.Instance != "" })
	for instance, mustExit := range map[string]bool{strings.Repeat("0", len(own.Instance)): true, strings.Repeat("f", len(own.Instance)): false, own.Instance: false, "": false} {
		other := own
		other.Instance = instance
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(other) }))
		var duplicate p2p.Peer
		duplicate.APIURL = server.URL
		err := running.node.checkDuplicate(t.Context(), duplicate)
		server.Close()
		require.Equal(t, mustExit, err != nil, "beside the instance %q: %v", instance, err)
	}
}

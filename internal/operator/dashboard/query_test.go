package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryParametersThatWouldBeIgnoredAreRefused(t *testing.T) {
	handler := new(Dashboard).newHandler()
	for _, target := range []string{"/prometheus-targets?site=a", "/api/overview?%zz", "/api/node?name=n0&name=n1", "/api/transfer?query=1:0&height=1"} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://127.0.0.1"+target, nil))
		require.Equal(t, http.StatusBadRequest, response.Code, target)
	}
}

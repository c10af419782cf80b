package dashboard

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/observe"
)

func TestRequestsFromOtherSitesAndWritesAreRefused(t *testing.T) {
	dashboard := New(newFakeSource(0, 1), Options{AllowedHosts: []string{"ops.example"}})
	dashboard.latest.Store(&pollResult{report: &observe.Report{}})
	handler := dashboard.newHandler()
	for _, test := range []struct {
		method, host, path, fetchSite string
		expectedStatus                int
	}{
		{"GET", "127.0.0.1:8650", "/", "", 200},
		{"GET", "[::1]:8650", "/api/overview", "same-origin", 200},
		{"GET", "LOCALHOST", "/main.js", "none", 200},
		{"GET", "ops.example:443", "/api/overview", "", 200},
		{"GET", "localhost:8650", "/", "cross-site", 200},
		{"GET", "localhost:8650", "/api/overview", "cross-site", 403},
		{"GET", "localhost:8650", "/api/transfer", "same-site", 403},
		{"GET", "rebound.example:8650", "/", "", 403},
		{"GET", "rebound.example:8650", "/api/overview", "same-origin", 403},
		{"GET", "localhost.rebound.example", "/api/overview", "", 403},
		{"GET", "127.0.0.1.rebound.example", "/prometheus-targets", "", 403},
		{"GET", "", "/api/overview", "", 403},
		{"POST", "localhost", "/api/overview", "", 405},
		{"DELETE", "localhost", "/api/node", "", 405},
		{"GET", "localhost", "/api/node?name=%3Cb%3E", "", 404},
		{"GET", "localhost", "/api/transfer?query=%3Cb%3E", "", 400},
	} {
		request, recorder := httptest.NewRequest(test.method, test.path, nil), httptest.NewRecorder()
		request.Host = test.host
		request.Header.Set("Sec-Fetch-Site", test.fetchSite)
		handler.ServeHTTP(recorder, request)
		if recorder.Code != test.expectedStatus {
			t.Errorf("%+v: got status %d", test, recorder.Code)
		}
		if !strings.HasPrefix(recorder.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%+v: the response has no content security policy", test)
		}
		if contentType := recorder.Header().Get("Content-Type"); recorder.Code >= 400 && !strings.HasPrefix(contentType, "text/plain") {
			t.Errorf("%+v: the error has content type %q, expected plain text", test, contentType)
		}
	}
}

// Browsers send no Sec-Fetch-Site to a named host over plain HTTP.
func TestOtherOriginIsRefusedWithoutFetchMetadata(t *testing.T) {
	dashboard := &Dashboard{options: Options{AllowedHosts: []string{"ops.example"}}}
	for _, header := range []string{"Origin", "Referer"} {
		for source, isAllowed := range map[string]bool{
			"": true, "http://ops.example:8650": true, "http://other.example": false, "http://ops.example:80": false, "null": false,
		} {
			request := httptest.NewRequest("GET", "http://ops.example:8650/api/transfer", nil)
			request.Header.Set(header, source)
			if err := dashboard.checkOrigin(request); (err == nil) != isAllowed {
				t.Errorf("%s %q: got error %v, expected isAllowed = %t", header, source, err, isAllowed)
			}
		}
	}
}

func TestBrowsersShareOnePoll(t *testing.T) {
	source := newFakeSource(5, 1)
	for index := range source.report.Nodes {
		source.report.Nodes[index].APIURL = "http://127.0.0.1:1" // A node without an address is no scrape target.
	}
	url := startDashboard(t, New(source, pollOnceOptions))
	for range 50 {
		if document, _ := fetchJSON[overview](t, url+"api/overview"); len(document.Nodes) != 5 {
			t.Fatalf("the overview has %d nodes, expected 5", len(document.Nodes))
		}
		if node, _ := fetchJSON[inventory.NodeStatus](t, url+"api/node?name=n4"); node.Host != "host4:7000" {
			t.Fatalf("got node %+v, expected n4", node)
		}
		if targets, _ := fetchJSON[[]observe.PrometheusTarget](t, url+"prometheus-targets"); len(targets) != 5 {
			t.Fatalf("got %d targets, expected 5", len(targets))
		}
	}
	source.update(func() {
		if source.pollCount != 1 {
			t.Errorf("the network was polled %d times, expected once", source.pollCount)
		}
	})
}

func TestLookupsOverTheLimitAreRefused(t *testing.T) {
	dashboard := New(newFakeSource(0, 1), pollOnceOptions)
	url := startDashboard(t, dashboard) + "api/transfer?query=1:2"
	for range maxConcurrentLookups {
		dashboard.lookupSlots <- struct{}{}
	}
	if _, status := fetchJSON[ledgerclient.TransferReport](t, url); status != http.StatusTooManyRequests {
		t.Errorf("got status %d, expected 429", status)
	}
	<-dashboard.lookupSlots
	for range 2 {
		if _, status := fetchJSON[ledgerclient.TransferReport](t, url); status != http.StatusOK {
			t.Errorf("got status %d with one free slot, expected 200", status)
		}
	}
}

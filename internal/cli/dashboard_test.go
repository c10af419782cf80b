package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

func TestDashboardShowsRealTrafficAndConflicts(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "network")
	runJSONCommand(t, directory, "dashboard", exitFailed)
	runJSONCommand(t, directory, "dashboard --listen :8650", exitUsage)
	runJSONCommand(t, directory, "dashboard --interval 0s", exitUsage)
	t.Cleanup(func() { runJSONCommand(t, directory, "down --delete", 0) })
	runJSONCommand(t, directory, "up --nodes 3 --accounts 100", 0)

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	output, stdout := io.Pipe()
	exitStatus := make(chan int, 1)
	go func() {
		exitStatus <- Execute(ctx, []string{"dashboard", "--json", "--dir", directory, "--listen", "127.0.0.1:0", "--interval", "100ms"}, nil, stdout, io.Discard)
	}()
	var started struct{ URL string }
	if err := json.NewDecoder(output).Decode(&started); err != nil {
		t.Fatal(err)
	}
	fetchDocument := func(path string, document any) {
		response, err := http.Get(started.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		if err := json.NewDecoder(response.Body).Decode(document); err != nil {
			t.Fatalf("GET %s: %v", path, err)
		}
	}
	var overview struct {
		Samples     []map[string]any
		ConflictIDs []string `json:"conflict_ids"`
	}
	fetchDocument("api/overview", &overview) // It returns after the first poll, which rates start from.
	runJSONCommand(t, directory, "replay --rate 200 --duration 1s --double-spend 0.2", 0)
	clocktest.WaitUntil(t, hosttest.WaitTimeout, "the overview has throughput, latency and a conflict", func() bool {
		fetchDocument("api/overview", &overview)
		totals := map[string]float64{}
		for _, sample := range overview.Samples {
			for name, value := range sample {
				number, _ := value.(float64)
				totals[name] += number
			}
		}
		return totals["accepted_per_second"] > 0 && totals["rejected_per_second"] > 0 && totals["p99_ms"] > 0 && len(overview.ConflictIDs) > 0
	})
	var report struct {
		Subject, Winner struct{ Status string }
		Block           struct{ Proposer string }
	}
	fetchDocument("api/transfer?query="+overview.ConflictIDs[0], &report)
	if report.Subject.Status != "rejected" || report.Winner.Status != "accepted" || !strings.HasPrefix(report.Block.Proposer, "n") {
		t.Errorf("got %+v, expected a rejected loser, an accepted winner and the proposer's name", report)
	}
	interrupt()
	if status := <-exitStatus; status != 0 {
		t.Errorf("the interrupted dashboard exited with %d, expected 0", status)
	}
}

package cluster

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"rowena.example/snownet/internal/operator/host"
)

type announcementInterceptor struct {
	http.RoundTripper
	beforeAnnouncement func()
}

func (i announcementInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, host.AnnounceDeletionTask.Name) {
		i.beforeAnnouncement()
		request = request.WithContext(context.WithoutCancel(request.Context())) // beforeAnnouncement may outlast QueryTimeout.
	}
	return i.RoundTripper.RoundTrip(request)
}

func TestLeaverPromotedBeforeItsAnnouncementGetsASuccessor(t *testing.T) {
	t.Parallel()
	first := newNetwork(t)
	startOnAgents(t, first, 6, startAgent(t, first, host.Options{}))
	second := attachNetwork(t, first)
	var firstErr error
	second.AgentClient = &http.Client{Transport: announcementInterceptor{second.AgentClient.Transport, sync.OnceFunc(func() {
		_, firstErr = Drain(t.Context(), first, selectNames("n0")) // This promotes n1.
	})}}
	_, err := Drain(t.Context(), second, selectNames("n1"))
	requireNames(t, findNames(t, first, holdsWholeHistory), errors.Join(firstErr, err), "n2")
}

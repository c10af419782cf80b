package hosttest

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// ArchiveSetFileName, in the directory of a host's nodes, holds the JSON of the client.ArchiveSet that its mocks
// report and change. They add the host's archive nodes to it. Without the file they report no set.
const ArchiveSetFileName = "archive-set.json"

func getArchiveSetPath(config nodeconfig.Config) string {
	return filepath.Join(filepath.Dir(config.ControlFile), "..", ArchiveSetFileName)
}

func readArchiveSet(config nodeconfig.Config, height uint64) *client.ArchiveSet {
	set, err := statefile.ReadJSON[client.ArchiveSet](getArchiveSetPath(config))
	if err != nil {
		return nil
	}
	set.Height = height
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(config.ControlFile), "..", "*", filepath.Base(config.ControlFile)))
	for _, path := range paths {
		if control, _ := statefile.ReadJSON[nodeconfig.Control](path); control.Archive && !control.Drain {
			set.Members = append(set.Members, client.Archive{Name: filepath.Base(filepath.Dir(path))})
		}
	}
	return &set
}

// serveArchiveChange applies the client.ArchiveChange of request, whatever its token.
func serveArchiveChange(config nodeconfig.Config, writer http.ResponseWriter, request *http.Request) {
	var change client.ArchiveChange
	set, err := statefile.ReadJSON[client.ArchiveSet](getArchiveSetPath(config))
	if err != nil || json.NewDecoder(request.Body).Decode(&change) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	switch change.Kind {
	case client.RemoveArchive:
		set.Members = slices.DeleteFunc(set.Members, func(member client.Archive) bool { return member.Instance == change.Instance })
	case client.Discard:
		set.Discarded = append(set.Discarded, change.Heights)
	case client.DisableArchives:
		set.IsDisabled = true
	}
	_ = statefile.WriteJSON(vfs.OS{}, getArchiveSetPath(config), set) // The caller repeats a change that has no effect.
	_ = json.NewEncoder(writer).Encode(client.Readiness{})
}

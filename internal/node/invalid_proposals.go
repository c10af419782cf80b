package node

import (
	"path/filepath"
	"slices"
	"sync"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/peers"
)

const invalidProposalFileName = "invalid-proposals"

// storedProposals is the contents of invalidProposalFileName.
type storedProposals struct {
	// Release has rejected the blocks. It may be the faulty one, so another release ignores Proposals.
	Release   string                   `json:"release"`
	Proposals []client.InvalidProposal `json:"proposals"`
}

// invalidProposalFile keeps the invalid proposals across engines and processes. Its methods may be
// called concurrently, except that save has one caller at a time.
type invalidProposalFile struct {
	files         vfs.FileSystem
	path, release string
	saved         []client.InvalidProposal

	mutex     sync.Mutex
	proposals []peers.InvalidProposal
}

// load must precede the other methods. A missing or damaged file counts as empty.
func (f *invalidProposalFile) load(files vfs.FileSystem, config nodeconfig.Config) {
	f.files, f.path, f.release = files, filepath.Join(config.DataDirectory, invalidProposalFileName), config.Release
	stored, _ := statefile.ReadJSON[storedProposals](f.path)
	if f.saved = stored.Proposals; stored.Release == f.release {
		for _, proposal := range stored.Proposals {
			f.proposals = append(f.proposals, peers.InvalidProposal(proposal))
		}
	}
}

func (f *invalidProposalFile) addProposals(proposals []peers.InvalidProposal) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, proposal := range proposals {
		f.proposals = peers.AppendInvalidProposal(f.proposals, proposal)
	}
}

func (f *invalidProposalFile) listProposals() (proposals []client.InvalidProposal) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, proposal := range f.proposals {
		proposals = append(proposals, client.InvalidProposal(proposal))
	}
	return proposals
}

// save writes the file if it is outdated. The next call repeats a failed write.
func (f *invalidProposalFile) save() {
	if proposals := f.listProposals(); !slices.Equal(proposals, f.saved) && statefile.WriteJSON(f.files, f.path, storedProposals{f.release, proposals}) == nil {
		f.saved = proposals
	}
}

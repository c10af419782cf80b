package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// acceptPromotion makes this node an archive node at the request of leaver.
func (s *session) acceptPromotion(leaver chain.ValidatorID) error {
	if s.node.config.ControlFile == "" && !s.node.isArchive() {
		return fmt.Errorf("%s has no control file, and would lose the role on release 2", s.self.Name)
	}
	return s.takeArchiveRole("took over the role of the only archive node, which is draining", "leaver", leaver)
}

// resumeArchiveRole makes this node an archive node if the network has it registered as one. Its files may be
// older than its promotion, or may have been created by an operator who does not know of it.
func (s *session) resumeArchiveRole() {
	if slices.Contains(s.node.archives.ListNames(), s.self.Name) {
		_ = s.takeArchiveRole("resumed the archive role, which this node's files lacked") // The next call repeats a failed write.
	}
}

// takeArchiveRole logs message and attributes if it changes the role. Peers see the role only once it is stored.
func (s *session) takeArchiveRole(message string, attributes ...any) error {
	n := s.node
	if n.isArchive() {
		return nil
	}
	if n.refusesPromotion.Load() || n.control.Load().Drain {
		return fmt.Errorf(`the control file of %s has "archive": false or "drain": true`, n.config.Name)
	}
	n.archives.SetOwnRole(true)
	err := n.archives.Refresh(s.network.GetSelf(), nil, time.Now())
	if err == nil && n.config.ControlFile != "" {
		err = statefile.Write(filepath.Join(filepath.Dir(n.config.ControlFile), nodeconfig.PromotedFileName), nil)
		if err == nil && !statefile.Exists(filepath.Join(filepath.Dir(n.config.ControlFile), nodeconfig.HostRecordFileName)) {
			err = addArchiveRole(n.config.ControlFile)
		}
	}
	if err != nil {
		n.archives.SetOwnRole(n.control.Load().Archive)
		return fmt.Errorf("store the archive role: %w", err)
	}
	n.logger.Warn(message, attributes...)
	s.applyControl()
	return nil
}

// addArchiveRole adds "archive": true to the control file at path, unless it has that field. Release 2 reads the role from no other file.
func addArchiveRole(path string) error {
	stored, err := statefile.ReadJSON[map[string]json.RawMessage](path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fields := map[string]json.RawMessage{"archive": json.RawMessage("true")}
	maps.Copy(fields, stored)
	return statefile.WriteJSON(path, fields)
}

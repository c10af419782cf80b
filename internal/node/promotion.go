package node

import (
	"fmt"
	"path/filepath"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// acceptPromotion makes this node an archive node at the request of leaver. Peers see the role only once it is stored.
func (s *session) acceptPromotion(leaver chain.ValidatorID) error {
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
	}
	if err != nil {
		n.archives.SetOwnRole(n.control.Load().Archive)
		return fmt.Errorf("store the archive role: %w", err)
	}
	n.logger.Warn("took over the role of the only archive node, which is draining", "leaver", leaver)
	s.applyControl()
	return nil
}

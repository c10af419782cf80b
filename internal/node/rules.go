package node

import (
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/activation"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/engine"
)

// ruleChangeInterval is the pause before a node repeats an announcement or a request.
const ruleChangeInterval = 300 * time.Millisecond

// ruleView is the immutable part of the state from which the status describes the rule versions.
type ruleView struct {
	schedule *activation.Schedule
	members  *roster.Roster
	height   uint64
	highest  chain.RuleVersion
}

func newRuleView(state *execution.State) *ruleView {
	return &ruleView{state.Schedule, state.Roster, state.Height, state.GetHighestRules()}
}

// findValidatorName returns the name of a member of the roster, or "".
func (n *Node) findValidatorName(id chain.ValidatorID) string {
	if view := n.health.rules.Load(); view != nil {
		if slot, isMember := view.members.FindSlot(id); isMember {
			return view.members.GetMember(slot).Name
		}
	}
	return ""
}

// ruleSupervisor keeps the chain informed of the versions that this node runs, and of the operator's request.
type ruleSupervisor struct {
	self        chain.Validator
	runner      *engineRunner
	control     *atomic.Pointer[nodeconfig.Control]
	health      *healthMonitor
	submittedAt time.Time
}

// superviseRules fails once the chain has activated a version that this release cannot run.
func (s *ruleSupervisor) superviseRules(servesReads bool) (err error) {
	var changes []chain.RosterChange
	request := s.control.Load().RuleRequest
	s.runner.inspect(func(e *engine.Engine, _ time.Duration) {
		state := e.GetState()
		s.health.rules.Store(newRuleView(state))
		changes, err = state.ListRuleChanges(s.self, request.Version, request.Height), state.CheckNextRules()
	})
	if len(changes) > 0 && servesReads && time.Since(s.submittedAt) >= ruleChangeInterval {
		s.submittedAt = time.Now()
		s.runner.step(func(e *engine.Engine, now time.Duration) {
			for _, change := range changes {
				e.SubmitChange(now, change)
			}
		})
	}
	return err
}

func (v *ruleView) buildStatus() *client.RuleStatus {
	schedule, rosterSize := v.schedule, v.members.GetSize(v.height+1)
	status := &client.RuleStatus{
		InForce: uint8(schedule.InForce), FromHeight: schedule.FromHeight, Highest: uint8(v.highest),
		RosterSize: rosterSize, RequiredCount: activation.CountRequired(rosterSize),
	}
	if schedule.Requested > schedule.InForce {
		status.Requested = uint8(schedule.Requested)
	}
	for version := schedule.InForce; version >= schedule.InForce; version++ { // It ends at an overflow too.
		count := schedule.CountAble(v.members, v.height+1, version)
		if count == 0 && version > schedule.InForce {
			break
		}
		status.Support = append(status.Support, client.RuleSupport{Version: uint8(version), ValidatorCount: count})
	}
	return status
}

package money

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// Every poll carries the live engines. Retired ones are never forgotten.
	maxLiveEngines       = 16
	maxEngines           = 1000
	maxEngineDescription = 1024

	enginesScope = "engines"
)

func (s *membership) approveEngine(caller *moneyv1.Caller, r *pb.ApproveEngineRequest) (*pb.Engine, error) {
	if err := CheckName("engine", r.Id); err != nil {
		return nil, err
	}
	if len(r.Description) > maxEngineDescription || strings.ContainsFunc(r.Description, unicode.IsControl) {
		return nil, Refuse(Invalid, "the description of engine %s must be one line of at most %d bytes", r.Id, maxEngineDescription)
	}
	e := cmp.Or(s.engines[r.Id], &pb.Engine{Id: r.Id, Retired: true})
	// A referee may approve only the first, which lets a new network start unattended.
	if !caller.GetAdmin() && len(s.engines) > 0 {
		if e.Retired {
			return nil, Refuse(Unmet, "engine %s is not approved; an admin can approve it with `tombola engine approve`", e.Id)
		}
		return e, nil
	}
	return e, s.once(caller, enginesScope, r, func() error {
		switch {
		case s.engines[e.Id] == nil && len(s.engines) >= maxEngines:
			return Refuse(Full, "the ledger has its limit of %d engines, live and retired", maxEngines)
		case e.Retired && len(s.liveEngines()) >= maxLiveEngines:
			return Refuse(Full, "%d engines are live, which is the limit; retire one first", maxLiveEngines)
		}
		e.Description, e.Retired = cmp.Or(r.Description, e.Description), false
		s.engines[e.Id] = e
		s.feed.touch(e)
		return nil
	})
}

func (s *membership) retireEngine(caller *moneyv1.Caller, r *pb.RetireEngineRequest) (*pb.Engine, error) {
	e := s.engines[r.Id]
	if e == nil {
		return nil, Refuse(Unknown, "there is no engine %.80q; `tombola engine list` shows those that were approved", r.Id)
	}
	return e, s.once(caller, enginesScope, r, func() error {
		if !e.Retired && len(s.liveEngines()) == 1 {
			return Refuse(Unmet, "engine %s is the last one that is live, and without it no channel could be transcoded; approve another first", e.Id)
		}
		e.Retired = true
		s.feed.touch(e)
		return nil
	})
}

// CheckApproved passes an engine that is live or retired. An approval is never forgotten, so any node may say yes.
func (m *Machine) CheckApproved(engine string) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	switch {
	case m.membership.engines[engine] != nil:
		return nil
	case m.paused():
		return errPaused // A redo may yet approve it, and a referee drops a verdict that is refused for good.
	}
	return Refuse(Unmet, "engine %.80q was never approved, so its outputs convict nobody", engine)
}

// EngineRetired is false for an engine that this node does not know yet.
func (m *Machine) EngineRetired(engine string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.engines[engine].GetRetired()
}

func (s *membership) allEngines() (all []*pb.Engine) {
	for _, id := range keys(s.engines) {
		all = append(all, s.engines[id])
	}
	return all
}

func (s *membership) liveEngines() []*pb.Engine {
	return slices.DeleteFunc(s.allEngines(), (*pb.Engine).GetRetired)
}

package status

import (
	"fmt"
	"maps"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// An Engine is a build that was approved, and who is connected with it.
type Engine struct {
	ID       string `json:"id"`
	Retired  bool   `json:"retired"`
	Referees int    `json:"referees"`
	Workers  int    `json:"workers"`
	// Operators names those of the workers, in order.
	Operators []string `json:"operators"`
}

// Why a worker that is connected gets no jobs.
const (
	aboveEveryCap = "rate above every cap"
	noReferee     = "engine has no referee"
)

func (s *Summary) addEngines(records []*tombolav1.Engine) {
	s.Engines = []Engine{}
	for _, e := range records {
		s.Engines = append(s.Engines, Engine{ID: e.Id, Retired: e.Retired, Operators: []string{}})
	}
	slices.SortStableFunc(s.Engines, func(a, b Engine) int { return trueFirst(b.Retired, a.Retired) })
}

// addRunning takes the engine of each key that is connected, and empties that map. A key that is no worker's is a referee's.
func (s *Summary) addRunning(running map[proof.Key]string) {
	engines := map[string]*Engine{}
	for i := range s.Engines {
		engines[s.Engines[i].ID] = &s.Engines[i]
	}
	for i := range s.Workers {
		w := &s.Workers[i]
		w.Engine = running[w.Key]
		delete(running, w.Key)
		if e := engines[w.Engine]; e != nil {
			e.Workers++
			if at, found := slices.BinarySearch(e.Operators, w.Operator); !found {
				e.Operators = slices.Insert(e.Operators, at, w.Operator)
			}
		}
	}
	for _, id := range running {
		if e := engines[id]; e != nil {
			e.Referees++
		}
	}
	var topCap uint32
	for _, a := range s.Accounts {
		topCap = max(topCap, a.RateCap)
	}
	for i := range s.Workers {
		switch w := &s.Workers[i]; {
		case w.Standing != "active":
		case len(s.Accounts) > 0 && w.Rate > topCap:
			w.IdleCause = aboveEveryCap
		case engines[w.Engine] != nil && s.passedOver(*engines[w.Engine]):
			w.IdleCause = noReferee
		}
	}
}

// passedOver reports whether an engine's workers lose their jobs to those of one that has a referee.
func (s *Summary) passedOver(e Engine) bool {
	return e.Workers > 0 && e.Referees == 0 && slices.ContainsFunc(s.Engines, func(other Engine) bool { return other.Workers > 0 && other.Referees > 0 })
}

func (s *Summary) diagnoseEngines() {
	refereed := slices.ContainsFunc(s.Engines, func(e Engine) bool { return e.Referees > 0 })
	for _, e := range s.Engines {
		if e.Retired || e.Workers == 0 || !refereed {
			continue // With no referee at all, another alert says so.
		}
		if e.Referees > 0 {
			s.diagnoseEngineInCells(e.ID)
			continue
		}
		s.alert(AtRisk, "workers", fmt.Sprintf("No referee runs the engine %s, which has %s of %s.", e.ID,
			either(e.Workers == 1, "one worker", fmt.Sprint(e.Workers, " workers")), list(e.Operators)),
			either(s.passedOver(e), "They get jobs only when the other workers are full, and none unless two operators run it.", "A cheat among them cannot be convicted."),
			"Start a referee on that build, or have them move to one that has a referee; see `tombola engine list`.")
	}
}

// diagnoseEngineInCells is for an engine that has a referee somewhere. A referee serves only its own cell.
func (s *Summary) diagnoseEngineInCells(engine string) {
	isWorker := map[proof.Key]bool{}
	for _, w := range s.Workers {
		isWorker[w.Key] = true
	}
	withWorkers, withReferees := map[uint32]bool{}, map[uint32]bool{}
	for _, g := range s.Gateways {
		if !g.Answered {
			continue
		}
		for _, key := range g.Report.Linked {
			switch {
			case g.Report.Engines[key] != engine:
			case isWorker[key]:
				withWorkers[g.Cell] = true
			default:
				withReferees[g.Cell] = true
			}
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(withWorkers)) {
		hasOtherReferee := slices.ContainsFunc(s.Gateways, func(g Gateway) bool { return g.Cell == cell && g.Referees > 0 })
		if !withReferees[cell] && hasOtherReferee {
			s.alert(AtRisk, "workers", fmt.Sprintf("No referee of cell %d runs the engine %s, which has workers there.", cell, engine),
				"A cheat among them cannot be convicted, and they get no jobs unless two operators run it.",
				"Start a referee on that build in that cell, or have them move to one that has a referee there.")
		}
	}
}

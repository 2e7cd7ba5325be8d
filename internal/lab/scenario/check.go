package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

func (s *Scenario) check() error {
	var errs []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	n := s.Network
	need(s.WarmupS >= 0 && s.DurationS > 0 && s.WindowS > 0, "duration_s and window_s must be above 0, and warmup_s not below")
	need(s.MergedSegments > 0, "merged_segments must be above 0")
	need(n.Gateways >= 2, "network.gateways must be at least 2, since two hold each segment")
	need(n.Ledgers > 0 && n.PlaylistGroups > 0 && n.RefereeSlots > 0 && n.Referees >= 0, "network needs ledgers, playlist_groups and referee_slots above 0")
	hasEncoders := s.RealVideo() || s.hasExternalChannels()
	need(n.Ingests == 0 || n.Ingests > 0 && hasEncoders, "network.ingests must be 0, or more with channels that are external or of real video, since only those have encoders")
	need(n.MTU >= 1280 && n.MTU <= 65535, "network.mtu must be from 1280 to 65535")
	need(len(s.Service.Ms) == len(proof.DefaultLadder()), "service.ms needs %d times, one for each rendition", len(proof.DefaultLadder()))
	need(s.Settings.CheckPercent >= 5 && s.Settings.CheckPercent <= 100, "settings.check_percent must be from 5 to 100")
	need(s.Settings.LowLatencyShare >= 0 && s.Settings.LowLatencyShare <= 1, "settings.low_latency_share must be from 0 to 1")
	need(s.Operators.Count > 0, "operators.count must be above 0")
	need(s.Viewers.Crowd >= 0 && s.Viewers.CrowdFromS >= 0, "viewers.crowd and crowd_from_s cannot be negative")
	need(s.Viewers.Count >= 0 && s.Viewers.HotShare >= 0 && s.Viewers.HotShare <= 1, "viewers needs a count from 0 up, and a hot_share from 0 to 1")
	need(s.Observer.RedialS >= 0, "observer.redial_s cannot be negative; 0 makes it as patient as a player")
	need(s.Squeeze.Cores == 0 || s.Squeeze.Cores > 0 && s.Squeeze.ForS > 0 && len(s.CPUs) == 0, "squeeze needs cores and for_s above 0, and no cpus")
	need(len(s.Channels) > 0, "channels has no group")
	for name, g := range s.Accounts {
		need(g.Count > 0 && g.DepositS >= 0 && g.ReserveS >= 0, "accounts.%s needs a count above 0, and no negative funds", name)
	}
	for name, g := range s.Channels {
		_, ok := s.Accounts[g.Accounts]
		need(ok, "channels.%s.accounts: there is no group of accounts named %q", name, g.Accounts)
		need(g.Count > 0, "channels.%s.count must be above 0; null removes a group", name)
		need(g.SegmentMs.low >= 100 && g.SegmentMs.high <= proof.MaxDurationMs, "channels.%s.segment_ms must be from 100 to %d", name, proof.MaxDurationMs)
		need(g.Cost.low > 0 && g.Bytes.low > 0, "channels.%s needs cost and bytes above 0", name)
		need(!g.LifeS.set || g.LifeS.low > 0, "channels.%s.life_s must be above 0", name)
		need(g.AwayS.low >= 0, "channels.%s.away_s must not be below 0", name)
		for _, gateway := range g.Gateways {
			need(gateway >= 1 && gateway <= n.Gateways, "channels.%s.gateways: there is no gateway %d", name, gateway)
		}
	}
	for name, g := range s.Workers {
		need(g.Count >= 0 && g.Operators >= 0 && g.NewKeys >= 0, "workers.%s has a count below 0", name)
		need(g.Slots.low >= 1 && g.Speed.low > 0, "workers.%s needs slots and speed above 0", name)
		need(!g.Cores.set || g.Cores.low >= 1, "workers.%s.cores must be at least 1; null gives it one for each slot", name)
		g.checkMisbehaviour(name, need)
		_, owns := s.Accounts[g.Owns]
		need(owns == (g.Strategy == Drain), "workers.%s: the strategy drain needs owns to name a group of accounts, and no other takes it", name)
		need(slices.Contains(strategies, g.Strategy), "workers.%s.strategy: %q is not one of %v", name, g.Strategy, strategies)
	}
	for name, g := range s.Faults {
		need(len(g.Do) > 0 && len(g.On) > 0, "faults.%s needs do and on", name)
		need(!g.EveryS.set || !g.GapS.set, "faults.%s has both every_s and gap_s", name)
		need(g.ForS.low >= 0 && g.InTurnS >= 0 && (!g.EveryS.set || g.EveryS.low > 0) && (!g.GapS.set || g.GapS.low > 0), "faults.%s needs times above 0", name)
		need(slices.Contains(g.Do, Cut) == (len(g.From) > 0), "faults.%s: cut needs from, and no other fault takes it", name)
		need(g.Direction == "" || slices.Contains(directions, g.Direction), "faults.%s.direction: %q is not one of %v", name, g.Direction, directions)
		need(slices.Contains(g.Do, Cut) || g.Direction != In && g.Direction != Out, "faults.%s: only cut takes a direction", name)
		if slices.Contains(g.Do, MuteGroup) {
			groups := s.Network.PlaylistGroups
			need(g.RaftGroup >= 0 && g.RaftGroup <= groups, "faults.%s.raft_group must be 0 for the money group, or from 1 to %d for a playlist group", name, groups)
		}
		for _, do := range []Action{MuteGroup, HideMoney} {
			for _, on := range g.On {
				onLedger := on == MoneyLeader || strings.HasPrefix(strings.TrimPrefix(on, "all-"), RoleLedger)
				need(onLedger || !slices.Contains(g.Do, do), "faults.%s: %s is only for ledger nodes, and not for %q", name, do, on)
			}
		}
		for _, do := range g.Do {
			need(slices.Contains(actions, do), "faults.%s.do: %q is not one of %v", name, do, actions)
		}
	}
	s.checkCells(need)
	s.checkVideo(need)
	s.checkDemand(need)
	s.checkStore(need)
	s.checkMishaps(need)
	s.checkTargets(need)
	return errors.Join(errs...)
}

func (s *Scenario) hasExternalChannels() bool {
	for _, g := range s.Channels {
		if g.External {
			return true
		}
	}
	return false
}

package money

import (
	"bytes"
	"cmp"
	"net"
	"net/url"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	maxGateways = 10_000
	maxAddress  = 512
	// rememberedIncarnations lets a gateway that is draining finish its books beside its successor.
	rememberedIncarnations = 16
	absentAfter            = 30 * time.Second
	// supersededAfter is how many rounds the newest incarnation may be silent while an older one reports.
	supersededAfter = 3
)

type gateway struct {
	*pb.Gateway
	incarnations []*moneyv1.Runs_Run
}

func (g *gateway) incarnation(key []byte) *moneyv1.Runs_Run {
	for _, incarnation := range g.incarnations {
		if bytes.Equal(incarnation.Start.Run, key) {
			return incarnation
		}
	}
	return nil
}

// findRun returns the incarnation that has a key, of any gateway, or nil.
func (s *membership) findRun(key []byte) *moneyv1.Runs_Run {
	for _, g := range s.gateways {
		if run := g.incarnation(key); run != nil {
			return run
		}
	}
	return nil
}

func (s *membership) checkIncarnation(name string, key []byte) error {
	if g := s.gateways[name]; g == nil || g.incarnation(key) == nil {
		return Refuse(Denied, "key %.32x is not a recent run of gateway %q; start the run first", key, name)
	}
	return nil
}

func checkAddresses(r *pb.StartRunRequest) error {
	if _, _, err := net.SplitHostPort(r.LinkAddress); err != nil || len(r.LinkAddress) > maxAddress {
		return Refuse(Invalid, "the gateway's link address %.80q is not a host:port", r.LinkAddress)
	}
	if u, err := url.Parse(r.Url); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || len(r.Url) > maxAddress {
		return Refuse(Invalid, "the gateway's URL %.80q is not an http or https URL", r.Url)
	}
	if max(len(r.IngestHost), len(r.CdnUrl), len(r.HttpsUrl)) > maxAddress {
		return Refuse(Invalid, "the gateway's ingest host, CDN URL and HTTPS URL may each have at most %d bytes", maxAddress)
	}
	return nil
}

func (s *membership) startIncarnation(name string, r *pb.StartRunRequest) error {
	if err := cmp.Or(s.checkNewKey("run", r.Run), checkAddresses(r), s.checkServed(r.Cell), s.checkCell(r.Cell)); err != nil {
		return err
	}
	g := s.gateways[name]
	if g != nil && g.incarnation(r.Run) != nil {
		return nil
	}
	if s.findRun(r.Run) != nil {
		return Refuse(Taken, "key %x is a run of another gateway; make a new key at each start", r.Run)
	}
	if g == nil {
		if len(s.gateways) >= maxGateways {
			return Refuse(Full, "the ledger has its limit of %d gateway names; reuse one", maxGateways)
		}
		g = &gateway{Gateway: &pb.Gateway{Name: name}}
		s.gateways[name] = g
	}
	if len(g.incarnations) == rememberedIncarnations {
		quietest := slices.MinFunc(g.incarnations, func(a, b *moneyv1.Runs_Run) int { return cmp.Compare(a.Heard, b.Heard) })
		g.incarnations = slices.DeleteFunc(g.incarnations, func(incarnation *moneyv1.Runs_Run) bool { return incarnation == quietest })
	}
	run := &moneyv1.Runs_Run{Start: r, Heard: s.round}
	if s.since(version7) {
		run.OwesFrom = 1
	}
	if s.since(version.V8) { // It may make tickets void before its first report.
		run.Unsettled = s.round + 1
	}
	g.incarnations = append(g.incarnations, run)
	s.announce(g, r)
	return nil
}

// announce makes an incarnation the one that workers and other gateways are sent to.
func (s *membership) announce(g *gateway, start *pb.StartRunRequest) {
	g.Run, g.LinkAddress, g.Url, g.Absent = start.Run, start.LinkAddress, start.Url, false
	g.RtmpPort, g.SrtPort, g.RtmpsPort = start.RtmpPort, start.SrtPort, start.RtmpsPort
	g.IngestHost, g.CdnUrl, g.HttpsUrl = start.IngestHost, start.CdnUrl, start.HttpsUrl
	g.Cell, g.Left = start.Cell, false
	s.markPresent(g.Name)
	s.feed.touch(g.Gateway)
}

func (s *membership) markPresent(name string) {
	if at, found := slices.BinarySearch(s.present, name); !found {
		s.present = slices.Insert(s.present, at, name)
	}
}

// markAbsentees counts no silence from before the round in which a gateway's cell was last cut off.
func (s *membership) markAbsentees(cutOff map[uint32]uint64) {
	limit := roundsIn(s.rules, absentAfter)
	s.present = slices.DeleteFunc(s.present, func(name string) bool {
		g := s.gateways[name]
		if g.Absent = s.round-max(g.incarnation(g.Run).Heard, cutOff[g.Cell]) > limit; g.Absent {
			s.feed.touch(g.Gateway)
		}
		return g.Absent
	})
}

func (s *membership) gatewaysNamed(names []string) []*pb.Gateway {
	gateways := make([]*pb.Gateway, len(names))
	for i, name := range names {
		gateways[i] = s.gateways[name].Gateway
	}
	return gateways
}

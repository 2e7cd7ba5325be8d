package peers

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// An answer is believed for answerLife. A channel is referred to the same gateway until it has not asked for referralLife.
	answerLife, referralLife = 5 * time.Second, 30 * time.Second
	// A channel that is on air is advised to move only to a gateway with room for ample more, and only one in each adviseEvery.
	ample, adviseEvery = 4, 500 * time.Millisecond
)

// A survey holds what other gateways have said of their room.
type survey struct {
	mu sync.Mutex
	// answers is by the gateway's URL.
	answers map[string]answer
	// far has those of them that are in another region.
	far map[string]bool
	// referrals is by channel. An uploader asks again with each file, and each change of gateway would start a new broadcast.
	referrals map[string]referral
	// advisedAt is when a channel was last advised to move for a missing rendition.
	advisedAt time.Time
	// moves is by channel.
	moves   map[string]*move
	episode episode
}

func newSurvey() *survey {
	return &survey{answers: map[string]answer{}, far: map[string]bool{}, referrals: map[string]referral{}, moves: map[string]*move{}}
}

type answer struct {
	headroom, channels int
	used               float64
	avoided            bool
	delay              time.Duration
	ration             ration.Report
	evicted            []string
	at                 time.Time
}

type referral struct {
	url string
	at  time.Time
}

// emptiest counts one more channel at the gateway that has the fewest, of those that suit and have so much headroom, and returns it. A far one is the last resort.
// So the channels of a gateway that stops go to the one that has just restarted, and do not pile up on those whose turn is to come.
//
// Headroom is for new broadcasts, which an idle gateway lets in by small steps. So for one of a gateway's own channels, which
// is on air, any headroom will do where there are under half as many.
func (s *survey) emptiest(least, own int, suits func(answer) bool) (url string) {
	var best answer
	for other, a := range s.answers {
		hasRoom := a.headroom >= least || a.headroom > 0 && 2*a.channels < own
		if hasRoom && suits(a) && (url == "" || s.far[url] && !s.far[other] || s.far[url] == s.far[other] && a.channels < best.channels) {
			url, best = other, a
		}
	}
	if best.channels++; 2*best.channels >= own {
		best.headroom--
	}
	if url != "" {
		s.answers[url] = best
	}
	return url
}

func anyGateway(answer) bool { return true }

func isNotAvoided(a answer) bool { return !a.avoided }

// pick returns a gateway for a channel, and whether any has answered.
func (s *survey) pick(now time.Time, channel string, own int) (url string, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if url = s.referrals[channel].url; s.answers[url].at.IsZero() {
		if url = s.emptiest(1, own, isNotAvoided); url == "" {
			url = s.emptiest(1, own, anyGateway)
		}
	}
	s.referrals[channel] = referral{url, now}
	return url, len(s.answers) > 0
}

// advise returns a gateway with ample room, or "".
func (s *survey) advise(now time.Time, own int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.advisedAt) < adviseEvery {
		return ""
	}
	s.advisedAt = now
	return s.emptiest(ample, own, isNotAvoided)
}

// note takes a gateway's answer. One that is in trouble has none.
func (s *survey) note(now time.Time, url string, r *vitals.Readiness) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case r == nil || !r.Money || !r.Copy || !r.Workers:
		delete(s.answers, url)
	default:
		s.answers[url] = answer{r.Headroom, r.Channels, r.Used, r.Avoided, time.Duration(r.WaitMs) * time.Millisecond, r.Ration, r.Evicted, now}
	}
}

func (s *survey) noteDistance(url string, far bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.far, url); far {
		s.far[url] = true
	}
}

// reports returns what the gateways that have lately answered ask of their workers, and whom they have evicted.
func (s *survey) reports() (reports []ration.Report, evicted []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.answers {
		reports, evicted = append(reports, a.ration), append(evicted, a.evicted...)
	}
	return reports, evicted
}

func (s *survey) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.answers, func(_ string, a answer) bool { return now.Sub(a.at) > answerLife })
	maps.DeleteFunc(s.referrals, func(_ string, r referral) bool { return now.Sub(r.at) > referralLife })
	maps.DeleteFunc(s.moves, func(_ string, m *move) bool { return now.Sub(m.at) > leftAloneFor })
}

func (w *Watch) pick(channel string) (url string, known bool) {
	if w.Draining() {
		return w.survey.pick(time.Now(), channel, w.Channels())
	}
	return w.survey.pick(time.Now(), channel, 0) // It may be a new one.
}

// Elsewhere returns the base URL of a gateway that has room for a channel, or "" if none is known.
func (w *Watch) Elsewhere(channel string) string {
	url, _ := w.pick(channel)
	return url
}

// Advise returns the base URL of a gateway that a channel which lacks renditions here should move to, or "".
func (w *Watch) Advise() string { return w.survey.advise(time.Now(), w.Channels()) }

// Refer adds to a refusal what is known of other gateways.
func (w *Watch) Refer(channel string, refusal error) error {
	if url, known := w.pick(channel); known || len(w.Registry.Gateways()) == 1 {
		return &ingest.Referral{Err: refusal, URL: url}
	}
	return refusal
}

// Of implements ingest.Successors. A gateway that has only just started may have no answer yet.
func (w *Watch) Of(ctx context.Context, channel string) ingest.Successor {
	ctx, cancel := context.WithTimeout(ctx, 2*askEvery+askTimeout)
	defer cancel()
	base, known := w.pick(channel)
	for !known && len(w.others()) > 0 && pace.Sleep(ctx, askEvery/5) {
		base, known = w.pick(channel)
	}
	next := ingest.Successor{URL: base, OwnHost: hostOf(w.URL)}
	for _, peer := range w.others() {
		if peer.GetUrl() == base {
			next.SharedHost = peer.GetIngestHost()
			next.RTMP, next.RTMPS = addressOf(base, peer.GetRtmpPort()), addressOf(base, peer.GetRtmpsPort())
		}
	}
	return next
}

// addressOf returns "" for a port that is turned off.
func addressOf(base string, port uint32) string {
	if port == 0 {
		return ""
	}
	return net.JoinHostPort(hostOf(base), fmt.Sprint(port))
}

func hostOf(base string) string {
	if parsed, err := url.Parse(base); err == nil {
		return parsed.Hostname()
	}
	return ""
}

package ingest

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// This file is the one way by which the cause of a gap or a refusal reaches the encoder, the log and the channel's status.

const (
	// A cause that lasts is told again every repeatEvery, and stays in the status for troubleAge after it was last seen.
	repeatEvery = 10 * time.Second
	troubleAge  = 10 * time.Minute
	// maxCauseBytes bounds a cause's text, since it may quote a peer.
	maxCauseBytes = 400
	// keptCauses is how many different ones are kept for a channel.
	keptCauses = 8
)

// ErrGap marks the cause of a segment that was taken, and is listed as a gap.
var ErrGap = errors.New("a segment became a gap")

// Gap returns the error of a gap with this cause. Its HTTP status is that of ErrUnavailable.
func Gap(cause string) error { return fmt.Errorf("%w: %s", ErrGap, cause) }

// CauseLateInput is that of a gap which the playlist had before any gateway had the segment. All other gaps are the network's.
const CauseLateInput = "it did not reach a gateway that could list it within 6 s; check the encoder's uplink"

// ErrDamage is reported for a stream that goes on with pictures that are wrong or missing.
var ErrDamage = errors.New("part of the video arrived damaged or not at all, and is concealed; check the encoder and its uplink")

// lateTrack is the damage of a track that came after its time had been listed.
func lateTrack(audio bool) error {
	if audio {
		return Reword(ErrDamage, "the audio came seconds behind the video, so it is played late, and the picture is held until it has caught up; send the tracks interleaved")
	}
	return Reword(ErrDamage, "the video came seconds behind the audio, and the last picture was listed in its place; send the tracks interleaved, and a source that pauses with no lookahead (for x264, -tune zerolatency)")
}

// IsRefusal is false for the causes that cost a stream nothing but pictures or a segment that was taken.
func IsRefusal(cause error) bool { return !errors.Is(cause, ErrGap) && !errors.Is(cause, ErrDamage) }

// ReportResult reports what was amiss with a segment that was decided, if anything.
func (s *Server) ReportResult(channel string, r Result) {
	switch {
	case r.Gap:
		s.Report(channel, Gap(r.Cause))
	case r.Cause != "":
		s.Report(channel, fmt.Errorf("%w in some renditions: %s", ErrGap, r.Cause))
	case r.Concealed:
		s.Report(channel, ErrDamage)
	}
}

// troubleLog keeps an overload of many channels from filling the log.
var troubleLog = rate.NewLimiter(20, 200)

// A Trouble is the newest cause of a channel's gaps or refusals.
type Trouble struct {
	// Kind is "gap", "late-input", "damage", "broke-off", or the code of a refusal.
	Kind, Cause string
	// Count is how often it has happened since the cause was another, and At when it last did.
	Count int
	At    time.Time

	told time.Time
	// earlier has the last few other causes, newest first. It is never changed in place.
	earlier []Trouble
}

// Troubles keeps each channel's newest Trouble. Its zero value is ready.
type Troubles struct {
	// Frames has what was dropped, whether or not that is a trouble.
	Frames FrameCounts
	// outbox is nil unless Forward has been called.
	outbox *HealthOutbox

	mu       sync.Mutex
	channels map[string]Trouble
	pruned   time.Time
}

// Report gives the cause of a gap or a refusal to the log, to the channel's status, and to the encoder that is on air, if its
// protocol can carry one. The channel must be one that Authorize returned. Whatever a Pipeline refuses is reported for it.
func (s *Server) Report(channel string, cause error) {
	if errors.Is(cause, ErrMoved) || !s.Troubles.note(channel, cause, "a channel has trouble") {
		return
	}
	if r := s.onAirFor(channel); r != nil {
		r.encoder.tell(cause)
	}
}

// Note is Report for a sender that is told by its reply. An encoder that is on air is not told, since it is another.
func (s *Server) Note(channel string, cause error) {
	s.Troubles.note(channel, cause, "a channel has trouble")
}

// TurnAway counts and reports a connection that is refused. A broadcast that is on air is not told, since it is another's.
func (s *Server) TurnAway(r Request, cause error) {
	const message = "broadcast refused"
	countRefusal(cause)
	if r.Channel != "" {
		s.Troubles.note(r.Channel, cause, message, "protocol", r.Protocol, "remote", r.Remote)
		return
	}
	refusalLog.Do(func() { slog.Warn(message, "protocol", r.Protocol, "remote", r.Remote, "cause", withoutKeys(cause)) })
}

// refusalLog keeps unauthenticated peers from filling the log.
var refusalLog = rate.Sometimes{First: 20, Interval: time.Second}

// note keeps a cause, and logs it if it is news, which it reports.
func (t *Troubles) note(channel string, cause error, message string, details ...any) (news bool) {
	text, kind := fmt.Sprintf("%.*s", maxCauseBytes, withoutKeys(cause)), kindOf(cause).code
	switch {
	case errors.Is(cause, ErrGap) && strings.HasSuffix(text, CauseLateInput): // Only a cause's words cross the links.
		kind = "late-input"
	case errors.Is(cause, ErrGap):
		kind = "gap"
	case errors.Is(cause, ErrDamage):
		kind = "damage"
	case !errors.Is(cause, kindOf(cause).err):
		kind = "broke-off" // Nobody refused it: the sender's connection failed.
	}
	happened := Trouble{Kind: kind, Cause: text, Count: 1}
	t.outbox.addTrouble(channel, happened)
	count, news := t.record(channel, happened)
	if news && troubleLog.Allow() {
		slog.Warn(message, append([]any{"channel", channel, "kind", kind, "cause", text, "count", count}, details...)...)
	}
	return news
}

// record keeps a trouble that has just happened. It returns how often its cause has by now, and whether that is news.
func (t *Troubles) record(channel string, happened Trouble) (count int, news bool) {
	now, text, kind := time.Now(), happened.Cause, happened.Kind
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.channels == nil {
		t.channels = map[string]Trouble{}
	}
	t.prune(now)
	last := t.channels[channel]
	if last.Cause != text {
		earlier := slices.DeleteFunc(last.history(now), func(old Trouble) bool { return old.Cause == text })
		last = Trouble{Kind: kind, Cause: text, earlier: earlier[:min(len(earlier), keptCauses-1)]}
	}
	if news = now.Sub(last.told) >= repeatEvery; news {
		last.told = now
	}
	last.Count, last.At = last.Count+happened.Count, now
	t.channels[channel] = last
	return last.Count, news
}

func (t *Troubles) prune(now time.Time) {
	if now.Sub(t.pruned) >= repeatEvery {
		maps.DeleteFunc(t.channels, func(_ string, old Trouble) bool { return now.Sub(old.At) > troubleAge })
		t.pruned = now
	}
}

// Recent returns the troubles of the last 10 minutes, by channel.
func (t *Troubles) Recent() map[string]Trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.prune(time.Now())
	return maps.Clone(t.channels)
}

// Of returns one channel's different causes of the last 10 minutes, newest first.
func (t *Troubles) Of(channel string) []Trouble {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.channels[channel].history(time.Now())
}

func (t Trouble) history(now time.Time) []Trouble {
	all := append([]Trouble{t}, t.earlier...)
	all[0].earlier = nil
	return slices.DeleteFunc(all, func(old Trouble) bool { return now.Sub(old.At) > troubleAge })
}

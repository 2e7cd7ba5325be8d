// Package gatelink is the link between whoever holds RTMP and SRT encoders, and the gateways. Its client is an
// ingest.Pipeline that outlives any one gateway. It runs in `tombola ingest`, and in a gateway that has such ports itself.
//
// The link is HTTP/1.1 over mutual TLS, on a gateway's link port. Segments travel as a publisher's do, unsigned.
// All else is a call with JSON both ways, so either end skips fields that it does not know.
package gatelink

import (
	"errors"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Prefix begins the path of each of the link's requests.
	Prefix = "/ingest"
	// encoderScheme begins a segment's Authorization header. The encoder's ingest.Request follows, as JSON.
	encoderScheme = "Encoder "
)

// A call has the types of a question and its answer. Its value is its path.
type call[Question, Answer any] string

type nothing struct{}

// The first few are the methods of ingest.Pipeline.
const (
	callAuthorize    call[ingest.Request, authorized]                  = "/call/authorize"
	callPassphrase   call[string, string]                              = "/call/passphrase"
	callAdmit        call[start, uint64]                               = "/call/admit"
	callPreview      call[preview, nothing]                            = "/call/preview"
	callStart        call[start, started]                              = "/call/start"
	callEnd          call[end, nothing]                                = "/call/end"
	callReadPlaylist call[string, outline]                             = "/call/playlist"
	callAbort        call[[]byte, nothing]                             = "/call/abort"
	callWelcome      call[string, nothing]                             = "/call/welcome"
	callHealth       call[map[string]ingest.HealthNews, nothing]       = "/call/health"
	callCheckIn      call[CheckIn, checkedIn]                          = "/call/check-in"
	callRelay        call[ingest.SessionRequest, ingest.SessionAnswer] = "/call/relay"
)

// IsCheckIn reports whether a request only says that an ingest process is alive.
func IsCheckIn(r *http.Request) bool { return r.URL.Path == Prefix+string(callCheckIn) }

// IsKeptSource reports whether a request brings the source of a segment that was not listed.
func IsKeptSource(r *http.Request) bool { return r.URL.Path == Prefix+push.PathKeep }

// An envelope is a call's body.
type envelope[Question any] struct {
	// Channel is the one whose route the call takes.
	Channel  string   `json:"channel"`
	Question Question `json:"question"`
}

type authorized struct {
	Channel string `json:"channel"`
	// Suspension, if set, refuses a key that is good.
	Suspension string `json:"suspension,omitempty"`
}

// A start is an ingest.Start, with the fields that JSON cannot carry as they are.
type start struct {
	ingest.Start
	// Age is how long ago the encoder connected, and FlawCode names the kind of its Flaw.
	Age      time.Duration `json:"age_ns"`
	FlawCode string        `json:"flaw,omitempty"`
}

var flaws = map[string]error{"no-keyframe": ingest.ErrNoKeyframe, "heavy-start": ingest.ErrHeavyStart, "needs-whole": ingest.ErrNeedsWhole}

func packStart(s ingest.Start) start {
	packed := start{Start: s, Age: time.Since(s.Came.At)}
	for code, flaw := range flaws {
		if errors.Is(s.Flaw, flaw) {
			packed.FlawCode = code
		}
	}
	return packed
}

// unpack dates the encoder by when the call came.
func (s start) unpack(came ingest.Arrival) ingest.Start {
	s.Came, s.Flaw, s.Delegated = came, flaws[s.FlawCode], true
	s.Came.At = came.At.Add(-s.Age)
	return s.Start
}

type started struct {
	Broadcast playview.Broadcast `json:"broadcast"`
	// Stale stands for playview.ErrStale.
	Stale bool `json:"stale,omitempty"`
	// KeepTerms are those of an ingest.Keeper.
	KeepTerms string `json:"keep_terms,omitempty"`
}

type preview struct {
	// Header is an encoded proof.Header.
	Header []byte `json:"header"`
	First  []byte `json:"first"`
	// Ms is 0 unless First is all of the segment.
	Ms     uint32 `json:"ms,omitempty"`
	Frames uint32 `json:"frames,omitempty"`
}

// An outline is as much of a playlist as a new broadcast needs: whether another is on air, how far it has come, and with which tracks.
type outline struct {
	Ended   bool           `json:"ended"`
	First   proof.Position `json:"first"`
	Entries []outlineEntry `json:"entries"`
}

type outlineEntry struct {
	Time          uint64             `json:"time"`
	DurationMs    uint32             `json:"duration_ms"`
	Discontinuity bool               `json:"discontinuity"`
	Renditions    []outlineRendition `json:"renditions"`
}

type outlineRendition struct {
	Width  uint16 `json:"width"`
	Codecs string `json:"codecs"`
}

func outlineOf(view *playview.View) outline {
	o := outline{Ended: view.Ended, First: view.First}
	for _, e := range view.Entries {
		entry := outlineEntry{Time: e.Time, DurationMs: e.DurationMs, Discontinuity: e.Discontinuity}
		for _, r := range e.Renditions {
			entry.Renditions = append(entry.Renditions, outlineRendition{r.Width, r.Codecs})
		}
		o.Entries = append(o.Entries, entry)
	}
	return o
}

func (o outline) view() *playview.View {
	view := &playview.View{Ended: o.Ended, First: o.First}
	for _, e := range o.Entries {
		entry := playview.Entry{DurationMs: e.DurationMs, Discontinuity: e.Discontinuity, Listing: playview.Listing{Time: e.Time}}
		for _, r := range e.Renditions {
			entry.Renditions = append(entry.Renditions, playview.Rendition{Width: r.Width, Codecs: r.Codecs})
		}
		view.Entries = append(view.Entries, entry)
	}
	return view
}

type end struct {
	Channel   string         `json:"channel"`
	Broadcast uint64         `json:"broadcast"`
	Next      proof.Position `json:"next"`
}

// A CheckIn is what an ingest process says of itself every second, for `tombola status`.
type CheckIn struct {
	// Run tells apart two processes of one name, as during a hand-over.
	Run      string `json:"run"`
	Encoders int    `json:"encoders"`
	// SleptMs is how long it has been paused, in all.
	SleptMs  int64          `json:"slept_ms,omitempty"`
	Location zones.Location `json:"location,omitzero"`
	// Answers are to the requests that the last check-in was given.
	Answers map[string]ingest.SessionAnswer `json:"answers,omitempty"`
}

type checkedIn struct {
	// Version is the highest that both ends know.
	Version uint32 `json:"version"`
	// Requests have come to other processes, for sessions of this one.
	Requests map[string]ingest.SessionRequest `json:"requests,omitempty"`
}

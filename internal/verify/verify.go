// Package verify watches a channel as a viewer would, and checks each segment's proof.
//
// It trusts only the network's key. What it expects comes from the URL and from a segment's
// place in the playlist, never from the proof.
package verify

import (
	"context"
	"fmt"
	"net/url"
	"path"
	"strings"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/proof"
)

// Options say what to check.
type Options struct {
	// URL is a multivariant playlist, or one rendition's.
	URL     string
	Network proof.Key
	// Segments is how many to check of each rendition. Gaps do not count.
	Segments int
	// Now stands in for this machine's clock, if set.
	Now func() time.Time
}

// A Report says what passed. After an error, it covers what passed before it.
type Report struct {
	Channel    string      `json:"channel"`
	Renditions []Rendition `json:"renditions"`
	// Liveness and AgeSeconds judge the newest segments, once all have passed.
	Liveness   Liveness `json:"liveness,omitempty"`
	AgeSeconds *float64 `json:"age_seconds,omitempty"`
}

// A Rendition is the part of a Report for one media playlist.
type Rendition struct {
	Name     string    `json:"name"`
	Segments []Segment `json:"segments"`
	Gaps     int       `json:"gaps"`
	// Withdrawn has the positions at which a segment or a part answered 410. They are not counted as checked.
	Withdrawn []proof.Position `json:"withdrawn,omitempty"`
	// Parts counts those of a low-latency playlist that passed.
	Parts int `json:"parts,omitempty"`
}

// A Segment is one that passed, and who vouched for it.
type Segment struct {
	Position    proof.Position `json:"position"`
	Bytes       int            `json:"bytes"`
	Broadcaster proof.Key      `json:"broadcaster"`
	// Delegated says that the gateway signed the source, with the broadcaster's leave.
	Delegated bool `json:"delegated"`
	// Slate says that the gateway made it, while no sender was connected.
	Slate bool  `json:"slate,omitempty"`
	Cues  []Cue `json:"cues,omitempty"`
	// Worker is zero for the source and the audio. MadeAs names the rendition that a substitute was made for.
	Worker  proof.Key `json:"worker"`
	MadeAs  string    `json:"made_as,omitempty"`
	Gateway string    `json:"gateway"`
	// Time is when the first frame reached the source's signer, by its clock. A proof of version 1 has none.
	Time time.Time `json:"time,omitzero"`

	checked time.Time
}

func (s Segment) maker() string {
	switch {
	case s.Slate:
		return "a slate"
	case s.Worker == proof.Key{}:
		return "no worker"
	case s.MadeAs != "":
		return fmt.Sprintf("worker %.8s, as %s", s.Worker, s.MadeAs)
	}
	return fmt.Sprintf("worker %.8s", s.Worker)
}

// String gives a line for each segment.
func (r Report) String() string {
	var b strings.Builder
	for _, rendition := range r.Renditions {
		for _, s := range rendition.Segments {
			how := "signed by"
			if s.Delegated {
				how = "delegated by"
			}
			fmt.Fprintf(&b, "ok  %s %s #%d  %d bytes  %s %.8s  %s  sealed by %s",
				r.Channel, rendition.Name, s.Position, s.Bytes, how, s.Broadcaster, s.maker(), s.Gateway)
			if !s.Time.IsZero() {
				b.WriteString(s.Time.Format("  captured 2006-01-02T15:04:05.000Z"))
			}
			for _, c := range s.Cues {
				b.WriteString("  " + c.Kind)
			}
			b.WriteByte('\n')
		}
		if rendition.Parts > 0 {
			fmt.Fprintf(&b, "ok  %s %s  parts: %d\n", r.Channel, rendition.Name, rendition.Parts)
		}
		for _, position := range rendition.Withdrawn {
			fmt.Fprintf(&b, "--  %s %s #%d  withdrawn, as the server says\n", r.Channel, rendition.Name, position)
		}
		if rendition.Gaps > 0 {
			fmt.Fprintf(&b, "--  %s %s  gaps: %d\n", r.Channel, rendition.Name, rendition.Gaps)
		}
	}
	return b.String()
}

// Run checks the newest segments of each rendition, and waits for more if there are too few. It checks every part that is listed meanwhile.
// Its error names the first segment that fails, and why.
func Run(ctx context.Context, opts Options) (Report, error) {
	if opts.Segments < 1 {
		return Report{}, fmt.Errorf("cannot check %d segments; ask for at least one", opts.Segments)
	}
	if opts.Now == nil {
		opts.Now = time.Now
	}
	start, err := url.Parse(opts.URL)
	if err != nil || start.Host == "" || path.Ext(start.Path) != ".m3u8" {
		return Report{}, fmt.Errorf("%q is not a playlist's URL, such as http://HOST/hls/CHANNEL/index.m3u8", opts.URL)
	}
	report := Report{Channel: path.Base(path.Dir(start.Path))}
	playlists, err := mediaPlaylists(ctx, start)
	if err != nil {
		return report, err
	}
	report.Renditions = make([]Rendition, len(playlists))
	group, ctx := errgroup.WithContext(ctx)
	for i, u := range playlists {
		f := follower{Options: opts, channel: report.Channel, playlist: u, result: &report.Renditions[i]}
		name := strings.TrimSuffix(strings.TrimSuffix(path.Base(u.Path), ".m3u8"), ".ll")
		f.result.Name, f.forChromium = strings.CutSuffix(name, ".chromium")
		group.Go(func() error { return f.follow(ctx) })
	}
	if err = group.Wait(); err == nil {
		report.judge()
	}
	return report, err
}

func mediaPlaylists(ctx context.Context, start *url.URL) ([]*url.URL, error) {
	got, err := get(ctx, start, maxPlaylistBytes)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(string(got.body), "#EXT-X-STREAM-INF") {
		return []*url.URL{start}, nil
	}
	var index m3u8.Multivariant
	if err := index.Unmarshal(got.body); err != nil {
		return nil, fmt.Errorf("%s is not a playlist: %w", start, err)
	}
	if err := checkLines(start, got.body, indexLines, len(index.Variants)); err != nil {
		return nil, err
	}
	if len(index.Variants) > proof.MaxRenditions {
		return nil, fmt.Errorf("%s lists %d renditions; a channel has at most %d", start, len(index.Variants), proof.MaxRenditions)
	}
	var playlists []*url.URL
	for _, v := range index.Variants {
		u, err := resolve(got.from, v.URI)
		if err != nil {
			return nil, err
		}
		playlists = append(playlists, u)
	}
	return playlists, nil
}

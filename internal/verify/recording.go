package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxManifestBytes, maxPageBytes = 4 << 20, 1 << 20
	// A recording is ready about a minute after its last segment, or when its channel's reconnect window closes.
	// One that stays live for longer may be an early copy.
	readyWithin = playview.MaxReconnectWindow + 3*time.Minute
)

// RecordingOptions say which recording to check.
type RecordingOptions struct {
	// Place is the URL of one of its playlists, or a folder that it was exported to.
	Place   string
	Network proof.Key
	// Segments, if set, is how many to fetch of each rendition, spread evenly. The playlists are always checked whole.
	Segments int
	// Now stands in for this machine's clock, if set.
	Now time.Time
}

// A RecordingReport says what passed.
type RecordingReport struct {
	ID       string `json:"recording"`
	Channel  string `json:"channel"`
	Recorder string `json:"recorder"`
	// Ready says that the recorder signed it as complete.
	Ready     bool      `json:"ready"`
	StartedAt time.Time `json:"started_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// Lost counts the gaps at which the live channel may have had video.
	Lost       int                 `json:"lost_segments"`
	Renditions []RecordedRendition `json:"renditions"`
	// KeptSources is set for an export that has their folder, and SourcesUnchecked for one that has not.
	KeptSources      *SourcesReport `json:"kept_sources,omitempty"`
	SourcesUnchecked bool           `json:"kept_sources_unchecked,omitempty"`
}

// A RecordedRendition counts the segments whose bytes were checked, and the gaps.
type RecordedRendition struct {
	Name     string `json:"name"`
	Segments int    `json:"segments"`
	Bytes    int64  `json:"bytes"`
	Gaps     int    `json:"gaps"`
}

// String gives a line for each rendition.
func (r RecordingReport) String() string {
	var b strings.Builder
	for _, each := range r.Renditions {
		fmt.Fprintf(&b, "ok  %s %s  %d segments  %d bytes  gaps: %d\n", r.Channel, each.Name, each.Segments, each.Bytes, each.Gaps)
	}
	b.WriteString(r.KeptSources.String())
	if r.SourcesUnchecked {
		b.WriteString("The export has no `sources` folder. If any sources were kept, it lacks them.\n")
	}
	state := "still live"
	if r.Ready {
		state = "complete"
	}
	fmt.Fprintf(&b, "%s signed it as %s, from %s to %s, with %d segments lost.\n", r.Recorder, state, r.StartedAt.Format(time.RFC3339), r.EndedAt.Format(time.RFC3339), r.Lost)
	return b.String()
}

// IsRecording reports whether a place is a recording's URL, or on this machine's disk.
func IsRecording(place string) bool {
	u, _ := recordingURL(place)
	_, err := os.Stat(place)
	return u != nil || err == nil
}

func recordingURL(place string) (u *url.URL, id string) {
	u, err := url.Parse(place)
	if err != nil || u.Host == "" || path.Ext(u.Path) != ".m3u8" {
		return nil, ""
	}
	id = path.Base(path.Dir(u.Path))
	if _, _, ok := recording.ParseID(id); !ok {
		return nil, ""
	}
	return u, id
}

// Recording checks that a recording's playlists and bytes are those that its recorder signed for, and that each segment's proof holds.
func Recording(ctx context.Context, opts RecordingOptions) (RecordingReport, error) {
	check := recordingCheck{network: opts.Network, sample: opts.Segments}
	if u, id := recordingURL(opts.Place); u != nil {
		check.startURL, check.id, check.now = u, id, cmp.Or(opts.Now, time.Now())
		check.startAt(path.Base(u.Path))
		return check.runAcrossWithdrawals(ctx)
	}
	if filepath.Ext(opts.Place) == ".m3u8" {
		check.files = filesIn(filepath.Dir(opts.Place))
		check.startAt(filepath.Base(opts.Place))
		return check.run(ctx)
	}
	check.files = filesIn(opts.Place)
	report, err := check.run(ctx)
	if err == nil {
		err = checkSourcesBeside(ctx, opts.Network, opts.Place, &report)
	}
	return report, err
}

type recordingCheck struct {
	files   Files
	network proof.Key
	// id is the recording that the user asked for. It is empty for a folder, which may hold any.
	id string
	// now is zero unless the recording may be live.
	now time.Time
	// only is the rendition to check, if not all. startURL is the playlist that the user named, if any, and startText what it brought.
	only        string
	startURL    *url.URL
	startText   []byte
	forChromium bool
	sample      int

	manifest *proof.Manifest
	entries  []proof.PageEntry
}

func (c *recordingCheck) startAt(playlist string) {
	if c.only, c.forChromium = strings.CutSuffix(strings.TrimSuffix(playlist, ".m3u8"), ".chromium"); c.only == "index" {
		c.only = ""
	}
}

func (c *recordingCheck) run(ctx context.Context) (report RecordingReport, err error) {
	if c.startURL != nil {
		got, err := get(ctx, c.startURL, maxRecordedPlaylistBytes)
		if err != nil {
			return report, err
		}
		c.files, c.startText = filesAt(got.from), got.body
	}
	if err := c.readSigned(ctx); err != nil {
		return report, err
	}
	renditions, err := c.chooseRenditions(ctx)
	var damaged failedFiles
	for i := 0; err == nil && i < len(renditions); i++ {
		var passed RecordedRendition
		if passed, err = c.checkRendition(ctx, renditions[i]); err == nil {
			report.Renditions = append(report.Renditions, passed)
		} else if errors.Is(err, recording.ErrDamaged) {
			damaged.add(err)
			err = nil
		}
	}
	err = cmp.Or(err, damaged.err())
	c.describe(&report)
	if err == nil && !report.Ready && (c.now.IsZero() || c.now.Sub(report.EndedAt) > readyWithin) {
		err = fmt.Errorf("the recording may have been cut short: it stops at %s, and its recorder has not signed that as its end", report.EndedAt.Format(time.RFC3339))
	}
	return report, err
}

func (c *recordingCheck) readManifest(ctx context.Context) error {
	data, err := c.files.read(ctx, library.ManifestFile, maxManifestBytes)
	if err != nil {
		return err
	}
	if c.manifest, err = proof.ParseManifest(data); err != nil {
		return err
	}
	if err := c.manifest.Verify(c.network); err != nil {
		return err
	}
	if c.id != "" && c.manifest.ID != c.id {
		return fmt.Errorf("the manifest is that of another recording, %q", c.manifest.ID)
	}
	return nil
}

// readSigned reads the manifest and its pages. It leaves the earlier ones if it fails.
func (c *recordingCheck) readSigned(ctx context.Context) error {
	next := *c
	if err := next.readManifest(ctx); err != nil {
		return err
	}
	next.entries = nil
	for i := range next.manifest.Pages {
		data, err := c.files.read(ctx, library.PageFile(next.manifest, i), maxPageBytes)
		if err != nil {
			return err
		}
		page, err := next.manifest.CheckPage(i, data)
		if err != nil {
			return err
		}
		next.entries = append(next.entries, page...)
	}
	*c = next
	return nil
}

func (c *recordingCheck) chooseRenditions(ctx context.Context) (recorded []string, _ error) {
	for _, e := range c.entries {
		for _, name := range e.Renditions {
			if !slices.Contains(recorded, string(name)) {
				recorded = append(recorded, string(name))
			}
		}
	}
	switch {
	case c.only == "" && len(c.entries) == 0:
		return nil, nil // It has only kept sources, and so no playlist.
	case c.only == "":
		return c.checkIndex(ctx, recorded)
	case len(recorded) > 0 && !slices.Contains(recorded, c.only):
		return nil, fmt.Errorf("the recording has no rendition %q; it has %s", c.only, strings.Join(recorded, ", "))
	}
	return []string{c.only}, nil
}

func (c *recordingCheck) describe(r *RecordingReport) {
	r.ID, r.Channel, r.Recorder, r.Ready = c.manifest.ID, c.manifest.Channel, c.manifest.Recorder.Name, c.manifest.Ready
	for _, e := range c.entries {
		if e.Time != 0 { // A gap may have no date.
			r.StartedAt, r.EndedAt = cmp.Or(r.StartedAt, dateOf(e.Time)), dateOf(e.Time+uint64(e.DurationMs))
		}
		if e.Gap == proof.GapLost {
			r.Lost++
		}
	}
}

func dateOf(unixMs uint64) time.Time { return time.UnixMilli(int64(min(unixMs, lastTime))).UTC() }

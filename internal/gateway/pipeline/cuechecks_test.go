package pipeline

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

// This file judges what the viewers of a cueStory got.

func (s *cueStory) tellIfFailed() {
	for i := 0; s.Failed() && i < len(s.shown); i++ {
		e := &s.shown[i]
		line := fmt.Sprintf("%d: broadcast %d, %d+%d ms, gap %t, in doubt %t", e.Position, e.broadcast, e.fromMs, e.DurationMs, e.Gap(), e.inDoubt)
		line += fmt.Sprintf(", %d rungs missing, decided at %d with %d waiting items", e.missingRungs, e.dueMs, len(e.due.ItemIDs))
		for _, c := range cues.BreakMarks(e.sealed) {
			line += fmt.Sprintf("; seals kind %d of %d", c.Kind, cues.SpliceOf(c).Event)
		}
		for ; len(s.said) > 0 && s.said[0].sent < e.fromMs+int(e.DurationMs); s.said = s.said[1:] {
			line += fmt.Sprint("; ", s.said[0])
		}
		s.Log(line)
	}
}

// noteEnd takes a playlist that has ended. That drops the cues that no listing could have had yet, and must end the break that is open.
func (s *cueStory) noteEnd(view *playview.View) {
	if s.endedAt == view.Next() {
		return
	}
	entries := s.shown[s.endedAt:]
	s.endedAt = view.Next()
	if s.reconnect.Window > 0 && slices.ContainsFunc(entries, func(e storyEntry) bool { return !e.Gap() }) {
		require.GreaterOrEqual(s, int64(s.nowMs-s.leftMs), s.reconnect.Window.Milliseconds(), "a playlist ends within its reconnect window")
	}
	s.excusePending(entries)
	require.Equal(s, s.checkPairs(), view.CutBreak)
}

// excusePending takes the entries of a playlist that has ended. It goes by what became of its segments, and does not ask the group what still waited.
func (s *cueStory) excusePending(entries []storyEntry) {
	// A post that came before its last chance was leased must be listed, and so must a source's item from before its position.
	lastForItems, lastForBreaks := &storyFlight{}, &storyFlight{}
	for _, e := range entries {
		hadRoom := len(e.due.Cues) < proof.MaxCues-proof.MaxSourceCues
		if e.fate == listedWhole && !e.overtakesFault && hadRoom {
			lastForItems = e.storyFlight
		}
		if !e.Gap() && !e.inDoubt && cues.Find(e.sealed, proof.BreakStart) == nil {
			lastForBreaks = e.storyFlight
		}
	}
	for _, p := range s.posts {
		if p.ms >= lastForItems.leasedMs && p.kind == proof.Metadata || p.ms >= lastForBreaks.leasedMs && p.kind == proof.BreakStart {
			s.mayLack[p.key] = true
		}
	}
	s.posts = nil
	for _, e := range entries {
		// Items keep their order, so none goes before a listing that already has some.
		overtaken := slices.ContainsFunc(entries, func(later storyEntry) bool {
			return later.position > lastForItems.position && later.dueMs < e.dueMs && later.fate == listedWhole && len(later.due.ItemIDs) > 0
		})
		for _, c := range proof.CuesOfSource(e.chunk.Data) {
			if e.fate != listedWhole && (e.position >= lastForItems.position || overtaken) {
				s.mayLack[string(c.Data)] = true
			}
		}
	}
}

func (s *cueStory) checkItems() {
	var tags []string
	for _, e := range s.shown {
		for _, c := range e.sealed {
			if c.Kind == proof.Metadata {
				require.False(s, e.Lacks(proof.DefaultLadder()), "a rung lacks an item at %d", e.Position)
				tags = append(tags, string(c.Data))
			}
		}
	}
	lastPosted := -1
	for n, text := range slices.Concat(s.postedItems, s.items) {
		tag := string(cues.TextTag("", text))
		i := slices.Index(tags, tag)
		require.True(s, i >= 0 || s.mayLack[tag], "an item is lost: %s", text)
		require.NotContains(s, tags[i+1:], tag, "an item is listed twice")
		if i >= 0 && n < len(s.postedItems) {
			require.Greater(s, i, lastPosted, "an item is out of order: %s", text)
			lastPosted = i
		}
	}
}

// checkPairs returns the break that is open.
func (s *cueStory) checkPairs() (open *cues.Break) {
	for _, e := range s.shown {
		start, end := cues.Find(e.BreakCues, proof.BreakStart), cues.Find(e.BreakCues, proof.BreakEnd)
		require.Equal(s, cues.Find(e.sealed, proof.BreakStart), start, "a start is sealed and not listed")
		if e.EndedBreak != nil {
			require.Equal(s, open, e.EndedBreak, "an end has no start")
			require.True(s, end != nil || e.inDoubt, "an end has no section at %d", e.Position)
			open = nil
		}
		if start != nil {
			require.Nil(s, open, "a start has no end")
			open = &cues.Break{Position: e.Position, UnixMs: e.Time}
		}
	}
	return open
}

// checkTimes holds each listing against the programme. Only one that was sealed in doubt may be behind that.
func (s *cueStory) checkTimes() {
	require.Nil(s, s.checkPairs(), "a break never ends")
	var open *storyEntry
	var event uint32
	listed, cutByPost := map[uint32]int{}, map[int]bool{}
	for i := range s.shown {
		e := &s.shown[i]
		middle, start := e.fromMs+int(e.DurationMs)/2, cues.Find(e.BreakCues, proof.BreakStart)
		if ms, posted := s.posted[event]; posted && open != nil && !e.Gap() && !e.inDoubt && !open.inDoubt && start == nil {
			if up := middle - open.fromMs - ms; up > 2*frameMs || up < -2*frameMs && e.broadcast == open.broadcast {
				require.Equal(s, up > 0, e.EndedBreak != nil, "a posted break has the wrong length at %d", e.Position)
			}
		}
		if e.EndedBreak != nil {
			open, event = nil, 0
		}
		if start != nil {
			open, event = e, cues.SpliceOf(*start).Event
			listed[event]++
		}
		near := func(ms int) bool { return max(ms-middle, middle-ms) <= 3*frameMs }
		meant := slices.IndexFunc(s.meant, func(b meantBreak) bool { return b.from < middle && middle <= b.to })
		unsure := slices.ContainsFunc(s.meant, func(b meantBreak) bool {
			return near(b.from) || near(b.to) || b.lastsTo > 0 && middle > min(b.from, b.to)-2000 && middle < b.lastsTo && (middle > b.to-2000) && (open == nil || slices.Contains(b.events, event))
		})
		if end := cues.Find(e.sealed, proof.BreakEnd); end != nil && e.inDoubt && s.posted[cues.SpliceOf(*end).Event] > 0 {
			cutByPost[meant] = true
		}
		_, posted := s.posted[event]
		switch {
		case e.Gap():
		case posted:
			cutByPost[meant] = cutByPost[meant] || start != nil
			require.True(s, meant < 0 || cutByPost[meant] || unsure || e.inDoubt, "a posted break hides the encoder's at %d", e.Position)
		case e.inDoubt || unsure:
		case meant < 0:
			require.Nil(s, open, "a break covers the programme at %d, %d ms", e.Position, middle)
		case !cutByPost[meant]:
			require.True(s, open != nil && (open.inDoubt || slices.Contains(s.meant[meant].events, event)), "a break is missing at %d, %d ms: %v", e.Position, middle, s.meant[meant])
			require.Greater(s, open.fromMs, s.meant[meant].from-2000, "two breaks are joined at %d", e.Position)
		}
		if start != nil && !posted && meant >= 0 && !unsure {
			require.False(s, s.meant[meant].listed && !cutByPost[meant], "a break is split at %d: %v", e.Position, s.meant[meant])
			s.meant[meant].listed = true
		}
	}
	for event := range s.posted {
		require.True(s, listed[event] == 1 || listed[event] == 0 && s.mayLack[fmt.Sprint(event)], "a posted break is listed %d times", listed[event])
	}
}

var dateRange = regexp.MustCompile(`#EXT-X-DATERANGE:ID="([^"]+)",START-DATE="[^"]+"(,DURATION)?.*\n`)

// keepsAll is a ledger that has every channel.
type keepsAll struct{}

func (keepsAll) AnnounceRecording(context.Context, *pb.AnnounceRecordingRequest) (*pb.AnnounceRecordingResponse, error) {
	return nil, nil
}

func (keepsAll) GetRetention(context.Context, *pb.GetRetentionRequest) (*pb.GetRetentionResponse, error) {
	return &pb.GetRetentionResponse{State: pb.GetRetentionResponse_STATE_CURRENT, NowUnixMs: recordingtest.Written}, nil
}

// checkRecording records the story up to the middle of its last break, and makes clips of that.
func (s *cueStory) checkRecording() {
	last, letters := 0, ""
	for i, e := range s.shown {
		if letters += map[bool]string{false: "s", true: "g"}[e.Gap()]; cues.Find(e.BreakCues, proof.BreakStart) != nil {
			last = i
		}
	}
	store := recordingtest.NewStore(s.T)
	w, video := recordingtest.Begin(s.T, store, recordingtest.News, 1), clip.Segment(0)[:10*188]
	w.Ladder, w.Content = proof.DefaultLadder()[:1], func(string, int) []byte { return video }
	w.Edit = func(number int, e *recording.Entry) []proof.Cue {
		shown := &s.shown[number]
		e.Position, e.DurationMs, e.Discontinuity = shown.Position, shown.DurationMs, shown.Discontinuity
		e.Listing.Time, e.Listing.BreakCues, e.Listing.EndedBreak = shown.Time, shown.BreakCues, shown.EndedBreak
		return shown.sealed
	}
	w.Write(letters[:last+1] + ".")
	client := recordingtest.Serve(s.T, recordingtest.Handler(recordingtest.NewLibrary(store, store, keepsAll{}), proof.RoleAdmin))
	s.checkExport(client, w.Name())
	for range 2 {
		from := s.dice.Float64() * float64(w.DurationMs/2000)
		made, err := client.NewClip(s.Context(), library.ClipRequest{Recording: w.Name(), Start: from, End: new(from + 14 + 30*s.dice.Float64())})
		require.NoError(s, err)
		s.checkExport(client, library.Recording{Channel: recordingtest.News, ID: made.ID})
	}
}

// mayBeForgotten reports whether a break has its encoder's own end, after an absence. `verify` cannot tell that from one of version 8 that was forgotten.
func (s *cueStory) mayBeForgotten(id string) bool {
	return slices.ContainsFunc(s.shown, func(e storyEntry) bool {
		end := cues.Find(e.BreakCues, proof.BreakEnd)
		return end != nil && end.PlannedMs == 0 && id == fmt.Sprint("break-", e.EndedBreak.Position) &&
			e.Time > e.EndedBreak.UnixMs+uint64(e.Position-e.EndedBreak.Position)*2000+5000
	})
}

// checkExport wants one end for each start, and `verify` to pass those and to miss none that is taken out.
func (s *cueStory) checkExport(client *library.Client, name library.Recording) {
	folder := s.TempDir()
	_, err := verify.Export(s.Context(), recordingtest.Network, name.ID, func(ctx context.Context, file string, _ int64) ([]byte, error) {
		got, err := client.File(ctx, library.FileRequest{Recording: name, Name: file}, library.AnySize)
		if errors.Is(err, recording.ErrNotFound) {
			err = fs.ErrNotExist
		}
		return got.Body, err
	}, folder)
	require.NoError(s, err)
	path := filepath.Join(folder, proof.DefaultLadder()[0].Name+".m3u8")
	read, err := os.ReadFile(path)
	require.NoError(s, err)
	text, open := string(read), ""
	var forged []string
	for i, tag := range dateRange.FindAllStringSubmatch(text, -1) {
		if tag[2] == "" {
			require.Empty(s, open, "a recorded start has no end")
			open = tag[1]
		} else if i > 0 { // A clip may begin within a break.
			require.Equal(s, open, tag[1], "a recorded end has no start")
			open = ""
		}
		if i > 0 && strings.Contains(tag[0], "SCTE35") && !s.mayBeForgotten(tag[1]) {
			forged = append(forged, strings.Replace(text, tag[0], "", 1))
		}
	}
	require.Empty(s, open, "a recorded start has no end")
	s.dice.Shuffle(len(forged), func(i, j int) { forged[i], forged[j] = forged[j], forged[i] })
	for _, text := range append(forged[:min(len(forged), 3)], regexp.MustCompile(`#EXT-X-(DATERANGE|PROGRAM-DATE-TIME).*\n`).ReplaceAllString(text, "")) {
		require.NoError(s, os.WriteFile(path, []byte(text), 0o600))
		_, err = verify.Recording(s.Context(), verify.RecordingOptions{Place: path, Network: recordingtest.Network})
		require.ErrorContains(s, err, "ad break", "verify misses a tag that is taken out")
	}
}

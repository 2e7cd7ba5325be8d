package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file says where each frame must end up, from what senders and staff did and when. It does not ask the system what it made of that.

// These name what can be broken.
const (
	lost, twice, forbidden = "a frame is lost", "a frame is stored twice", "a forbidden frame is stored"
	late, stuck            = "an upload is listed late", "the recorders do not finish"
)

const (
	// A frame's segment ends within segmentSlack of it, and is listed within listingSlack. An order in between may hold for it, or not.
	segmentSlack = pieceLength + frameTime
	listingSlack = segmentSlack + deadlines.Gap + time.Second
)

const gatewayDied = "a gateway died"

// A frame is one that a sender has made.
type frame struct {
	sender *sender
	index  int
	// came is when it reached its ingest process, or when its file was whole.
	came time.Time
	// takers are the gateways that were sent its file.
	takers []*gateway
	// lastTry is when the last of them was, which may take that for when it came.
	lastTry time.Time
	// isCutShort says that its connection was dropped before its segment had ended.
	isCutShort bool
	// refusal names how its file was refused, if the manual promises nothing after that.
	refusal string
	// wasListed says that viewers got it with its picture.
	wasListed bool
	copies    []string
}

func (f *frame) String() string {
	return fmt.Sprintf("frame %d.%d of %s, from second %.1f", f.index/framesPerPiece, f.index%framesPerPiece, f.sender, f.sender.seconds(f.came))
}

// An order was given at from, and the channel's playlist group had it by until.
type order = period

// An oracle is guarded by the world's lock.
type oracle struct {
	senders []*sender
	byTail  map[string]*frame

	// stops are ends, suspensions and new keys. suspended and unrecorded last from one order to the next.
	stops                 []order
	suspended, unrecorded [][2]order
	// deletions erase all recordings.
	deletions []order
	// all has the times of orders of any kind.
	all, newKeys, recordingsOn []time.Time
	// uploadStarts has when each broadcast of uploads began.
	uploadStarts []time.Time
	// unfunded are the times in which the account had no funds.
	unfunded []period
	// unkept are the times in which sources may have had to wait at their senders.
	unkept []period
	// pauses and deaths are those of gateways.
	pauses []period
	deaths map[*gateway]time.Time
	// cellLost is zero unless one was.
	cellLost time.Time
	// silences are the times in which a cell, or a gateway, could not tell what became of an upload.
	silences []period
	// partings are those in which the cells could not reach each other.
	partings []period

	violations map[string]string
}

func tailOf(f mpegts.Frame) string { return string(f.Data[len(f.Data)-8:]) }

func (s *sender) noteFrame(made mpegts.Frame) (f *frame) {
	s.with(func() {
		f = &frame{sender: s, index: len(s.frames), came: time.Now()}
		s.frames, s.oracle.byTail[tailOf(made)] = append(s.frames, f), f
	})
	return f
}

func (s *sender) noteTry(g *gateway, frames []*frame) {
	s.with(func() {
		for _, f := range frames {
			f.takers, f.lastTry = append(f.takers, g), time.Now()
		}
	})
}

func (s *sender) excuse(frames []*frame, refusal string) {
	s.with(func() {
		for _, f := range frames {
			f.refusal = refusal
		}
	})
}

// hasNamesake reports whether it has no id, and nor has an uploader in a range of the senders. Their files then have the same names and timestamps.
func (s *sender) hasNamesake(from, until int) (has bool) {
	s.with(func() {
		has = s.isNameless && slices.ContainsFunc(s.oracle.senders[from:until], func(other *sender) bool { return other.isNameless })
	})
	return has
}

// isNewsTo reports whether a gateway that was cut off then may not know that this sender has the right to be recorded.
func (s *sender) isNewsTo(cutOff period) (isNews bool) {
	s.with(func() {
		missed := period{cutOff.from.Add(-syncEvery), time.Now()}
		isNews = slices.ContainsFunc(s.oracle.recordingsOn, missed.has) || s.oracle.hasOrderIn(period{missed.from, s.began})
	})
	return isNews
}

func (s *sender) noteOnAir(since time.Time) {
	s.with(func() {
		if s.onAir.IsZero() || since.Before(s.onAir) {
			s.onAir = since
		}
		s.told = cmp.Or(s.told, time.Now())
	})
}

func (s *sender) noteDropped() {
	s.with(func() {
		for _, f := range s.frames[max(len(s.frames)-framesPerPiece-1, 0):] {
			f.isCutShort = true
		}
	})
}

// framesIn returns the last so many of a segment. The rest are its lead-in.
func (w *world) framesIn(data []byte, count uint32) (frames []*frame) {
	info, err := mpegts.Scan(data)
	must(err)
	all := info.Video.Frames()
	w.with(func() {
		for _, shown := range all[len(all)-int(count):] {
			if f := w.oracle.byTail[tailOf(shown)]; f != nil {
				frames = append(frames, f)
			}
		}
	})
	return frames
}

func (w *world) describe(data []byte, count uint32) string {
	if !*traces {
		return ""
	}
	frames := w.framesIn(data, count)
	if len(frames) == 0 {
		return "no frame"
	}
	return fmt.Sprintf("%d from %s", len(frames), frames[0])
}

// noteListed holds an upload that had one try to its deadline.
func (w *world) noteListed(whole ingest.Whole, hasPicture bool) {
	for _, f := range w.framesIn(whole.Data, whole.Source.Frames) {
		set(w, &f.wasListed, hasPicture || read(w, &f.wasListed))
		if age := time.Since(f.came); f.sender.kind == uploader && age > deadlines.Gap+time.Second {
			w.violate(late, "%s is listed after %s", f, age)
		}
	}
}

func (w *world) violate(rule, format string, a ...any) {
	w.with(func() {
		if w.oracle.violations[rule] == "" {
			w.oracle.violations[rule] = fmt.Sprintf(format, a...)
		}
	})
}

// A duty is how often a frame may be stored. It must be once, unless there is an excuse.
type duty struct {
	most int
	// order names the one that forbids it, if most is 0.
	order, excuse string
}

// within reports whether a frame came after one time and before another, which may be zero for never.
func (f *frame) within(after, before time.Time) bool {
	return f.came.After(after) && (before.IsZero() || f.came.Before(before))
}

func before(t time.Time, by time.Duration) time.Time {
	if t.IsZero() {
		return t
	}
	return t.Add(-by)
}

func (o *oracle) dutyOf(f *frame) duty {
	s, d := f.sender, duty{most: 1, excuse: o.excuseFor(f)}
	// ban takes a time in which frames are forbidden. Those near its ends may be stored or not.
	ban := func(name string, from, until period, lead time.Duration) {
		if f.within(from.until.Add(segmentSlack), before(until.from, listingSlack+max(f.lastTry.Sub(f.came), 0))) {
			d.most, d.order = 0, name
		} else if f.within(from.from.Add(-lead), before(until.until, -segmentSlack)) {
			d.excuse = "near " + name
		}
	}
	for _, stop := range o.stops {
		if s.began.Before(stop.until) && !s.mayOutlast(stop) {
			if !o.mayPassForNamesakes(f) {
				ban("a stop", stop, period{}, segmentSlack)
			}
		} else if s.began.Before(stop.until.Add(segmentSlack)) && f.came.After(stop.from.Add(-segmentSlack)) && !f.wasListed {
			if !s.wasListedIn(period{stop.until.Add(ingest.OrderLag + listingSlack), f.came.Add(-listingSlack)}) {
				d.excuse = "its sender has not been listed since a stop"
			}
		}
	}
	for _, stretch := range o.suspended {
		ban("a suspension", stretch[0], stretch[1], segmentSlack)
	}
	for _, stretch := range o.unrecorded {
		ban("a time without recording", stretch[0], stretch[1], listingSlack)
	}
	for _, deletion := range o.deletions {
		ban("a deletion", period{}, deletion, 0)
	}
	if !s.uploads() && !f.wasListed && slices.ContainsFunc(o.uploadStarts, period{s.began, f.came.Add(segmentSlack)}.has) {
		d.excuse = "a later sender was on air" // That may be an uploader that had only been replaced.
	}
	if s.uploads() && !f.wasListed && (s.onAir.IsZero() || f.came.Before(s.onAir)) && slices.ContainsFunc(o.senders[:s.number], f.cameWhileOnAir) {
		d.excuse = "an earlier sender was on air"
	}
	for _, rival := range o.senders[s.number+1:] {
		if f.wasListed {
			break
		}
		if rival.uploads() && slices.ContainsFunc(o.uploadStarts, period{rival.began, f.came.Add(segmentSlack)}.has) {
			d.excuse = "a later sender was on air" // An outage may have kept it from being told so.
		}
		if !rival.onAir.IsZero() {
			d = d.withRival(f, rival)
		}
	}
	if o.mayPassForNamesakes(f) && !f.wasListed {
		d.excuse = "it may pass for a namesake's"
	}
	if d.most > 0 && (o.mayBeDoubled(f) || o.mayPassForNamesakes(f)) {
		d.most = 2
	}
	return d
}

// mayPassForNamesakes is true of a file that a fault held up, while two uploaders had the same names and timestamps. That is a known issue.
func (o *oracle) mayPassForNamesakes(f *frame) bool {
	return f.sender.isNameless && slices.ContainsFunc(slices.Concat(o.silences, o.partings), func(p period) bool {
		return f.isIn(p) && slices.ContainsFunc(o.senders, func(other *sender) bool { return other != f.sender && other.isNameless && other.began.Before(p.until) })
	})
}

// cameWhileOnAir reports whether another sender had been put on air, and was listed again afterwards.
func (f *frame) cameWhileOnAir(other *sender) bool {
	return !other.told.IsZero() && other.told.Before(f.came) && other.wasListedIn(period{f.came, f.came.Add(listingSlack)})
}

// mayOutlast is true of an uploader, which goes on after a suspension, and of one that came as the order did.
func (s *sender) mayOutlast(stop order) bool {
	return s.uploads() && (s.told.IsZero() || s.told.After(stop.from) || slices.ContainsFunc(s.oracle.suspended, func(o [2]order) bool { return o[0] == stop })) ||
		s.began.After(stop.from.Add(-segmentSlack))
}

// withRival forbids what a sender goes on sending while a later one is being listed.
// One that never got on air is kept even so, since that broadcast might be its own, begun by a call whose answer was lost.
func (d duty) withRival(f *frame, rival *sender) duty {
	if f.came.After(rival.onAir.Add(-segmentSlack)) {
		d.excuse = "a later sender was on air"
	}
	if !f.sender.uploads() && !f.sender.onAir.IsZero() && len(rival.frames) > 0 && rival.isListedAt(f.came) && f.came.After(rival.onAir.Add(listingSlack)) {
		d.most, d.order = 0, "a later broadcast"
	}
	return d
}

// isListedAt reports whether the frames that it made around a time were.
func (s *sender) isListedAt(t time.Time) bool {
	near := slices.DeleteFunc(slices.Clone(s.frames), func(f *frame) bool { return f.came.Sub(t).Abs() > listingSlack })
	return len(near) > 0 && s.frames[len(s.frames)-1].came.After(t.Add(listingSlack)) &&
		!slices.ContainsFunc(near, func(f *frame) bool { return !slices.ContainsFunc(f.copies, isListing) })
}

func (s *sender) wasListedIn(p period) bool {
	return slices.ContainsFunc(s.frames, func(f *frame) bool { return f.wasListed && p.has(f.came) })
}

func isListing(where string) bool { return strings.HasPrefix(where, "listed") }

func (o *oracle) hasOrderIn(p period) bool {
	return slices.ContainsFunc(o.all, func(given time.Time) bool { return given.After(p.from) && given.Before(p.until) })
}

// isIn reports whether a frame's fate was decided in a period.
func (f *frame) isIn(p period) bool { return f.within(p.from.Add(-listingSlack), p.until) }

// excuseFor says why a frame may be lost: the network never took it, or it was only in the memory of a process that died.
func (o *oracle) excuseFor(f *frame) string {
	uploads, all := f.sender.uploads(), f.sender.frames
	switch {
	case !o.cellLost.IsZero() && f.within(o.cellLost.Add(-30*time.Second), o.cellLost):
		return "its cell was lost"
	case f.wasListed:
		return ""
	case f.isCutShort, uploads && len(f.takers) == 0:
		return "no gateway took it"
	case f.refusal != "":
		return f.refusal
	case !uploads && o.hasOrderIn(period{f.came, all[min(f.index+framesPerPiece, len(all)-1)].came}):
		return "its segment ended after an order"
	case slices.ContainsFunc(o.unfunded, f.isIn):
		return "no funds"
	case len(o.newKeys) > 1 && f.within(time.Time{}, o.newKeys[len(o.newKeys)-2]) && slices.ContainsFunc(o.unkept, f.isIn):
		return "its key was replaced twice"
	}
	for _, pause := range o.pauses { // Nobody can tell whether a file that lay unread came before an order, or after it.
		if uploads && o.hasOrderIn(pause) && f.within(pause.from.Add(-segmentSlack), pause.until) {
			return "it lay unread while an order came"
		}
	}
	for _, died := range o.deaths {
		if uploads && f.within(died.Add(-40*time.Second), died.Add(time.Second/10)) {
			return gatewayDied
		}
	}
	return ""
}

// mayBeDoubled is true of an upload that was kept while nobody could tell its fate, and whose retry was then listed.
func (o *oracle) mayBeDoubled(f *frame) bool {
	return slices.ContainsFunc(o.silences, func(p period) bool { // Nor can anybody ask while a channel is suspended.
		return f.isIn(p) && (len(f.takers) > 1 || f.sender.uploads() && slices.ContainsFunc(o.suspended, func(s [2]order) bool { return p.until.After(s[0].from) && p.until.Before(s[1].until) }))
	})
}

// export notes every frame that the channel's recordings have, and returns those that are still open.
func (w *world) export(store *recording.Store, note func(where string, data []byte, frames uint32)) (open int) {
	c := w.channel()
	channel := recording.Channel{Account: accountName, Name: channelName, CreationID: c.CreationId}
	for _, refs := range []func(func(recording.Ref, error) bool){store.Recordings(w.ctx, channel), store.LateRecordings(w.ctx, channel)} {
		for ref, err := range refs {
			must(err)
			head, err := store.Head(w.ctx, ref)
			if err != nil || head.Deleted {
				continue
			}
			if !head.Closed() {
				open++
			}
			if note != nil {
				w.exportOne(store, head, note)
			}
		}
	}
	return open
}

func (w *world) exportOne(store *recording.Store, head *recording.Head, note func(where string, data []byte, frames uint32)) {
	readBlob := func(blob recording.Blob) []byte {
		r, err := store.Open(w.ctx, head.Ref, blob)
		must(err)
		defer r.Close()
		data, err := io.ReadAll(r)
		must(err)
		return data
	}
	for page := range head.Pages {
		entries, err := store.Page(w.ctx, head, page)
		must(err)
		for _, e := range entries {
			if picture, has := e.Rendition(ladder[0].Name); has {
				signed, _ := e.Proof()
				p, err := proof.Parse(readBlob(signed))
				must(err)
				note(fmt.Sprintf("listed at %d of recording %d", e.Position, head.Ref.Number), readBlob(picture), p.Source.Frames)
			}
		}
	}
	kept, _, err := store.Sources(w.ctx, head.Ref)
	must(err)
	for _, e := range kept {
		statement, data, err := store.ReadSource(w.ctx, head.Ref, e)
		must(err)
		must(statement.Verify(network, channelName, e, data))
		note(fmt.Sprintf("kept at %d of broadcast %d in recording %d", e.Position, e.Broadcast, head.Ref.Number), data, statement.Source.Frames)
	}
}

// counts say how much a run has tried. Free frames could be stored or not, and Excused has those that were not, by excuse.
type counts struct {
	Listed, Kept, Forbidden, Free, Doubled int
	Excused                                map[string]int
}

func (c *counts) add(other counts) {
	excused := map[string]int{}
	for _, some := range []map[string]int{c.Excused, other.Excused} {
		for excuse, count := range some {
			excused[excuse] += count
		}
	}
	*c = counts{c.Listed + other.Listed, c.Kept + other.Kept, c.Forbidden + other.Forbidden, c.Free + other.Free, c.Doubled + other.Doubled, excused}
}

// judge returns where every frame is, too.
func (w *world) judge(store *recording.Store) (total counts, places string) {
	w.export(store, func(where string, data []byte, count uint32) {
		for _, f := range w.framesIn(data, count) {
			f.copies = append(f.copies, where)
		}
	})
	for _, s := range w.oracle.senders {
		for _, f := range s.frames {
			d := w.oracle.dutyOf(f)
			places += fmt.Sprintln(f, f.copies, cmp.Or(d.order, d.excuse))
			switch copies := len(f.copies); {
			case copies > 0 && d.most == 0:
				w.violate(forbidden, "%s, in spite of %s: %q", f, d.order, f.copies)
			case copies > d.most:
				w.violate(twice, "%s: %q", f, f.copies)
			case copies == 0 && d.most > 0 && d.excuse == "":
				w.violate(lost, "%s", f)
			case copies > 1:
				total.Doubled++
			case d.most == 0:
				total.Forbidden++
			case copies == 0:
				total.add(counts{Free: 1, Excused: map[string]int{d.excuse: 1}})
			case d.excuse != "":
				total.Free++
			case isListing(f.copies[0]):
				total.Listed++
			default:
				total.Kept++
			}
		}
	}
	return total, places
}

package pipeline

import (
	"encoding/binary"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file adds a segment's timed metadata and ad breaks to what its workers have made. The last part gets the same bytes as the whole.

// sealedCues are those of a listing, and what its Decide says of them.
type sealedCues struct {
	all  []proof.Cue
	told playlink.OfferedCues
}

// chooseCues returns those of a whole source's listing of these renditions. One that lacks a rung has no items, which then wait for a later one.
func (t *transcoding) chooseCues(due playlist.DueCues, source *fleet.Source, listing []rendition) sealedCues {
	own := proof.CuesOfSource(source.Expect.Data)
	chosen := sealedCues{told: playlink.OfferedCues{SealedItems: due.ItemIDs, Marks: unheardMarks(source, own, due.LastMark)}}
	added := slices.Clone(due.Cues)
	for i := range added {
		if added[i].Kind == proof.Metadata {
			added[i].Offset = uint32(i) * mpegts.TicksPerMs // Players sort by time.
		}
	}
	switch {
	case !due.PlansBreaks:
	case len(own)+len(added) > 0 && t.lacksRung(listing, due.ItemRenditions):
		chosen.told.SealedItems, chosen.told.HoldsBackItems, chosen.told.UnlistedItems = nil, true, unlistedItems(source, own)
		own, added = nil, cues.BreakMarks(added)
	default:
		own = slices.DeleteFunc(own, func(c proof.Cue) bool { return c.Kind != proof.Metadata })
	}
	// At version 8, the encoder's own start and end are preferred.
	for _, c := range slices.Concat(own, added) {
		if c.Offset = min(c.Offset, proof.MaxDurationMs*mpegts.TicksPerMs); c.Kind == proof.Metadata || cues.Find(chosen.all, c.Kind) == nil {
			chosen.all = append(chosen.all, c)
		}
	}
	slices.SortStableFunc(chosen.all, func(a, b proof.Cue) int { return int(a.Offset) - int(b.Offset) })
	return chosen
}

// lacksRung counts only the rungs with those names, if there are any.
func (t *transcoding) lacksRung(listing []rendition, names []string) bool {
	return slices.ContainsFunc(t.channel.Renditions, func(rung proof.Profile) bool {
		return (slices.Contains(names, rung.Name) || names == nil && rung.Transcoded()) && madePart(listing).find(rung.Name) == nil
	})
}

// cueID names one of a source's cues, at whichever gateway.
func cueID(source *fleet.Source, index int) uint64 {
	return binary.BigEndian.Uint64(source.Digest[:])<<8 | uint64(index+1)
}

func unlistedItems(source *fleet.Source, own []proof.Cue) (items []*pb.Post) {
	for i, c := range own {
		if c.Kind == proof.Metadata {
			items = append(items, &pb.Post{Id: cueID(source, i), Cue: playview.CueProto(c)})
		}
	}
	return items
}

// unheardMarks returns a source's marks after the one with that id, and any before it that are not due yet.
func unheardMarks(source *fleet.Source, own []proof.Cue, last uint64) (unheard []proof.BreakMark) {
	marks := proof.MarksOfSource(source.Expect.Data)
	if marks == nil { // A publisher of an earlier release has only the start and the end that are due.
		for i, c := range own {
			if c.Kind != proof.Metadata {
				unheard = append(unheard, proof.BreakMark{ID: cueID(source, i), Cue: c})
			}
		}
	}
	for i := range marks {
		marks[i].ID += source.Source.Broadcast // The same film may be sent again.
	}
	heard := slices.IndexFunc(marks, func(m proof.BreakMark) bool { return m.ID == last })
	for i, m := range marks {
		if i > heard || m.AtMs > -proof.MaxDurationMs/2 {
			unheard = append(unheard, m)
		}
	}
	return unheard
}

// cuesOfGap returns what the playlist group must hear of a source that is not listed. It reports false if later sources repeat all of that.
func cuesOfGap(source *fleet.Source, lastMark uint64) (told playlink.OfferedCues, needed bool) {
	own := proof.CuesOfSource(source.Expect.Data)
	told = playlink.OfferedCues{UnlistedItems: unlistedItems(source, own), Marks: unheardMarks(source, own, lastMark)}
	return told, len(told.UnlistedItems) > 0 || slices.ContainsFunc(told.Marks, func(m proof.BreakMark) bool { return m.SentMs > -proof.MaxDurationMs })
}

// passOnCues is for a source that is a gap, or that may become one while the ledger is out. It does not wait.
func (p *Pipeline) passOnCues(source *fleet.Source, lastMark uint64) {
	told, needed := cuesOfGap(source, lastMark)
	if !needed {
		return
	}
	statement, key := source.Source, submissionKey{channel: source.Source.Channel, broadcast: source.Source.Broadcast, position: source.Source.Position}
	if _, again := p.passingOn.LoadOrStore(key, nil); !again {
		go func() {
			defer p.passingOn.Delete(key)
			p.Playlists.PassOnCues(&statement, told)
		}()
	}
}

// passOnRefused is passOnCues for a segment that this gateway was unavailable for. Its position is not given to another.
func (p *Pipeline) passOnRefused(in *ingest.Segment) {
	end, h := in.Stream.Snapshot(), &in.Header
	if end.Trailer == nil || cues.Find(proof.CuesOfSource(end.Data), proof.Metadata) == nil {
		return
	}
	channel, err := p.channel(h.Channel, in.Delegated)
	if _, again := p.passingOn.Load(submissionKey{channel: h.Channel, broadcast: h.Broadcast, position: h.Position}); again || err != nil {
		return
	}
	if source, err := p.checkSource(channel, in, end, new(reading)); err == nil {
		p.passOnCues(source, 0)
	}
}

// addCues takes the renditions of a source, or of one of its parts. Only the whole and the last part get cues, and all may get their track.
func (t *transcoding) addCues(source *validate.Expectation, renditions []rendition, ends bool) {
	var all []proof.Cue
	if ends {
		all = t.cues.all
	}
	var tags []mpegts.Frame
	for _, c := range all {
		if c.Kind == proof.Metadata {
			tags = append(tags, mpegts.Frame{PTS: firstTimestamp(source).Add(int64(c.Offset)), Data: c.Data})
		}
	}
	always := t.channel.Settings.GetMetadataTrack()
	for i := range renditions {
		r := &renditions[i]
		if r.cues = all; always || len(tags) > 0 {
			// The first part may have been shown with the tables as they were.
			r.data = mpegts.WithID3(r.media, tags, always || len(t.marked) == 0)
			r.Hash, r.Bytes = proof.Sum(r.data), uint32(len(r.data))
		}
	}
}

// isServedAs reports whether a part before the last has that hash, with or without a track for metadata. The setting may have changed since.
func (r *rendition) isServedAs(hash proof.Hash) bool {
	return hash == r.mediaHash || hash == proof.Sum(mpegts.WithID3(r.media, nil, true))
}

func firstTimestamp(source *validate.Expectation) mpegts.Time {
	if len(source.Times) > 0 {
		return source.Times[0]
	}
	return source.Info.Audio.Units[0].PTS
}

package pipeline

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file adds a segment's timed metadata and ad breaks to what its workers have made. The last part gets the same bytes as the whole.

// sealedCues are those of a listing. itemIDs names the posted items of metadata among them.
type sealedCues struct {
	all     []proof.Cue
	itemIDs []uint64
}

// chooseCues returns those of a whole source, and those of its posts that a listing of these renditions may have.
// It keeps one start and one end of a break. The playlist group gives a later segment the posts that are left out.
func (t *transcoding) chooseCues(offered playlist.PostedCues, source *validate.Expectation, listing []rendition) sealedCues {
	var all []proof.Cue
	posted, itemIDs := offered.For(func(name string) bool {
		return slices.ContainsFunc(t.channel.Renditions, func(rung proof.Profile) bool { return rung.Name == name }) && madePart(listing).find(name) == nil
	})
	for i := range posted {
		if posted[i].Kind == proof.Metadata {
			posted[i].Offset = uint32(i) * mpegts.TicksPerMs // Players sort by time.
		}
	}
	// The encoder's marks come first, so its own end of a break is preferred to a planned one.
	for _, c := range slices.Concat(proof.CuesOfSource(source.Data), posted) {
		if c.Offset = min(c.Offset, proof.MaxDurationMs*mpegts.TicksPerMs); c.Kind == proof.Metadata || cues.Find(all, c.Kind) == nil {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b proof.Cue) int { return int(a.Offset) - int(b.Offset) })
	return sealedCues{all, itemIDs}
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

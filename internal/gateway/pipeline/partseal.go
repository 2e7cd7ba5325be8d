package pipeline

import (
	"bytes"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file seals parts. In each rendition, a part may follow only the parts of its own output. So two outputs are never spliced.

// A madePart is one part of each rendition that has it, in the order of its channel's.
type madePart []rendition

func (m madePart) find(name string) *rendition {
	if i := slices.IndexFunc(m, func(r rendition) bool { return r.Name == name }); i >= 0 {
		return &m[i]
	}
	return nil
}

// makePart takes one part of some jobs. The source rendition has no parts, since no receipt or seal vouches for a slice of it.
func (t *transcoding) makePart(part *scheduler.Part, outputs []*scheduler.Output) (made madePart) {
	jobs := t.parts.firstJobs
	if jobs == nil {
		jobs = jobsOf(outputs)
	}
	for _, rung := range t.channel.Renditions {
		if rung.Name == proof.AudioRendition && !rung.Transcoded() && part.Expect.Info.Audio.Codec != 0 {
			audio := &t.parts.audio[part.Index]
			if audio.data == nil {
				*audio = audioRendition(part.Expect, part.Audio(t.Ladder[0]))
			}
			made = append(made, *audio)
		}
		for _, out := range outputs {
			if rung.Transcoded() && out.Receipt.Job.Profile == t.listedAs(rung, jobs) {
				made = append(made, renditionOf(rung.Name, out))
			}
		}
	}
	t.addCues(part.Expect, made, part.Last)
	return made
}

// continuing returns the renditions of the last made part that may follow the committed ones: those whose earlier parts are all committed as they were made.
func continuing(committed []playview.Part, made []madePart) madePart {
	last := len(made) - 1
	return slices.DeleteFunc(slices.Clone(made[last]), func(r rendition) bool {
		for i := range last {
			own, shown := made[i].find(r.Name), committed[i].Find(r.Name)
			if own == nil || shown == nil || own.Hash != shown.Hash {
				return true
			}
		}
		return false
	})
}

// A sealedPart is ready to be held and committed.
type sealedPart struct {
	playview.Part
	made madePart
	// blobs has one for each rendition. Give the store those of appendBlobs.
	blobs []segmentstore.Blob
}

func (s *sealedPart) held() bool { return s.Holders[0] != "" }

// appendBlobs adds the part's blobs to those of a Hold, and the hash of each one's media to theirs. Renditions with the same media share it.
func (s *sealedPart) appendBlobs(blobs []segmentstore.Blob, media []proof.Hash) ([]segmentstore.Blob, []proof.Hash) {
	first := len(media)
	for i, blob := range s.blobs {
		if earlier := slices.Index(media[first:], s.Renditions[i].Hash); earlier >= 0 {
			blob.Data, blob.Slices = nil, []segmentstore.Slice{{Blob: uint16(first + earlier)}}
		}
		blobs, media = append(blobs, blob), append(media, s.Renditions[i].Hash)
	}
	return blobs, media
}

// sealPart returns the last seal on a part, if that was for the same receipts and cues.
func (p *Pipeline) sealPart(t *transcoding, part *scheduler.Part, made madePart) *sealedPart {
	same := func(a, b rendition) bool {
		return a.Name == b.Name && a.Hash == b.Hash && a.receipt == b.receipt && slices.EqualFunc(a.cues, b.cues, cues.Equal)
	}
	if earlier := t.parts.sealed[part.Index]; earlier != nil && slices.EqualFunc(earlier.made, made, same) {
		return earlier
	}
	chain := p.sealChain(t, part.ID, made)
	sealed := &sealedPart{made: made, Part: playview.Part{
		Index: int(part.Index), Last: part.Last, Seal: proof.Digest(p.Network.Key, &chain.Seal), Time: t.Header.Time,
	}}
	for i, r := range made {
		origin, _ := chain.Origin(r.Name)
		packets := (&proof.PartProof{
			Channel: chain.Channel, Delegation: chain.Delegation, Part: part.Part.Part, Receipt: origin.Receipt, Gateway: chain.Gateway, Seal: chain.Seal,
		}).Packets()
		sealed.Renditions = append(sealed.Renditions, playview.PartRendition{
			Name: r.Name, Hash: r.Hash, ResultID: r.ResultID, Bytes: uint32(len(r.data) + len(packets)), EndTicks: t.endTicks(part, origin.Receipt),
		})
		sealed.blobs = append(sealed.blobs, segmentstore.Blob{Hash: sealed.Key(&sealed.Renditions[i]), Data: r.data, Suffix: packets})
	}
	t.parts.sealed[part.Index] = sealed
	return sealed
}

// endTicks takes no receipt for the audio rendition.
func (t *transcoding) endTicks(part *scheduler.Part, receipt *proof.Receipt) uint32 {
	if receipt == nil {
		return part.DeclaredEnd(t.Ladder[0], true)
	}
	return part.DeclaredEnd(receipt.Job.Profile, false)
}

// partsOfListing returns every part of the renditions that are to be listed. It leaves out any rendition whose parts do not make it up exactly.
func (t *transcoding) partsOfListing(listing []rendition) []madePart {
	all := make([]madePart, len(t.marked))
	for i, part := range t.marked {
		var outputs []*scheduler.Output
		for _, whole := range t.result.Outputs {
			if len(whole.Parts) == len(all) {
				outputs = append(outputs, whole.Parts[i])
			}
		}
		all[i] = t.makePart(part, outputs)
	}
	var joined []string
	for _, whole := range listing {
		if makeUp(all, &whole) {
			joined = append(joined, whole.Name)
		}
	}
	for i := range all {
		all[i] = slices.DeleteFunc(all[i], func(r rendition) bool { return !slices.Contains(joined, r.Name) })
	}
	return all
}

// sliceStart returns where a part's own bytes begin in its media. Each part but the first repeats the rendition's tables.
func sliceStart(index int) int { return min(index, 1) * mpegts.TablesBytes }

func makeUp(parts []madePart, whole *rendition) bool {
	rest, follows := whole.data, true
	for i := 0; follows && i < len(parts); i++ {
		r := parts[i].find(whole.Name)
		if r == nil || len(r.data) < sliceStart(i) {
			return false
		}
		rest, follows = bytes.CutPrefix(rest, r.data[sliceStart(i):])
	}
	return follows && len(rest) == 0
}

// sealLastParts returns the parts that follow the committed ones. It returns none if they would be gaps in every rendition.
func (p *Pipeline) sealLastParts(t *transcoding, committed []playview.Part, made []madePart) []playview.Part {
	all := slices.Clip(committed)
	for i := len(committed); i < len(made); i++ {
		next := continuing(all, made[:i+1])
		if len(next) == 0 {
			return nil
		}
		all = append(all, p.sealPart(t, t.marked[i], next).Part)
	}
	return all[len(committed):]
}

// blobs returns all that the store must hold of a listing but its proof. A rendition that was sealed in parts is given as slices of those.
func (t *transcoding) blobs(listing []rendition, made []madePart) (blobs []segmentstore.Blob) {
	var media []proof.Hash // of each part's blob
	for _, sealed := range t.parts.sealed {
		if sealed != nil {
			blobs, media = sealed.appendBlobs(blobs, media)
		}
	}
	for _, whole := range listing {
		blob := segmentstore.Blob{Hash: whole.Hash, Slices: slicesOf(whole.Name, made, media)}
		if blob.Slices == nil {
			blob.Data = whole.data
		}
		blobs = append(blobs, blob)
	}
	return blobs
}

// slicesOf returns nil unless each part of a rendition is among the blobs that have that media.
func slicesOf(rendition string, made []madePart, media []proof.Hash) (all []segmentstore.Slice) {
	for i, part := range made {
		r := part.find(rendition)
		if r == nil || !slices.Contains(media, r.Hash) {
			return nil
		}
		all = append(all, segmentstore.Slice{Blob: uint16(slices.Index(media, r.Hash)), From: uint32(sliceStart(i))})
	}
	return all
}

package pipeline

import (
	"context"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file goes on with a segment of which an earlier pass has committed parts. That was usually at a gateway that has died since.
// Workers make the segment again from its start, and its parts go on in each rendition whose replay matches what was shown.

var errOtherSource = fmt.Errorf("%w: parts of it have been shown, and this one does not begin with their source", playview.ErrConflict)

// takeOverParts is called once the position is taken, and before the jobs start.
func (p *Pipeline) takeOverParts(t *transcoding) error {
	earlier := t.claim.Committed()
	if len(earlier.Parts) == 0 {
		return nil
	}
	t.earlierInput = &earlier.Input
	t.inParts = len(t.Ladder) > 0 && validate.PartsObstacle(t.Header, t.Ladder) == ""
	if err := t.checkBeginning(t.input.Data, t.source != nil); err != nil {
		return err
	}
	if t.source == nil {
		// The first chunk of a resent segment has all that was made so far.
		return p.markParts(t, segment.Snapshot{Prefix: t.input, Mark: t.firstMark}, new(proof.Hasher))
	}
	p.endParts(t, t.source.Expect)
	return nil
}

// checkBeginning holds a source against that of the earlier parts, once enough of it has come.
func (t *transcoding) checkBeginning(data []byte, whole bool) error {
	earlier := t.earlierInput
	if earlier == nil || !whole && len(data) < int(earlier.Bytes) {
		return nil
	}
	// Each gateway cuts an upload for itself, so the same file may become other bytes. Its remaining parts are then gaps.
	if t.earlierInput = nil; !beginsWith(data, earlier.Bytes, earlier.Hash) && !t.in.Pinned {
		return errOtherSource
	}
	return nil
}

func beginsWith(data []byte, bytes uint32, hash proof.Hash) bool {
	return len(data) >= int(bytes) && proof.Sum(data[:bytes]) == hash
}

// A mismatch is a part of an earlier pass that differs from its replay, though both are of one source and one engine.
type mismatch struct {
	shown  *playview.Part
	replay *rendition
}

func (t *transcoding) mismatches(committed playview.CommittedParts, made []madePart, source []byte) (all []mismatch) {
	for i := range min(len(committed.Parts), len(made)) {
		shown := &committed.Parts[i]
		if t.sealedHere(shown) {
			continue // The scheduler compares those.
		}
		for k, replay := range made[i] {
			r := shown.Find(replay.Name)
			if r == nil || replay.receipt == nil || showsSubstitute(shown, r.Name) {
				continue // They are not of one job.
			}
			if r.Hash != replay.Hash && !replay.isServedAs(r.Hash) && replay.engine == committed.EngineOf(replay.Name) {
				all = append(all, mismatch{shown, &made[i][k]})
			}
		}
	}
	if len(all) == 0 || !beginsWith(source, committed.Input.Bytes, committed.Input.Hash) {
		return nil
	}
	return all
}

func (t *transcoding) sealedHere(shown *playview.Part) bool {
	own := t.parts.sealed[shown.Index]
	return own != nil && own.Seal == shown.Seal
}

// cutEarlierParts returns what a listing's wholes have in place of the parts that an earlier pass committed. Their workers need not have signed any.
func (t *transcoding) cutEarlierParts(committed playview.CommittedParts, listing []rendition) []madePart {
	all := make([]madePart, min(len(committed.Parts), len(t.marked)))
	for i := range all {
		for _, cut := range listing {
			if cut.receipt != nil && !t.sealedHere(&committed.Parts[i]) {
				cut.media = t.marked[i].Media(cut.receipt.Job.Profile, cut.media)
				cut.Hash = proof.Sum(cut.media)
				cut.mediaHash = cut.Hash
				all[i] = append(all[i], cut)
			}
		}
	}
	return all
}

func shownResultIDs(mismatches []mismatch) (ids []playview.ResultID) {
	for _, m := range mismatches {
		ids = append(ids, m.shown.Find(m.replay.Name).ResultID)
	}
	return ids
}

// disputeEarlierParts has a referee make each rendition whose replay differs from a shown part, and judge that part's worker.
func (p *Pipeline) disputeEarlierParts(t *transcoding, committed playview.CommittedParts, made []madePart, source []byte) {
	for _, m := range t.mismatches(committed, made, source) {
		if !slices.Contains(t.parts.disputed, m.replay.Name) {
			t.parts.disputed = append(t.parts.disputed, m.replay.Name)
			p.Fleet.DisputeJob(t.work, m.replay.receipt.Job.Profile)
			go p.accuseEarlierPart(t.Header.Channel, m, source)
		}
	}
}

// accuseEarlierPart reads the receipts from the part itself, as its second holder serves it. Without them nobody can be convicted.
func (p *Pipeline) accuseEarlierPart(channel string, m mismatch, source []byte) {
	var accused *proof.PartProof
	var accusedMedia []byte
	var receipts []*proof.Receipt
	for _, r := range m.shown.Renditions {
		served, _ := p.Store.FetchFrom(context.Background(), channel, m.shown.Key(&r), m.shown.Holders) // Nothing does not parse.
		media, chain, err := proof.ParsePart(served)
		switch {
		case err != nil:
			return
		case chain.Receipt == nil || chain.Receipt.Job.Profile.Name != r.Name:
		case r.Name == m.replay.Name:
			if accused, accusedMedia = chain, media; len(chain.Seal.WithMetadata) > 0 {
				accusedMedia = slices.Concat(m.replay.media[:mpegts.TablesBytes], media[mpegts.TablesBytes:]) // Its worker signed it without that track.
			}
		default:
			receipts = append(receipts, chain.Receipt)
		}
	}
	if accused != nil {
		p.Fleet.AccuseShownPart(accused, accusedMedia, source, receipts, m.replay.receipt.Worker)
	}
}

// withdrawEarlierParts is for a listing that has passed its review. Its outputs that differ from shown parts are a referee's.
func (p *Pipeline) withdrawEarlierParts(t *transcoding, listing []rendition) {
	if len(t.parts.disputed) == 0 {
		return
	}
	committed := t.claim.Committed()
	if wrong := shownResultIDs(t.mismatches(committed, t.cutEarlierParts(committed, listing), t.input.Data)); len(wrong) > 0 {
		p.withdraw(t.Header, wrong)
	}
}

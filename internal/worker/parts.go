package worker

import (
	"errors"
	"fmt"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A part is one that the gateway has asked of all of an attempt's tasks.
type part struct {
	validate.Part
	id proof.Hash
}

// A signedPart is a receipt that waits until the output has been sent up to end.
type signedPart struct {
	work.PartReceipt
	end int
}

// outlineSource holds a longer prefix against all before it. A referee sees only a mark's bytes, so nothing that follows
// may change what they say. The engine cannot see to that, because it skips the chunks that it falls behind.
func (a *attempt) outlineSource(p segment.Prefix) (err error) {
	if a.outline == nil {
		if a.outline, err = engine.Begin(a.link.w.network.Engine, a.header, p.Data); err != nil {
			return err
		}
	}
	return a.outline.Extend(p)
}

// markParts follows a chunk, which says that the source now finishes that many parts.
func (a *attempt) markParts(count int) error {
	if !a.inParts {
		return nil
	}
	p := a.prefix
	if err := a.outlineSource(p); err != nil || count <= len(a.parts) {
		return err
	}
	mark := a.header.Mark(len(p.Data), a.hash.Sum(p.Data), p.Frames, p.Ms)
	soFar, err := a.outline.ExpectMark(mark)
	if err != nil {
		return err
	}
	for index := len(a.parts); index < count; index++ {
		for _, t := range a.tasks {
			if !soFar.Finishes(t.Job.Profile, index) {
				return fmt.Errorf("its first %d ms do not finish part %d of %s", p.Ms, index, t.Job.Profile.Name)
			}
		}
		a.addPart(proof.Part{Index: uint8(index), Mark: mark}, soFar)
	}
	return nil
}

// endParts follows the trailer, which says that the segment has that many parts. With 0, it has none but those that were marked.
func (a *attempt) endParts(count int, whole *validate.Expectation) error {
	if !a.inParts {
		return nil
	}
	if err := a.outlineSource(segment.Prefix{Data: whole.Data, Frames: whole.Source.Frames, Ms: whole.Source.DurationMs}); err != nil {
		return err
	}
	if count > 0 && count <= len(a.parts) {
		return errors.New("its trailer leaves it no last part")
	}
	for index := len(a.parts); index < count; index++ {
		a.addPart(proof.Part{Index: uint8(index), Source: &whole.Source, Last: index == count-1}, whole)
	}
	return nil
}

func (a *attempt) addPart(name proof.Part, input *validate.Expectation) {
	w := a.link.w
	added := &part{validate.Part{Part: name, Expect: input}, name.ID(w.network.Key)}
	w.mu.Lock()
	defer w.mu.Unlock()
	a.parts = append(a.parts, added)
}

// signParts signs the parts that the output so far has finished. A whole one has finished all. It is for the engine's callbacks.
func (t *task) signParts(output []byte, whole bool) {
	a, w := t.attempt, t.attempt.link.w
	if !a.inParts {
		return
	}
	w.mu.Lock()
	owed := a.parts[t.partsSigned:]
	w.mu.Unlock()
	for _, p := range owed {
		end, finished := p.End(t.Job.Profile, output)
		if !whole && (!finished || !p.isWellFormed(t.Job.Profile, output[:end])) {
			return
		}
		receipt := t.signFor(p.id, proof.Sum(p.Media(t.Job.Profile, output)))
		t.partsSigned++
		w.mu.Lock()
		t.unsentParts = append(t.unsentParts, signedPart{work.PartReceipt{Task: t.Task.ID, Output: receipt.Output, Signed: receipt.Signed}, end})
		w.mu.Unlock()
	}
}

// isWellFormed checks an output up to the part's end. The engine checks only whole outputs, and a receipt risks the bond.
func (p *part) isWellFormed(profile proof.Profile, output []byte) bool {
	_, err := p.Check(profile, output)
	return err == nil
}

// takePartReceipts returns those that are covered by that much of the output. It needs the worker's lock.
func (t *task) takePartReceipts(sentBytes int) (receipts []work.PartReceipt) {
	for len(t.unsentParts) > 0 && t.unsentParts[0].end <= sentBytes {
		receipts, t.unsentParts = append(receipts, t.unsentParts[0].PartReceipt), t.unsentParts[1:]
	}
	return receipts
}

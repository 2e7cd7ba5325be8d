package load

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const segmentParts = 6

func partOf(l playview.Listing, index int) playview.Part {
	part := playview.Part{Index: index, Last: index == segmentParts-1, Seal: l.Renditions[0].Hash, Holders: l.Holders}
	for _, r := range l.Renditions {
		part.Renditions = append(part.Renditions, playview.PartRendition{Name: r.Name, Hash: r.Hash, Bytes: r.Bytes})
	}
	return part
}

// partDue returns when a part is released, of a segment that ends then.
func partDue(end time.Time, index int) time.Time {
	return end.Add(*work - *period*time.Duration(segmentParts-1-index)/segmentParts)
}

// addParts commits all but the last.
func (t *traffic) addParts(claim *playlink.Claim, end time.Time, l playview.Listing) {
	for index := range segmentParts - 1 {
		time.Sleep(time.Until(partDue(end, index)))
		input := playview.PartInput{Engines: make([]string, len(l.Renditions))}
		t.ok(claim.AddPart(t.ctx, &playlink.PartOffer{Part: partOf(l, index), Input: input, Expires: end.Add(*period)}))
	}
}

func (t *traffic) readParts(viewer *playlink.Client, channel string, position proof.Position, end time.Time) {
	relays := playlink.NewRelays(viewer, nil) // It asks the leader, since it is not run.
	for index := range segmentParts - 1 {
		if _, err := relays.ReadPart(t.ctx, channel, position, index); t.ok(err) {
			t.parts.since(partDue(end, index))
		}
	}
}

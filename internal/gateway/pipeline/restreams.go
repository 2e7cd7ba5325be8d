package pipeline

import (
	"bytes"
	"slices"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/proof"
)

// withSource adds a segment's source to its blobs, if its channel has restreams. They find it by the hash in its proof, and no viewer can.
func (p *Pipeline) withSource(t *transcoding, blobs []segmentstore.Blob) []segmentstore.Blob {
	source := t.source.Expect
	isSource := func(b segmentstore.Blob) bool { return b.Hash == source.Source.Hash }
	if len(p.Registry.Restreams(t.Header.Channel)) == 0 || slices.ContainsFunc(blobs, isSource) {
		return blobs
	}
	// The sender's buffer has room to spare, which the store would keep and not count.
	return append(blobs, segmentstore.Blob{Hash: source.Source.Hash, Data: bytes.Clone(source.Data)})
}

// offerToRestreams says that two gateways hold a position's bytes.
func (p *Pipeline) offerToRestreams(channel string, position proof.Position) {
	if p.OnSourceHeld != nil {
		p.OnSourceHeld(channel, position)
	}
}

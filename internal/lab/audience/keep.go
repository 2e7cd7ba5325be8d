package audience

import (
	"context"
	"errors"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// keep offers the source of a segment that was not listed until a gateway takes it or refuses it for good, as the real publisher does.
func (t *take) keep(ctx context.Context) {
	e := t.event
	source := ingest.KeptSource{Source: e.Source, Data: t.data, Came: t.Clock.At(e.Due), Allowed: t.Clock.At(e.Began), Terms: t.sender.KeepTerms()}
	ctx, cancel := context.WithTimeout(ctx, ingest.KeepFor)
	defer cancel()
	err := t.sender.Keep(ctx, source)
	for err != nil && !errors.Is(err, ingest.ErrUnauthorized) && !errors.Is(err, ingest.ErrMalformed) && pace.Sleep(ctx, t.channel.Period) {
		err = t.sender.Keep(ctx, source)
	}
	offer := &record.Offer{Channel: e.Channel, Hash: e.Source.Hash}
	if err != nil {
		offer.Error = err.Error()
	}
	t.Record.Write(offer)
}

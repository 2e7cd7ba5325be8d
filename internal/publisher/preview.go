package publisher

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Preview returns only a verdict on the stream. Any other failure would have a standby send its every segment, as to a gateway that is too old.
func (r remote) Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error {
	asked := push.Preview{Header: canon.Marshal(header), Bytes: uint32(len(first))}
	if end != nil {
		asked.Frames, asked.Ms = end.Frames, end.DurationMs
	}
	body, _ := json.Marshal(asked)
	_, err := r.sender.call(ctx, &request{path: push.PathPreview, body: append(body, first...), question: true, authorization: r.sender.bearer})
	if errors.Is(err, ingest.ErrMalformed) {
		return err
	}
	return nil
}

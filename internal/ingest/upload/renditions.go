package upload

import (
	"fmt"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// This file gives a sender the renditions of an upload that is listed.

// renditionsOf returns each segment's outputs, from their holders unless they are kept here. It returns none if some are gone for good.
func (c *channel) renditionsOf(f *file, r reply, listed outcome, held *budget.Hold) ([][]ingest.Output, error) {
	incomplete := func(outputs []ingest.Output) bool {
		return len(outputs) == 0 || slices.ContainsFunc(outputs, func(o ingest.Output) bool { return o.Data == nil })
	}
	segments := make([][]ingest.Output, listed.segments)
	if r.answer != nil && len(r.answer.outputs()) == listed.segments {
		copy(segments, r.answer.outputs())
	}
	for i := range segments {
		if !incomplete(segments[i]) {
			continue
		}
		fetched, err := c.server.gateway.FetchOutputs(f.ctx, c.name, listed.last-proof.Position(listed.segments-1-i))
		if err != nil || len(fetched) == 0 {
			return nil, err
		}
		if err := held.Grow(sizeOf(fetched)); err != nil {
			return nil, err
		}
		segments[i] = fetched
	}
	return segments, nil
}

func sizeOf(outputs []ingest.Output) (bytes int) {
	for _, o := range outputs {
		bytes += len(o.Data)
	}
	return bytes
}

// wholeRendition returns a rendition's piece of each segment, or nil if one is missing.
func wholeRendition(name string, segments [][]ingest.Output) (pieces [][]byte, size int) {
	for _, outputs := range segments {
		i := slices.IndexFunc(outputs, func(o ingest.Output) bool { return o.Name == name })
		if i < 0 {
			return nil, 0
		}
		pieces, size = append(pieces, outputs[i].Data), size+len(outputs[i].Data)
	}
	return pieces, size
}

func writeRenditions(w http.ResponseWriter, number uint64, segments [][]ingest.Output) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(uploadTimeout))
	parts := multipart.NewWriter(w)
	defer parts.Close()
	w.Header().Set("Content-Type", "multipart/mixed; boundary="+parts.Boundary())
	for _, o := range segments[0] {
		pieces, size := wholeRendition(o.Name, segments)
		if pieces == nil {
			continue
		}
		part, err := parts.CreatePart(textproto.MIMEHeader{
			"Content-Type":        {"video/MP2T"},
			"Content-Length":      {strconv.Itoa(size)},
			"Content-Disposition": {fmt.Sprintf("attachment; filename=%q", fmt.Sprintf("%s_%d.ts", o.Name, number))},
			"Rendition-Name":      {o.Name},
		})
		if err != nil {
			return
		}
		for _, piece := range pieces {
			_, _ = part.Write(piece)
		}
	}
}

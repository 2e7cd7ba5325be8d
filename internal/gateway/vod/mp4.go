package vod

import (
	"context"
	"errors"
	"io"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/recording/library"
)

var mp4 = viewers.NewKind("clip", "video/mp4", "public, max-age=600, immutable")

// An mp4Reader holds one piece of a clip's MP4 at a time. Any recorder can give the next.
type mp4Reader struct {
	route    *Route
	viewer   *viewers.Request
	download *budget.Download
	// request is the one that brought the piece.
	request library.FileRequest
	piece   library.File
}

func (route *Route) serveMP4(r *viewers.Request, of library.Recording) error {
	reader := &mp4Reader{route: route, viewer: r, download: route.memory.Download(), request: library.FileRequest{Recording: of, Name: r.File}}
	defer reader.download.End()
	if err := reader.fetch(0); err != nil {
		return err
	}
	first := reader.piece
	if first.Hash != nil && (!first.Private || r.HasToken()) {
		r.ResponseHeader().Set("Etag", `"`+first.Hash.String()+`"`) // A browser resumes a download only if it has one.
	}
	return r.Send(viewers.Answer{Kind: route.briefIfWithdrawable(mp4, of.Channel.Name, &first), Public: !first.Private, Content: io.NewSectionReader(reader, 0, first.Size)})
}

func (m *mp4Reader) fetch(offset int64) (err error) {
	m.download.End()
	m.request.Offset, m.piece.Body = offset, nil
	if err := m.viewer.AwaitTurn(usualSegmentBytes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(m.viewer.Context(), answerLimit)
	defer cancel()
	if m.piece, err = m.route.library.File(ctx, m.request, m.download.Admit); err == nil {
		m.download.Sending(m.viewer.LimitSending())
	}
	return err
}

func (m *mp4Reader) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < m.request.Offset || at >= m.request.Offset+int64(len(m.piece.Body)) {
			size, tag := m.piece.Size, m.piece.Hash
			if err := m.fetch(at); err != nil {
				return n, err
			} else if m.piece.Size != size || tag != nil && m.piece.Hash != nil && *tag != *m.piece.Hash {
				return n, errors.New("the clip's MP4 has been made anew, without video that was withdrawn")
			}
		}
		if len(m.piece.Body) == 0 {
			return n, io.ErrUnexpectedEOF
		}
		n += copy(p[n:], m.piece.Body[at-m.request.Offset:])
	}
	return n, nil
}

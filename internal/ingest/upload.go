package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/mpegts"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxUploadBytes = 64 << 20
	// uploadTimeout allows for an encoder that sends a 10 s segment as it makes it.
	uploadTimeout = 30 * time.Second
)

var (
	segmentName    = regexp.MustCompile(`(\d{1,18})\.ts$`)
	errNoRendition = fmt.Errorf("%w: no worker made a rendition in time, so the playlist has a gap", ErrUnavailable)
)

// upload serves Livepeer's HTTP push, and ffmpeg's HLS upload.
func (s *Server) upload(w http.ResponseWriter, r *http.Request) {
	if err := s.serveUpload(w, r); err != nil {
		refuse(w, err)
	}
}

func (s *Server) serveUpload(w http.ResponseWriter, r *http.Request) error {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
	request := Request{StreamKey: r.PathValue("key"), Protocol: ProtocolHTTP, Remote: r.RemoteAddr}
	channel, err := s.pipeline.Authorize(r.Context(), request)
	if err != nil || r.Method == http.MethodDelete { // ffmpeg deletes old segments, which were never stored.
		return err
	}
	if err := s.limits.acquire(channel, 0); err != nil {
		return err
	}
	body := &meteredBody{body: r.Body, limits: &s.limits, channel: channel}
	defer func() { s.limits.release(channel, body.bytes) }()
	u := s.holdUploader(request.StreamKey)
	defer u.release()

	name := r.PathValue("name")
	if seq, ok := sequenceOf(name); ok {
		return u.serveSegment(w, r, request, seq, body)
	}
	if ext := path.Ext(name); ext == ".m3u8" || ext == "" {
		return u.servePlaylist(body)
	}
	return fmt.Errorf("%w name %q: upload MPEG-TS as NUMBER.ts", ErrMalformed, name)
}

func sequenceOf(name string) (seq int64, ok bool) {
	match := segmentName.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	seq, err := strconv.ParseInt(match[1], 10, 64)
	return seq, err == nil
}

// A meteredBody charges a channel for an upload as it arrives, since ffmpeg does not say its length.
type meteredBody struct {
	body    io.Reader
	limits  *limits
	channel string
	bytes   int64
}

func (m *meteredBody) Read(p []byte) (int, error) {
	n, err := m.body.Read(p)
	if m.bytes+int64(n) > maxUploadBytes {
		return 0, fmt.Errorf("%w: an upload may have %d MiB; make the segments shorter", ErrTooLarge, maxUploadBytes>>20)
	}
	if err := m.limits.grow(m.channel, int64(n)); err != nil {
		return 0, err
	}
	if m.bytes += int64(n); err != nil && !errors.Is(err, io.EOF) {
		return n, fmt.Errorf("%w request: its body did not arrive: %w", ErrMalformed, err)
	}
	return n, err
}

// servePlaylist looks only for the tag with which an encoder says that it has finished.
func (u *uploader) servePlaylist(body io.Reader) error {
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	last, ended := int64(-1), false
	for line := range bytes.Lines(text) {
		if line = bytes.TrimSpace(line); string(line) == "#EXT-X-ENDLIST" {
			ended = true
		} else if seq, ok := sequenceOf(string(line[max(0, len(line)-32):])); ok {
			last = seq
		}
	}
	if ended {
		return u.end(last + 1)
	}
	return nil
}

func (u *uploader) serveSegment(w http.ResponseWriter, r *http.Request, request Request, seq int64, body io.Reader) error {
	reply := strings.Contains(r.Header.Get("Accept"), "multipart/mixed")
	flights, err := u.take(request, seq, reply, body)
	if err != nil {
		return err
	}
	var renditions []Output
	for i, f := range flights {
		select {
		case <-f.done:
		case <-r.Context().Done():
			return nil // ffmpeg does not wait for its answer.
		}
		switch {
		case f.err != nil:
			return f.err
		case f.result.Gap:
			return errNoRendition
		case reply:
			renditions = joinRenditions(renditions, f.result.Renditions, i == 0)
		}
	}
	if reply {
		writeRenditions(w, seq, renditions)
	}
	return nil
}

// readUpload takes an upload apart before any of it reaches the broadcast, which a bad one then cannot harm.
func readUpload(body io.Reader) (*segmenter.Upload, proof.Hash, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, proof.Hash{}, err
	}
	var upload segmenter.Upload
	reader := mpegts.Reader{OnFrame: upload.Add}
	err = parse(func() error {
		if _, err := reader.Write(data); err != nil {
			return err
		}
		return reader.Flush()
	})
	if err == nil && upload.Empty() {
		err = errors.New("the upload has no video or audio")
	}
	return &upload, proof.Sum(data), malformed(err)
}

// joinRenditions appends a segment's renditions to those before it, and keeps the ones that are whole.
func joinRenditions(sofar, next []Output, first bool) (whole []Output) {
	for _, o := range next {
		for _, before := range sofar {
			if before.Name == o.Name && o.Data != nil {
				whole = append(whole, Output{o.Name, bytes.Join([][]byte{before.Data, o.Data}, nil)})
			}
		}
		if first && o.Data != nil {
			whole = append(whole, o)
		}
	}
	return whole
}

func writeRenditions(w http.ResponseWriter, seq int64, renditions []Output) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(uploadTimeout))
	parts := multipart.NewWriter(w)
	defer parts.Close()
	w.Header().Set("Content-Type", "multipart/mixed; boundary="+parts.Boundary())
	for _, o := range renditions {
		part, err := parts.CreatePart(textproto.MIMEHeader{
			"Content-Type":        {"video/MP2T"},
			"Content-Length":      {strconv.Itoa(len(o.Data))},
			"Content-Disposition": {fmt.Sprintf("attachment; filename=%q", fmt.Sprintf("%s_%d.ts", o.Name, seq))},
			"Rendition-Name":      {o.Name},
		})
		if err != nil {
			return
		}
		_, _ = part.Write(o.Data)
	}
}

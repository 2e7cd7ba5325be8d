package upload

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxUploadBytes = 64 << 20
	// uploadTimeout allows for an encoder that sends a 10 s segment as it makes it.
	uploadTimeout = 30 * time.Second
	// maxRetakes is how often an upload is taken again, when broadcasts of its own sender keep overtaking it.
	maxRetakes = 3
)

var (
	segmentName       = regexp.MustCompile(`(\d{1,18})\.ts$`)
	errUploadTooLarge = fmt.Errorf("%w: an upload may have %d MiB; make the segments shorter", ingest.ErrTooLarge, maxUploadBytes>>20)
)

func (s *Server) upload(w http.ResponseWriter, r *http.Request) {
	err := s.serveUpload(w, r)
	// The path holds the key, which must not travel in the clear if it did not come so.
	secure := r.TLS != nil || strings.EqualFold(r.Header.Get("X-Forwarded-Proto"), "https")
	if referral, ok := errors.AsType[*ingest.Referral](err); ok && secure && !strings.HasPrefix(referral.URL, "https://") {
		err = &ingest.Referral{Err: referral.Err}
	}
	if err != nil {
		ingest.RefuseOrRedirect(w, err, r.URL.RequestURI())
	}
}

func (s *Server) serveUpload(w http.ResponseWriter, r *http.Request) (err error) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(uploadTimeout))
	request := ingest.Request{StreamKey: r.PathValue("key"), Protocol: ingest.ProtocolHTTP, Remote: r.RemoteAddr, Came: s.Arrival()}
	channel, err := s.Pipeline.Authorize(r.Context(), request)
	if err != nil || r.Method == http.MethodDelete { // ffmpeg deletes old segments, which were never stored.
		return err
	}
	defer func() {
		if err != nil && !errors.Is(err, ingest.ErrGap) { // The broadcast has reported its gaps.
			s.Note(channel, err)
		}
		err = s.ReferIfStopping(r.Context(), channel, err)
	}()
	if err := s.CheckRoom(&proof.Header{Channel: channel}, true); err != nil {
		return err
	}
	if err := s.Limits.Acquire(channel); err != nil {
		return err
	}
	defer s.Limits.Release(channel)
	if r.ContentLength > maxUploadBytes {
		return errUploadTooLarge
	}
	buffers := s.Memory.Hold(channel)
	defer buffers.Release()
	if err := buffers.Resize(ingest.PieceBytes); err != nil {
		return err
	}
	if _, err := buffers.Check(int(r.ContentLength)); err != nil {
		return err
	}
	body := &uploadBody{body: r.Body}
	u := s.holdUploader(request.StreamKey)
	defer u.release()

	name := r.PathValue("name")
	if sender, seq, ok := splitName(name); ok {
		return u.serveSegment(w, r, request, &incoming{uploader: u, uploadID: uploadID{seq: seq}, sender: sender, host: hostOf(r)}, body)
	}
	if ext := path.Ext(name); ext == ".m3u8" || ext == "" {
		return u.servePlaylist(path.Dir(name), body, request.Came)
	}
	return fmt.Errorf("%w name %q: upload MPEG-TS as NUMBER.ts", ingest.ErrMalformed, name)
}

// splitName parts a segment's name into its number and what precedes that.
func splitName(name string) (sender string, seq int64, ok bool) {
	at := max(0, len(name)-32)
	match := segmentName.FindStringSubmatch(name[at:])
	if match == nil {
		return "", 0, false
	}
	seq, err := strconv.ParseInt(match[1], 10, 64)
	return strings.TrimSuffix(name, match[0]), seq, err == nil
}

// An uploadBody holds an upload to its limit as it arrives, since ffmpeg does not say its length.
type uploadBody struct {
	body  io.Reader
	bytes int
	err   error
	// turn, if set, is told while a read waits.
	turn *turn
}

func (b *uploadBody) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.turn != nil {
		b.turn.awaited.Store(int64(b.bytes) + 1)
		defer b.turn.awaited.Store(0)
	}
	n, b.err = b.body.Read(p)
	if b.bytes += n; b.bytes > maxUploadBytes {
		n, b.err = 0, errUploadTooLarge
	} else if b.err != nil && !errors.Is(b.err, io.EOF) {
		b.err = fmt.Errorf("%w request: its body did not arrive: %w", ingest.ErrMalformed, b.err)
	}
	return n, b.err
}

// servePlaylist looks only for the tag with which an encoder says that it has finished.
func (u *uploader) servePlaylist(folder string, body io.Reader, came ingest.Arrival) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, ingest.PieceBytes)
	from, last, ended := "", int64(-1), false
	for lines.Scan() {
		if line := bytes.TrimSpace(lines.Bytes()); string(line) == "#EXT-X-ENDLIST" {
			ended = true
		} else if sender, seq, ok := splitName(path.Join(folder, string(line))); ok {
			from, last = sender, seq
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("%w playlist: a line has more than %d KiB; upload MPEG-TS as NUMBER.ts", ingest.ErrMalformed, ingest.PieceBytes>>10)
	case err != nil || !ended:
		return err
	}
	return u.end(from, last, came)
}

func (u *uploader) serveSegment(w http.ResponseWriter, r *http.Request, request ingest.Request, in *incoming, body *uploadBody) error {
	in.whole, in.unsized = strings.Contains(r.Header.Get("Accept"), "multipart/mixed"), r.ContentLength < 0
	reply, err := u.take(request, in, body)
	u.afterUpload(in, err)
	if err != nil {
		return err
	}
	defer func() { reply.close() }()
	failure, err := reply.await(r.Context(), u.server.Pipeline)
	for tries := 0; err == nil && errors.Is(failure, playlist.ErrFenced) && !reply.retry; tries++ {
		again, refusal := in.afterFence(failure)
		if errors.Is(refusal, errOvertaken) && tries < maxRetakes {
			again, refusal = in.takeAgain(request, body.bytes)
		}
		if refusal != nil {
			return refusal
		}
		reply.close()
		reply = again
		failure, err = reply.await(r.Context(), u.server.Pipeline)
	}
	switch {
	case err != nil && r.Context().Err() != nil:
		// ffmpeg does not wait for its answer, so this is no refusal. One that closed only its own half must not read 200.
		http.Error(w, "the upload was taken, but its sender closed the connection before it was listed", http.StatusServiceUnavailable)
		return nil
	case err != nil:
		return err
	case failure != nil && (reply.superseded || reply.retry && !errors.Is(failure, ingest.ErrGap)):
		return ingest.Reword(playlist.ErrTooLate, fmt.Sprintf("upload %d failed before (%s), and its turn has passed; go on with the next", in.seq, failure))
	case failure != nil:
		return failure
	}
	partial, renditions := reply.summary()
	w.Header().Set(push.HeaderOutcome, string(ingest.Result{Partial: partial}.Outcome()))
	if in.whole {
		writeRenditions(w, in.seq, renditions)
	}
	return nil
}

// read takes an upload apart. Unless it gets a head start, none of it reaches the broadcast, which a bad one then cannot harm.
// held counts its frames, and unfinished the one that is being read.
func (in *incoming) read(body io.Reader, held, unfinished *budget.Hold) (proof.Hash, error) {
	defer unfinished.Release()
	in.upload.Grow = held.Grow
	hash := sha256.New()
	reader := &streamer{ingest.Demuxer{Reader: mpegts.Reader{OnFrame: in.upload.Add, Prefer: mpegts.Selection(in.program.Load())}, Held: unfinished}, in}
	err := ingest.Parse(func() error {
		if _, err := io.Copy(reader, io.TeeReader(body, hash)); err != nil {
			return err
		}
		return reader.Flush()
	})
	if in.followed, in.counters = reader.Selected(), reader.Counters(); err == nil && in.upload.Len() == 0 {
		err = errors.New("the upload has no video or audio")
	}
	if err != nil {
		in.brokeOff()
	}
	if err != nil && !ingest.OutOfMemory(err) {
		// A body that is too large or cut short is the better explanation.
		_, broken := io.Copy(io.Discard, body)
		err = cmp.Or(broken, ingest.Malformed(err))
	}
	return proof.Hash(hash.Sum(nil)), err
}

// A streamer is a demuxer that offers the broadcast what it has after each write.
type streamer struct {
	ingest.Demuxer
	in *incoming
}

func (s *streamer) Write(data []byte) (int, error) {
	n, err := s.Demuxer.Write(data)
	if err == nil {
		s.in.counters = s.Counters()
		s.in.stream(s.PictureBegun())
	}
	return n, err
}

// wholeRendition returns a rendition's piece of each segment, or nil if one is missing.
func wholeRendition(name string, segments [][]ingest.Output) (pieces [][]byte, size int) {
	for _, outputs := range segments {
		i := slices.IndexFunc(outputs, func(o ingest.Output) bool { return o.Name == name && o.Data != nil })
		if i < 0 {
			return nil, 0
		}
		pieces, size = append(pieces, outputs[i].Data), size+len(outputs[i].Data)
	}
	return pieces, size
}

func writeRenditions(w http.ResponseWriter, seq int64, segments [][]ingest.Output) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(uploadTimeout))
	parts := multipart.NewWriter(w)
	defer parts.Close()
	w.Header().Set("Content-Type", "multipart/mixed; boundary="+parts.Boundary())
	if len(segments) == 0 {
		return
	}
	for _, o := range segments[0] {
		pieces, size := wholeRendition(o.Name, segments)
		if pieces == nil {
			continue
		}
		part, err := parts.CreatePart(textproto.MIMEHeader{
			"Content-Type":        {"video/MP2T"},
			"Content-Length":      {strconv.Itoa(size)},
			"Content-Disposition": {fmt.Sprintf("attachment; filename=%q", fmt.Sprintf("%s_%d.ts", o.Name, seq))},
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

package upload

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file ends a broadcast for the playlist with which its encoder says that it has finished.

var errNotOnAir = ingest.Reword(playview.ErrFenced, "the playlist ends nothing, because another sender has the channel")

// readPlaylist reports whether the body is a playlist that has ended, and takes the name of its last file.
func (r *request) readPlaylist(name string) (ended bool, err error) {
	extension := strings.ToLower(path.Ext(name))
	if extension != ".m3u8" && extension != "" {
		return false, r.errBadName(name)
	}
	content, err := r.body.open()
	if err != nil {
		return false, err
	}
	buffered := bufio.NewReader(content)
	start, _ := buffered.Peek(len("\ufeff#EXT")) // An error comes again below.
	tagged := bytes.HasPrefix(bytes.TrimPrefix(start, []byte("\ufeff")), []byte("#EXT"))
	const syncByte = 0x47
	if isVideo := bytes.IndexByte(start, syncByte) == 0 && bytes.IndexByte(start, 0) > 0; isVideo || extension == "" && !tagged {
		return false, r.errBadName(name)
	}
	lines := bufio.NewScanner(buffered)
	lines.Buffer(nil, ingest.PieceBytes)
	for lines.Scan() {
		if line := strings.TrimSpace(lines.Text()); line == "#EXT-X-ENDLIST" {
			ended = true
		} else if !strings.HasPrefix(line, "#") && r.name.setFile(path.Join(path.Dir(name), line)) {
			r.lastFiles = append(r.lastFiles[max(len(r.lastFiles)-playlist.RememberedUploads, 0):], r.name.describe())
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return false, fmt.Errorf("%w playlist: a line has more than %d KiB; upload MPEG-TS as NUMBER.ts", ingest.ErrMalformed, ingest.PieceBytes>>10)
	}
	return ended && lines.Err() == nil, lines.Err()
}

// close ends the broadcast once the playlist's last file has been taken, or is overdue.
// The channel is not locked during the wait for a standby, since its uploader may start again.
func (c *channel) close(f *file) error {
	f.arrival, f.readAt = f.body.arrived(), c.server.Awake()
	var finished playview.Broadcast
	if err := c.whenClosable(f, func() error { finished = c.finishedBroadcast(); return nil }); err != nil || finished.Number == 0 {
		return err
	}
	// After an outage, the end itself waits for any standby.
	if relieved, err := c.server.AwaitRelief(f.ctx, c.name, finished.Number); relieved || err != nil && !errors.Is(err, ingest.ErrUnavailable) {
		return err
	}
	return c.whenClosable(f, func() error { return c.end(f, finished.Number) })
}

func (c *channel) whenClosable(f *file, do func() error) error {
	return c.inTurn(f, func(confirmed bool) error {
		switch err := c.mayClose(f); {
		case errors.Is(err, errNotYet):
			return err
		case !confirmed:
			return errUnconfirmed
		case err != nil:
			return err
		}
		return do()
	})
}

// mayClose returns nil if a closing playlist is from the uploader on air, or if nobody is on air.
func (c *channel) mayClose(f *file) error {
	h, last, now := &c.history, &f.named, c.server.Awake()
	whole, arriving := c.queue.others(f, now)
	awaited := slices.ContainsFunc(slices.Concat(whole, arriving), func(other *file) bool {
		return sameSeries(&other.named, last) && other.named.Number <= last.Number
	})
	names := func(file *playlist.UploadFile) bool {
		if !f.name.numbered {
			return file.Sender == last.Sender && file.Host == last.Host
		}
		return sameStem(file, last) && file.Host == last.Host && file.Number == last.Number
	}
	cursor := h.cursor()
	doubted := h.refused != nil && names(h.refused)
	switch waited := now.Sub(f.readAt); {
	case awaited && now.Sub(c.stuckSince(f)) < patience:
		return errNotYet
	case cursor != nil && names(&cursor.File) && !doubted:
		return nil
	case waited < overtaking:
		return errNotYet
	case !h.onAir:
		return nil
	case cursor == nil && c.uploads.Uploaded && !h.sending(time.Now()):
		return nil // The group has no record of its files, as after a restore.
	case cursor == nil, cursor.File.Sender != last.Sender:
		return errNotOnAir
	case h.heard.Sub(f.arrival.at) > dueSlack && !cursor.inherited: // The record dates a file that waited out an outage by its gap.
		return errNotOnAir
	case slices.ContainsFunc(h.outsiders, func(o *outsider) bool { return names(&o.last) }):
		return errNotOnAir
	case !h.overdue(time.Now()):
		return errNotYet
	}
	return nil
}

// finishedBroadcast returns the newest, once its segments are decided. Its Number is 0 unless it is an uploader's, and still open.
func (c *channel) finishedBroadcast() playview.Broadcast {
	switch {
	case c.running():
		c.dropHead()
		c.broadcast.AwaitDecisions()
		return c.broadcast.Progress()
	case c.uploads.Ended || !c.uploads.Uploaded:
		return playview.Broadcast{}
	}
	return c.uploads.Broadcast
}

// end closes a broadcast, unless another has followed it.
func (c *channel) end(f *file, number uint64) error {
	broadcast := c.finishedBroadcast()
	if broadcast.Number != number {
		return nil
	}
	broadcast.Next += proof.Position(c.history.gapsAtEnd(f.lastFiles))
	err := c.server.End(f.ctx, c.name, broadcast)
	if errors.Is(err, playview.ErrFenced) {
		return errNotOnAir
	} else if err == nil {
		c.detach(ingest.ErrReleased)
		c.history.onAir = false
	}
	return err
}

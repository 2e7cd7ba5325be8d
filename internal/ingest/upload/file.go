package upload

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A file is an upload at its channel's owner, from its first byte until it is cut or refused.
// A closing playlist waits in the queue as a file without frames.
type file struct {
	*request
	channel *channel
	// named is what the path shows, and never changes. described has the rest too, as far as the file has been read.
	named, described playlist.UploadFile
	frames           segmenter.Upload
	bytes            int
	// program is the one that was read, among several.
	program mpegts.Selection
	arrival arrival
	// readLate says that it had reached a gateway long before it was read here.
	readLate bool
	// overtakenByRetry says that it was held up, and that a later try of the same upload was taken meanwhile.
	overtakenByRetry bool

	// It joined the queue at joined, and was whole at readAt, which the queue's lock guards. Both are on the clock of ingest.Server.Awake.
	joined, readAt time.Time
	// lastCall is when its last wait for missing files began, on that clock.
	lastCall time.Time
	// contended says that it has waited for the channel while another sender was on air.
	contended bool
	// standby is set if its sender may be one. noBackup says that the sender which replaced its own has proved to be no backup.
	standby  *ingest.StandbyFile
	noBackup bool
	// awaitedSince is when the read began that now waits for its sender, on that clock. It is nil if none does.
	awaitedSince atomic.Pointer[time.Time]

	// firstFrame is when that came. head is set if the broadcast was given the start of this request.
	firstFrame time.Time
	head       *headStart
}

func (c *channel) newFile(r *request) *file {
	named := r.name.describe()
	return &file{request: r, channel: c, named: named, described: named}
}

// wantsRenditions reports whether the answer should bring them.
func (r *request) wantsRenditions() bool {
	return strings.Contains(r.http.Header.Get("Accept"), "multipart/mixed")
}

// read takes a file apart. Unless it gets a head start, none of it reaches the broadcast, which a bad one then cannot harm. held counts its frames.
func (f *file) read(held *budget.Hold) error {
	content, err := f.body.open()
	if err != nil {
		return err
	}
	c, hash := f.channel, sha256.New()
	unfinished := c.server.Memory.Hold(c.name)
	defer unfinished.Release()
	f.frames.Grow = held.Grow
	demuxer := &fileDemuxer{ingest.Demuxer{Reader: mpegts.Reader{OnFrame: f.frames.Add, OnCue: f.frames.AddCue, OnSkip: c.server.Skipped(c.name), Prefer: mpegts.Selection(c.program.Load())}, Held: unfinished}, f}
	err = ingest.Parse(func() error {
		if _, err := io.Copy(demuxer, io.TeeReader(watchedReader{content, f}, hash)); err != nil {
			return err
		}
		return demuxer.Flush()
	})
	if err == nil && f.frames.Len() == 0 {
		err = errors.New("the upload has no video or audio")
	}
	if err != nil {
		c.brokeOff(f)
		if ingest.OutOfMemory(err) {
			return err
		}
		// A body that is too large or cut short is the better explanation.
		_, broken := io.Copy(io.Discard, content)
		return cmp.Or(broken, ingest.Malformed(err))
	}
	f.describe(demuxer.Counters())
	f.described.Hash = binary.BigEndian.Uint64(hash.Sum(nil)) | 1
	f.program, f.arrival = demuxer.Selected(), f.body.arrived()
	f.readLate = time.Since(f.arrival.at) > overtaking
	return nil
}

// describe brings described up to date with the frames so far.
func (f *file) describe(counters mpegts.Counters) {
	first, last, step := f.frames.Clock()
	d := &f.described
	d.Opening, _ = f.frames.Opening()
	d.Begin, d.End = playlist.Stamp(first>>1), playlist.Stamp(last>>1).Add(step)
	d.Counters, d.NextCounters = binary.BigEndian.Uint16(counters.First[:]), binary.BigEndian.Uint16(counters.Next[:])
}

// A fileDemuxer offers the broadcast what it has after each write.
type fileDemuxer struct {
	ingest.Demuxer
	file *file
}

func (d *fileDemuxer) Write(data []byte) (int, error) {
	n, err := d.Demuxer.Write(data)
	if f := d.file; err == nil && (f.head != nil || f.comesAtCapturePace()) {
		f.describe(d.Counters())
		f.channel.stream(f, d.PictureBegun())
	}
	return n, err
}

// A watchedReader counts a file's bytes, and shows the queue for how long they have stalled.
type watchedReader struct {
	content io.Reader
	file    *file
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.file.awaitedSince.Store(new(r.file.channel.server.Awake()))
	defer r.file.awaitedSince.Store(nil)
	n, err := r.content.Read(p)
	r.file.bytes += n
	return n, err
}

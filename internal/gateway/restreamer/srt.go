package restreamer

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/restream"
)

const (
	payloadBytes = 7 * mpegts.PacketBytes
	// A burst leaves in pieces of burstBytes, a burstPause apart, which fit a receiver's socket.
	burstBytes, burstPause = 64 * payloadBytes, 10 * time.Millisecond
	tablesEvery            = 500 * mpegts.Millisecond
	// longestLatency bounds the wait for a receiver to play out its buffer.
	longestLatency = 12 * time.Second
	// firstStamp leaves room before the first frame for a receiver's clock.
	firstStamp = mpegts.Second
)

type srtConnection struct {
	link   *srtLink
	writer *mpegts.Writer
	// tables has the PAT and the PMT, which are next due at tablesDue.
	tables    []byte
	tablesDue mpegts.Ticks
	flushed   time.Time
	hungUp    chan struct{}
}

func dialSRT(ctx context.Context, address string, target restream.Target, t tracks) (connection, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, restream.Unreachable
	}
	return openSRT(ctx, socket, target, t)
}

func openSRT(ctx context.Context, socket net.Conn, target restream.Target, t tracks) (connection, error) {
	audio := mpegts.AAC
	if t.audio == 0 {
		audio = 0
	}
	c := &srtConnection{writer: mpegts.NewWriter(t.video, audio, "", 0), hungUp: make(chan struct{})}
	c.writer.StatePictureSizes()
	c.tables = c.writer.Take()
	err := crash.Contain(func() (err error) { c.link, err = callSRT(ctx, socket, target); return err })
	if errors.Is(err, crash.ErrParser) {
		err = restream.Refused
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	go func() {
		defer close(c.hungUp)
		_ = crash.Contain(func() error { c.link.listen(); return nil }) // Either way the link has ended.
	}()
	return c, nil
}

func (c *srtConnection) write(f frame) error {
	if f.key || f.dts >= c.tablesDue {
		c.writer.Use(append(c.writer.Take(), c.tables...))
		for packet := range slices.Chunk(c.tables, mpegts.PacketBytes) {
			packet[3] = packet[3]&0xf0 | (packet[3]+1)&0x0f // The continuity counter.
		}
		c.tablesDue = f.dts + tablesEvery
	}
	unit := mpegts.Frame{PTS: (firstStamp + f.pts).Stamp(), DTS: (firstStamp + f.dts).Stamp(), Key: f.key, Data: f.data}
	if f.video {
		c.writer.Video(unit)
	} else {
		c.writer.Audio(unit)
	}
	return nil
}

func (c *srtConnection) flush() error {
	data := c.writer.Take()
	defer c.writer.Use(data[:0])
	for len(data) > 0 {
		piece := data[:min(len(data), burstBytes)]
		if err := c.link.send(piece); err != nil {
			return err
		}
		if data = data[len(piece):]; len(data) > 0 {
			time.Sleep(burstPause)
		}
	}
	c.flushed = time.Now()
	return nil
}

func (c *srtConnection) lost() bool { return isClosed(c.hungUp) }

// finish waits until the receiver has played out its buffer, which a close would empty.
func (c *srtConnection) finish() {
	defer c.abort()
	select {
	case <-c.hungUp:
	case <-time.After(time.Until(c.flushed.Add(min(c.link.latency, longestLatency) + acceptedAfter/2))):
	}
}

func (c *srtConnection) abort() { c.link.close() }

package restreamer

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/restream"
)

const (
	defaultLatency = 200 * time.Millisecond
	payloadBytes   = 7 * mpegts.PacketBytes
	// A burst leaves in pieces of burstBytes, a burstPause apart, which fit the library's queue and a receiver's socket.
	burstBytes, burstPause = 64 * payloadBytes, 10 * time.Millisecond
	tablesEvery            = 500 * mpegts.Millisecond
	// firstStamp leaves room before the first frame for a receiver's clock.
	firstStamp = mpegts.Second
)

type srtConnection struct {
	conn    gosrt.Conn
	latency time.Duration
	writer  *mpegts.Writer
	// tables has the PAT and the PMT, which are next due at tablesDue.
	tables    []byte
	tablesDue mpegts.Ticks
	hungUp    atomic.Bool
}

func dialSRT(ctx context.Context, address string, target restream.Target, t tracks) (connection, error) {
	config := gosrt.DefaultConfig()
	config.StreamId, config.Passphrase, config.PayloadSize = target.StreamID, target.Passphrase, payloadBytes
	config.Latency = cmp.Or(target.Latency, defaultLatency)
	conn, err := gosrt.DialWithContext(ctx, "srt", address, config)
	if err != nil && strings.Contains(err.Error(), "rejected") { // The library has no type for that.
		return nil, restream.Refused
	} else if err != nil {
		return nil, restream.Unreachable
	}
	audio := mpegts.AAC
	if t.audio == 0 {
		audio = 0
	}
	c := &srtConnection{conn: conn, latency: config.Latency, writer: mpegts.NewWriter(t.video, audio, "", 0)}
	c.tables = c.writer.Take()
	go func() {
		_, _ = conn.Read(make([]byte, payloadBytes)) // A receiver sends no data.
		c.hungUp.Store(true)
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
		if _, err := c.conn.Write(piece); err != nil {
			return err
		}
		if data = data[len(piece):]; len(data) > 0 {
			time.Sleep(burstPause)
		}
	}
	return c.check()
}

// check stands in for the back pressure that SRT lacks: it gives packets up. It also keeps a service from filling the gateway with its own.
func (c *srtConnection) check() error {
	const tolerated = 1000
	var stats gosrt.Statistics
	c.conn.Stats(&stats)
	switch sum := &stats.Accumulated; {
	case sum.PktRecv > 0:
		return restream.Disconnected
	case sum.PktSendDrop > tolerated && sum.PktSendDrop > sum.PktSent/10:
		return restream.TooSlow
	}
	return nil
}

func (c *srtConnection) lost() bool { return c.hungUp.Load() }

// finish waits until the receiver has played out its buffer, which a close would empty.
func (c *srtConnection) finish() {
	time.Sleep(c.latency + acceptedAfter/2)
	c.abort()
}

func (c *srtConnection) abort() { _ = c.conn.Close() }

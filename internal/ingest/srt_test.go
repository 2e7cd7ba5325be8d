package ingest_test

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// The end of a burst is lost if the socket's buffer is short, or if ffmpeg exits without lingering.
func TestFFmpegSendsAllOfABurstToTheSRTURL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	path, _ := samples.Named("hevc.ts").Make(t)
	samples.FFmpeg(t, "-i", path, "-c", "copy", "-f", "mpegts", srt.URL(w.srt, key))
	await(t, "the end", w.ended)
	assert.Equal(t, 120, w.frames())

	config := gosrt.DefaultConfig()
	_, err := config.UnmarshalURL(srt.URL(w.srt, key))
	require.NoError(t, err)
	assert.Equal(t, key, config.StreamId, "a sender that has no linger still finds the key")
}

// gosrt follows a sender's clock only slowly. When one leaps ahead, its packets wait that much longer than the latency.
func TestSRTKeepsTheLastFramesOfAFastClock(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	path, _ := samples.Named("hevc.ts").Make(t)
	samples.FFmpeg(t, "-re", "-i", path, "-c", "copy", "-f", "mpegts", srt.URL(clockAhead(t, w.srt, 2*time.Second), key))
	await(t, "the end", w.ended)
	assert.Equal(t, 120, w.frames())
}

// clockAhead returns the address of a UDP relay that adds to the timestamps of its caller's data packets, from the second on.
func clockAhead(t *testing.T, server string, by time.Duration) string {
	var ahead time.Duration
	return relay(t, server, func(datagram []byte) {
		if control := datagram[0]&0x80 != 0; !control {
			binary.BigEndian.PutUint32(datagram[8:], binary.BigEndian.Uint32(datagram[8:])+uint32(ahead.Microseconds()))
			ahead = by
		}
	})
}

// A caller's timestamps count from when it began to dial, and not from when it was heard.
func TestASlowSRTHandshakeAddsNoDelay(t *testing.T) {
	t.Parallel()
	const lostFor = 2400 * time.Millisecond
	var firstData, firstHeader atomic.Pointer[time.Time]
	w := newWorld(t, &pipeline{header: func(ingest.Segment) error { firstHeader.CompareAndSwap(nil, new(time.Now())); return nil }})
	dialled := sync.OnceValue(time.Now)
	lossy := relay(t, w.srt, func(datagram []byte) {
		if time.Since(dialled()) < lostFor {
			clear(datagram) // It is now for no socket.
		} else if control := datagram[0]&0x80 != 0; !control {
			firstData.CompareAndSwap(nil, new(time.Now()))
		}
	})
	path, _ := samples.Named("hevc.ts").Make(t)
	samples.FFmpeg(t, "-i", path, "-c", "copy", "-f", "mpegts", srt.URL(lossy, key)+"&connect_timeout=30000")
	await(t, "the end", w.ended)
	assert.Equal(t, 120, w.frames())
	assert.Less(t, firstHeader.Load().Sub(*firstData.Load()), lostFor-200*time.Millisecond)
}

// relay returns the address of a UDP relay that changes what its caller sends.
func relay(t *testing.T, server string, change func(datagram []byte)) string {
	near, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, near.(*net.UDPConn).SetReadBuffer(4<<20))
	far, err := net.Dial("udp", server)
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	var caller atomic.Value
	go func() {
		for buf := make([]byte, 2048); ; {
			n, from, err := near.ReadFrom(buf)
			if err != nil {
				return
			}
			caller.Store(from)
			change(buf[:n])
			_, _ = far.Write(buf[:n])
		}
	}()
	go func() {
		for buf := make([]byte, 2048); ; {
			n, err := far.Read(buf)
			if err != nil {
				return
			}
			_, _ = near.WriteTo(buf[:n], caller.Load().(net.Addr))
		}
	}()
	return near.LocalAddr().String()
}

// sendSRT returns once the server has acknowledged all of the data.
func sendSRT(t *testing.T, address string, latency time.Duration, data []byte) gosrt.Conn {
	config := gosrt.DefaultConfig()
	config.StreamId, config.PeerLatency = key, latency
	conn, err := gosrt.Dial("srt", address, config)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	sent := uint64(0)
	for packet := range slices.Chunk(data, 7*mpegts.PacketBytes) {
		_, err := conn.Write(packet)
		require.NoError(t, err)
		sent++
	}
	await(t, "the acknowledgement", func() bool {
		var stats gosrt.Statistics
		conn.Stats(&stats)
		return stats.Accumulated.PktSentUnique == sent && stats.Instantaneous.PktSendBuf == 0
	})
	return conn
}

func TestAServerThatStopsTakesAllTheSRTThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	// The third piece shows that the last frame of the second is whole.
	sendSRT(t, w.srt, 2*time.Second, slices.Concat(piece(0, 2000), piece(1, 2000), piece(2, 2000)))
	w.stop()
	assert.GreaterOrEqual(t, w.frames(), 120)
	assert.False(t, w.ended(), "the encoder may go on at another gateway")
}

func TestAServerThatStopsEmptiesTheBufferOfALongSRTLatency(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	sendSRT(t, w.srt, time.Minute, slices.Concat(piece(0, 2000), piece(1, 2000), piece(2, 2000)))
	w.stop()
	assert.GreaterOrEqual(t, w.frames(), 120)
}

func TestAServerThatStopsKeepsNoSRTCallerWaitingForAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{startTakes: 4 * time.Second})
	quick := sendSRT(t, w.srt, 0, nil)
	// The stop must wait for this one's start, and then for the rest of its buffer.
	sendSRT(t, w.srt, time.Minute, slices.Concat(piece(0, 2000), piece(1, 2000), piece(2, 2000)))
	told := make(chan time.Time)
	go func() {
		_, _ = quick.Read(make([]byte, 2048))
		told <- time.Now()
	}()
	w.stop()
	assert.Greater(t, time.Since(<-told), time.Second)
}

func TestAServerThatStopsEndsTheBroadcastOfAnSRTCallerThatHasFinished(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	require.NoError(t, sendSRT(t, w.srt, 2*time.Second, slices.Concat(piece(0, 2000), piece(1, 2000))).Close())
	w.stop()
	assert.True(t, w.ended())
}

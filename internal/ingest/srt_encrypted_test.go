package ingest_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

const passphrase = "opensesame-by-srt"

// A keyHolder is a pipeline that takes encrypted SRT, as a gateway does.
type keyHolder struct{ *pipeline }

func (p keyHolder) Passphrase(_ context.Context, channel string) (string, error) {
	if channel != ingest.ChannelOf(key) {
		return "", fmt.Errorf("%w: the stream id names no channel", ingest.ErrUnauthorized)
	}
	return passphrase, nil
}

func (p keyHolder) Authorize(ctx context.Context, r ingest.Request) (string, error) {
	if srt.Opens(r.StreamKey, passphrase) {
		r.StreamKey = key
	}
	return p.pipeline.Authorize(ctx, r)
}

func serveEncryptedSRT(t *testing.T) (p *pipeline, address string) {
	p = &pipeline{}
	return p, serveSRTAt(t, ingest.NewServer(keyHolder{p}))
}

func serveSRTAt(t *testing.T, server *ingest.Server) (address string) {
	tier.System(t)
	udp, err := srt.Listen("127.0.0.1:0")
	require.NoError(t, err)
	done := make(chan error)
	go func() { done <- srt.Serve(t.Context(), server, udp) }()
	t.Cleanup(func() { assert.NoError(t, <-done) })
	return udp.Addr().String()
}

func dialEncrypted(address, id, passphrase string) (gosrt.Conn, error) {
	config := gosrt.DefaultConfig()
	config.StreamId, config.Passphrase = id, passphrase
	return gosrt.Dial("srt", address, config)
}

func TestEncryptedSRTTakesTheUsualSpellingsOfAChannel(t *testing.T) {
	t.Parallel()
	_, address := serveEncryptedSRT(t)
	for _, id := range []string{
		"show", "#!::r=show,m=publish", "#!::m=publish,r=live/show", "#!::u=anna,h=live.example.com,r=show", "#!::u=show", "%23!::r%3Dshow",
		"publish:show", "live/show", "publish/live/show/", "live/show?v=1.5", key, "#!::r=" + key,
	} {
		conn, err := dialEncrypted(address, id, passphrase)
		require.NoError(t, err, id)
		require.NoError(t, conn.Close())
	}
	_, err := dialEncrypted(address, "#!::r=show,m=publish", "not the passphrase")
	require.ErrorContains(t, err, packet.HandshakeType(gosrt.REJ_BADSECRET).String())
	_, err = dialEncrypted(address, "#!::r=other,m=publish", passphrase)
	require.ErrorContains(t, err, rejectedWith(1401))
	_, err = dialSRT(address, "#!::r=show,m=publish")
	require.ErrorContains(t, err, rejectedWith(1401), "a name alone opens nothing")
}

// An overheard is the last handshake that an encrypted caller sent, and its packets of data.
type overheard struct {
	handshake []byte
	data      [][]byte
}

const socketAt, handshakeTypeAt, cookieAt = 12, 36, 44

// overhear has ffmpeg broadcast through a relay.
func overhear(t *testing.T, p *pipeline, address string) overheard {
	var mu sync.Mutex
	var last overheard
	tapped := relay(t, address, func(datagram []byte) {
		mu.Lock()
		defer mu.Unlock()
		if kind := binary.BigEndian.Uint32(datagram); kind == 1<<31 {
			last.handshake = bytes.Clone(datagram)
		} else if kind < 1<<31 {
			last.data = append(last.data, bytes.Clone(datagram))
		}
	})
	path, _ := samples.Named("hevc.ts").Make(t)
	samples.FFmpeg(t, "-i", path, "-c", "copy", "-f", "mpegts", "srt://"+tapped+"?linger=5&passphrase="+passphrase+"&streamid=#!::r=show,m=publish")
	await(t, "the end", p.ended)
	require.Equal(t, 120, p.frames())
	mu.Lock()
	defer mu.Unlock()
	return last
}

// replay sends the handshake from another address, with that address's cookie, and returns the answer.
func (o overheard) replay(t *testing.T, address string) (net.Conn, *packet.CIFHandshake) {
	conn, err := net.Dial("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	ask := func(datagram []byte) *packet.CIFHandshake {
		_, err := conn.Write(datagram)
		require.NoError(t, err)
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
		buf := make([]byte, 2048)
		// A new connection's first acknowledgement can overtake its answer.
		n := 0
		for binary.BigEndian.Uint32(buf) != 1<<31 {
			n, err = conn.Read(buf)
			require.NoError(t, err)
		}
		answer := &packet.CIFHandshake{}
		require.NoError(t, answer.Unmarshal(buf[16:n]))
		return answer
	}
	induction, conclusion := bytes.Clone(o.handshake[:64]), bytes.Clone(o.handshake)
	binary.BigEndian.PutUint32(induction[handshakeTypeAt:], packet.HSTYPE_INDUCTION.Val())
	binary.BigEndian.PutUint32(conclusion[cookieAt:], ask(induction).SynCookie)
	return conn, ask(conclusion)
}

// Each gateway here is new, as one is that has restarted. They share the playlist.
func TestAnOverheardSRTConnectionStartsNoBroadcastAtAnyGateway(t *testing.T) {
	t.Parallel()
	p, address := serveEncryptedSRT(t)
	recording := overhear(t, p, address)
	var parsed packet.CIFHandshake
	require.NoError(t, parsed.Unmarshal(recording.handshake[16:]))
	for _, cause := range []string{"a copy of an earlier one", "not MPEG-TS"} {
		server := ingest.NewServer(keyHolder{p})
		conn, answer := recording.replay(t, serveSRTAt(t, server))
		require.Equal(t, packet.HSTYPE_CONCLUSION, answer.HandshakeType)
		for _, datagram := range recording.data {
			binary.BigEndian.PutUint32(datagram[socketAt:], answer.SRTSocketId)
			_, _ = conn.Write(datagram)
			time.Sleep(time.Millisecond)
		}
		await(t, "a refusal", func() bool { return len(server.Troubles.Of("show")) > 0 })
		assert.Contains(t, server.Troubles.Of("show")[0].Cause, cause)
		// The first half of the salt is not bound to the passphrase, so a change in it passes the handshake.
		recording.handshake[bytes.Index(recording.handshake, parsed.SRTKM.Salt[8:])-1]++
	}
	assert.Equal(t, 120, p.frames())
}

// This network has not seen the handshake. But whoever replays it cannot encrypt.
func TestAnOverheardSRTHandshakeLetsNoPlainPacketIn(t *testing.T) {
	t.Parallel()
	first, address := serveEncryptedSRT(t)
	handshake := overhear(t, first, address)
	path, _ := samples.Named("hevc.ts").Make(t)
	for _, flag := range []packet.PacketEncryption{packet.UnencryptedPacket, packet.EvenAndOddKey} {
		p, address := serveEncryptedSRT(t)
		conn, answer := handshake.replay(t, address)
		require.Equal(t, packet.HSTYPE_CONCLUSION, answer.HandshakeType)
		next := answer.InitialPacketSequenceNumber
		for payload := range slices.Chunk(read(t, path)[:70*188], 7*188) {
			var datagram []byte
			const solo, firstMessage = 3 << 30, 1
			for _, word := range []uint32{next.Val(), solo | uint32(flag)<<27 | firstMessage, 0, answer.SRTSocketId} {
				datagram = binary.BigEndian.AppendUint32(datagram, word)
			}
			_, err := conn.Write(append(datagram, payload...))
			require.NoError(t, err)
			next = next.Inc()
		}
		// The gateway gives up on the silent caller, with a shutdown packet.
		for buf := make([]byte, 2048); binary.BigEndian.Uint16(buf) != 1<<15|uint16(packet.CTRLTYPE_SHUTDOWN); {
			_, err := conn.Read(buf)
			require.NoError(t, err)
		}
		p.mu.Lock()
		assert.Zero(t, p.current.Number, "a broadcast began, with key flag %d", flag)
		p.mu.Unlock()
	}
}

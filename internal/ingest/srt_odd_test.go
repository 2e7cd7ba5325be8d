package ingest_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A bareCaller writes its own SRT packets, so it can send what no library would.
type bareCaller struct {
	net.Conn
	// answer is the listener's last handshake.
	answer packet.CIFHandshake
	// asked is the body of its own last.
	asked []byte
}

// callBare shakes hands in a version of SRT. With a passphrase, it asks for encryption.
func callBare(t *testing.T, address string, version uint32, passphrase string) *bareCaller {
	conn, err := net.Dial("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &bareCaller{Conn: conn}
	hello := packet.CIFHandshake{
		IsRequest: true, Version: 4, ExtensionField: 2, HandshakeType: packet.HSTYPE_INDUCTION, SRTSocketId: 77,
		InitialPacketSequenceNumber: circular.New(1, packet.MAX_SEQUENCENUMBER), MaxTransmissionUnitSize: 1500, MaxFlowWindowSize: 8192,
	}
	hello.PeerIP.FromNetAddr(conn.LocalAddr())
	var body bytes.Buffer
	require.NoError(t, hello.Marshal(&body))
	c.shake(t, body.Bytes())

	hello.Version, hello.HandshakeType, hello.SynCookie = 5, packet.HSTYPE_CONCLUSION, c.answer.SynCookie
	hello.HasSID, hello.StreamId, hello.HasHS = true, key, true
	hello.SRTHS = &packet.CIFHandshakeExtension{SRTVersion: 0x010500, SRTFlags: packet.CIFHandshakeExtensionFlags{
		TSBPDSND: true, TSBPDRCV: true, CRYPT: true, TLPKTDROP: true, PERIODICNAK: true, REXMITFLG: true,
	}}
	if passphrase != "" {
		keys, err := crypto.New(16)
		require.NoError(t, err)
		hello.HasKM, hello.SRTKM = true, &packet.CIFKeyMaterialExtension{}
		require.NoError(t, keys.MarshalKM(hello.SRTKM, passphrase, packet.EvenKeyEncrypted))
	}
	body.Reset()
	require.NoError(t, hello.Marshal(&body))
	if version == 4 { // gosrt reads a stream id in this version, but does not write one.
		copy(body.Bytes(), []byte{0, 0, 0, 4, 0, 0, 0, 2})
	}
	c.shake(t, body.Bytes())
	return c
}

func (c *bareCaller) shake(t *testing.T, body []byte) {
	c.asked = body
	_, err := c.Write(append([]byte{0x80, 15: 0}, body...))
	require.NoError(t, err)
	require.NoError(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	for answer := make([]byte, 1500); ; {
		n, err := c.Read(answer)
		require.NoError(t, err)
		// gosrt starts a connection before it replies, so its first acknowledgement can come first.
		if binary.BigEndian.Uint32(answer) != controlBit|ackControl {
			require.NoError(t, c.answer.Unmarshal(answer[16:n]))
			return
		}
	}
}

// send writes a packet from the first three words of its header.
func (c *bareCaller) send(first, second, timestamp uint32, body []byte) {
	head, _ := binary.Append(nil, binary.BigEndian, []uint32{first, second, timestamp, c.answer.SRTSocketId})
	_, _ = c.Write(append(head, body...))
}

const controlBit, ackControl, shutdownControl, userControl = 1 << 31, 2 << 16, 5 << 16, 0x7fff << 16

// On such a connection, gosrt would panic at a packet that only a listener should send, on a goroutine of its own.
func TestAnSRTCallerWithTheOldHandshakeIsRejected(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	c := callBare(t, w.srt, 4, "")
	require.Equal(t, packet.HandshakeType(gosrt.REJ_VERSION), c.answer.HandshakeType)
}

func TestAnSRTCallerThatAsksAgainGetsTheSameReply(t *testing.T) {
	t.Parallel()
	c := callBare(t, newWorld(t, &pipeline{}).srt, 5, "")
	lost := c.answer
	for reply := make([]byte, 1500); ; {
		_, err := c.Write(append([]byte{0x80, 15: 0}, c.asked...))
		require.NoError(t, err)
		require.NoError(t, c.SetReadDeadline(time.Now().Add(250*time.Millisecond)))
		if n, err := c.Read(reply); err == nil && binary.BigEndian.Uint32(reply) != controlBit|ackControl {
			require.EqualValues(t, controlBit, binary.BigEndian.Uint32(reply), "it is no handshake")
			require.NoError(t, c.answer.Unmarshal(reply[16:n]))
			break
		}
	}
	require.Equal(t, lost, c.answer)
}

// A caller that has heard nothing for too long sends the same packet as one that has finished.
func TestAnSRTCallerThatTimesOutLeavesItsPlaylistOpen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	c, number := callBare(t, w.srt, 5, ""), uint32(1)
	send := func(data []byte) {
		c.send(number, 0xc0000000|number, 0, data)
		number++
	}
	for data := range slices.Chunk(piece(0, 3000), 7*mpegts.PacketBytes) {
		send(data)
	}
	await(t, "a segment", func() bool { return w.frames() > 0 })
	for range 25 {
		time.Sleep(100 * time.Millisecond)
		send(append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, mpegts.PacketBytes-4)...))
	}
	c.send(controlBit|shutdownControl, 0, 0, make([]byte, 4))
	await(t, "the broadcast to be over", func() bool { return w.ended() || len(w.server.Troubles.Of("show")) > 0 })
	require.False(t, w.ended())
	require.Contains(t, w.server.Troubles.Of("show")[0].Cause, "timed out")
}

// A panic in gosrt would end this process, as it would a gateway.
func TestOddSRTPacketsCostOnlyTheirOwnConnection(t *testing.T) {
	t.Parallel()
	_, address := serveEncryptedSRT(t)
	bodies := [][]byte{
		nil,
		{3, 0, 0, 0}, // an error about keys
		{0, 1, 2, 3, 0, 0, 0, 0x3f, 0, 120, 0, 120},                         // the options of version 4
		{0, 0, 0, 2, 0, 0, 0, 9},                                            // a range of packets
		{0x80, 0, 0, 1, 0x7f, 0xff, 0xff, 0xff},                             // the loss of every packet
		{0x12, 0x20, 0x29, 2, 0, 0, 0, 0, 2, 0, 2, 0, 0, 0, 4, 4, 55: 0xff}, // a new key
	}
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := callBare(t, address, 5, []string{"", passphrase}[seed%2])
		require.Equal(t, packet.HSTYPE_CONCLUSION, c.answer.HandshakeType)
		word := func() uint32 { return random.Uint32() >> random.IntN(33) }
		for i := range 2000 {
			body := bytes.Clone(bodies[random.IntN(len(bodies))])
			if random.IntN(2) == 0 {
				for range random.IntN(32) {
					body = append(body, byte(word()))
				}
				if len(body) > 0 {
					body[random.IntN(len(body))] = byte(word())
				}
			}
			switch kind := random.Uint32N(13 + 3*uint32(seed/4)); { // Bad data can end a connection, so half send none.
			case kind == uint32(packet.CTRLTYPE_SHUTDOWN):
			case kind < 10:
				c.send(controlBit|kind<<16, word(), word(), body)
			case kind < 13:
				c.send(controlBit|userControl|random.Uint32N(9), word(), word(), body)
			default:
				c.send(word()&^controlBit, random.Uint32(), word(), body)
			}
			if i%100 == 0 {
				time.Sleep(10 * time.Millisecond) // gosrt drops what does not fit its queues.
			}
		}
		c.send(controlBit|uint32(packet.CTRLTYPE_SHUTDOWN)<<16, 0, 0, nil)
	}
	conn, err := dialSRT(address, key)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

// gosrt keeps a packet that it cannot decrypt until the time that its sender chose, and leaves it out of its buffer's count.
func TestSRTPacketsThatDoNotDecryptCountAsMemory(t *testing.T) {
	t.Parallel()
	memory := budget.New(1 << 30)
	c := callBare(t, serveSRTAt(t, ingest.NewServerWithin(keyHolder{&pipeline{}}, memory)), 5, passphrase)
	const whole, hour = 0xc0000001, 3600_000_000
	c.send(1, whole, 0, nil)
	next := uint32(2)
	await(t, "the packets to be counted", func() bool {
		for range 50 {
			c.send(next, whole, hour, make([]byte, 1316))
			next++
		}
		return memory.Used() > 1<<20
	})
}

func TestAnSRTCallerThatIsHeldUpAsItFinishesClosesItsPlaylist(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	c, number := callBare(t, w.srt, 5, ""), uint32(1)
	for data := range slices.Chunk(piece(0, 3000), 7*mpegts.PacketBytes) {
		c.send(number, 0xc0000000|number, 0, data)
		number++
	}
	time.Sleep(2200 * time.Millisecond) // It neither sends nor answers.
	c.send(controlBit|shutdownControl, 0, 0, make([]byte, 4))
	await(t, "the broadcast to be over", func() bool { return w.ended() || len(w.server.Troubles.Of("show")) > 0 })
	require.True(t, w.ended())
}

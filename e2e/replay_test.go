package e2e

import (
	"bytes"
	byteorder "encoding/binary"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// These are offsets in an SRT handshake.
const handshakeTypeAt, callerSocketAt, cookieAt = 36, 40, 44

func isHandshake(datagram []byte) bool { return byteorder.BigEndian.Uint32(datagram) == 1<<31 }

// tapSRT relays one caller to a server, and keeps its last handshake.
func tapSRT(t *testing.T, server string) (address string, handshake *atomic.Pointer[[]byte]) {
	near, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	far, err := net.Dial("udp", server)
	require.NoError(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	var caller atomic.Value
	handshake = new(atomic.Pointer[[]byte])
	go func() {
		buf := make([]byte, 2048)
		for n, from, err := near.ReadFrom(buf); err == nil; n, from, err = near.ReadFrom(buf) {
			if caller.Store(from); isHandshake(buf) {
				handshake.Store(new(bytes.Clone(buf[:n])))
			}
			_, _ = far.Write(buf[:n])
		}
	}()
	go func() {
		buf := make([]byte, 2048)
		for n, err := far.Read(buf); err == nil; n, err = far.Read(buf) {
			_, _ = near.WriteTo(buf[:n], caller.Load().(net.Addr))
		}
	}()
	return near.LocalAddr().String(), handshake
}

// replayHandshake sends one again from a new address, and returns the type of the answer.
func replayHandshake(t *testing.T, server string, conclusion []byte) uint32 {
	conn, err := net.Dial("udp", server)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	ask := func(datagram []byte) []byte {
		_, err := conn.Write(datagram)
		answer := make([]byte, 2048)
		for err == nil && !isHandshake(answer) {
			_, err = conn.Read(answer)
		}
		require.NoError(t, err)
		return answer
	}
	conclusion = bytes.Clone(conclusion)
	conclusion[callerSocketAt+3]++
	induction := bytes.Clone(conclusion[:64])
	byteorder.BigEndian.PutUint32(induction[handshakeTypeAt:], packet.HSTYPE_INDUCTION.Val())
	copy(conclusion[cookieAt:][:4], ask(induction)[cookieAt:])
	return byteorder.BigEndian.Uint32(ask(conclusion)[handshakeTypeAt:])
}

func TestARecordingOfAStandbyIsRefusedAtEveryProcess(t *testing.T) {
	t.Parallel()
	n := startWithIngests(t, cluster.Spec{Ledgers: 1, Workers: 2, Ingests: 2})
	var urls manage.Channel
	n.tombola("channel", "create", "match", "--ladder", "240p:240:400", "--json").into(&urls)
	c := channel{Name: "match", StreamKey: urls.StreamKey}
	sendTo(t, urls.RTMP)
	n.awaitEncoders(c, "primary rtmp on air")
	server := hostOfURL(t, urls.BackupEncryptedSRT)
	tap, handshake := tapSRT(t, server)
	sendTo(t, strings.Replace(urls.BackupEncryptedSRT, server, tap, 1))
	n.awaitEncoders(c, "primary rtmp on air", "backup srt standby")

	const unauthorized = 2401
	for _, process := range n.Ingests {
		assert.EqualValues(t, unauthorized, replayHandshake(t, hostOfURL(t, process.SRTURL(c.StreamKey)), *handshake.Load()))
	}
}

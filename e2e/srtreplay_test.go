package e2e

import (
	"bytes"
	wire "encoding/binary"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// recordUDP passes one caller's datagrams to a server and back. stop returns those that the caller sent.
func recordUDP(t *testing.T, server string) (address string, stop func() [][]byte) {
	near, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	far, err := net.ResolveUDPAddr("udp", server)
	require.NoError(t, err)
	var sent [][]byte
	var relay sync.WaitGroup
	relay.Go(func() {
		var caller net.Addr
		for buf := make([]byte, 2048); ; {
			n, from, err := near.ReadFrom(buf)
			if err != nil {
				return
			}
			to := caller
			if from.String() != far.String() {
				caller, to, sent = from, far, append(sent, bytes.Clone(buf[:n]))
			}
			_, _ = near.WriteTo(buf[:n], to)
		}
	})
	return near.LocalAddr().String(), func() [][]byte { _ = near.Close(); relay.Wait(); return sent }
}

func TestARecordedSRTConnectionIsRefusedAtAnotherGateway(t *testing.T) {
	t.Parallel()
	const socketAt, kindAt, ownSocketAt, cookieAt, handshake, conclusion = 12, 36, 40, 44, 1 << 31, 1<<32 - 1
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	var c struct {
		URL string `json:"srt_encrypted_url"`
	}
	n.tombola("channel", "create", "safe", "--json").into(&c)
	address, err := url.Parse(c.URL)
	require.NoError(t, err)
	hostOf := func(g *cluster.Node) string {
		u, err := url.Parse(g.SRTURL(""))
		require.NoError(t, err)
		return u.Host
	}
	file := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(file, clipSegments(2).Bytes(), 0o600))
	var stop func() [][]byte
	address.Host, stop = recordUDP(t, hostOf(n.Gateways[0]))
	runProgram(t, exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-i", file, "-c", "copy", "-f", "mpegts", address.String())).ok()
	n.viewer("safe").await(n.Gateways[0], "240p", 1)

	conn, err := net.Dial("udp", hostOf(n.Gateways[1]))
	require.NoError(t, err)
	defer conn.Close()
	answer, accepted := make([]byte, 2048), false
	for _, datagram := range stop() {
		switch kind := wire.BigEndian.Uint32(datagram); {
		case kind == handshake && !accepted:
			if accepted = wire.BigEndian.Uint32(datagram[kindAt:]) == conclusion; accepted {
				copy(datagram[cookieAt:][:4], answer[cookieAt:])
			}
			_, err = conn.Write(datagram)
			require.NoError(t, err)
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = conn.Read(answer)
			require.NoError(t, err)
		case kind < handshake:
			copy(datagram[socketAt:][:4], answer[ownSocketAt:])
			_, _ = conn.Write(datagram)
			time.Sleep(time.Millisecond)
		}
	}
	awaitLog(t, n.Gateways[1], 1, "a copy of an earlier one")
	require.Zero(t, n.attempts(n.Gateways[1], "first"))
}

package restreamer

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/restream"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// A lossySocket loses every tenth new packet, and can pass a receiver off as one of before SRT 1.3.
type lossySocket struct {
	net.Conn
	version byte
}

func (s lossySocket) Write(data []byte) (int, error) {
	if message := binary.BigEndian.Uint32(data[4:]); data[0]&0x80 == 0 && message&resentBit == 0 && message&messageMask%10 == 5 {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func (s lossySocket) Read(data []byte) (int, error) {
	n, err := s.Conn.Read(data)
	if binary.BigEndian.Uint32(data) == controlBit {
		data[headerBytes+3] = s.version
	}
	return n, err
}

func TestAnotherSRTLibraryGetsEveryByteThroughLossAndAChangeOfKey(t *testing.T) {
	tier.System(t)
	for name, c := range map[string]struct {
		version    byte
		passphrase string
	}{"plain": {5, ""}, "encrypted": {5, "ten letters"}, "old handshake": {4, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := gosrt.DefaultConfig()
			config.Latency = 3 * time.Second
			listener, err := gosrt.Listen("srt", "127.0.0.1:0", config)
			require.NoError(t, err)
			defer listener.Close()
			accepted := make(chan gosrt.Conn, 1)
			go func() {
				defer close(accepted)
				if request, err := listener.Accept2(); err == nil && (c.version == 4 || request.StreamId() == "key") && (c.passphrase == "" || request.SetPassphrase(c.passphrase) == nil) {
					conn, _ := request.Accept()
					accepted <- conn
				}
			}()
			socket, err := net.Dial("udp", listener.Addr().String())
			require.NoError(t, err)
			l, err := callSRT(t.Context(), lossySocket{socket, c.version}, restream.Target{StreamID: "key", Passphrase: c.passphrase, Latency: config.Latency})
			require.NoError(t, err)
			defer l.close()
			conn, sent := <-accepted, make([]byte, 60*payloadBytes)
			defer conn.Close()
			go l.listen()
			rand.Read(sent)
			for i, used := range []int{0, keyLife - keyNotice - 10, keyLife - 10} {
				require.Eventually(t, func() bool { l.mu.Lock(); defer l.mu.Unlock(); return len(l.requests) == 0 }, time.Minute, time.Millisecond)
				if l.keys != nil {
					l.keys.used = used
				}
				require.NoError(t, l.send(sent[i*20*payloadBytes:][:20*payloadBytes]))
			}
			got := make([]byte, len(sent))
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = io.ReadFull(conn, got)
			require.NoError(t, err)
			require.True(t, bytes.Equal(sent, got))
		})
	}
}

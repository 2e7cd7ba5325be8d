package restreamer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/datarhei/gosrt/packet"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/restream"
)

// These tests play receivers that send anything. Each fuzz target has 300 seeded cases, which every run of the tests plays.

// allocated returns the bytes that a function asks for, whether or not it keeps them.
func allocated(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// addDamaged seeds a fuzz target with a good exchange, and with copies of it that have extreme or random bytes.
func addDamaged(f *testing.F, good []byte) {
	f.Add(good)
	random := rand.New(rand.NewPCG(1, uint64(len(good))))
	for range 300 {
		bad := slices.Clone(good)
		for range 1 + random.IntN(4) {
			value := []byte{0, 0x7f, 0x80, 0xff, byte(random.Uint32())}[random.IntN(5)]
			copy(bad[random.IntN(len(bad)):], bytes.Repeat([]byte{value}, 1+random.IntN(4)))
		}
		f.Add(bad)
	}
}

func rtmpAnswers(t testing.TB, chunkSize uint32) []byte {
	var b bytes.Buffer
	w := message.NewWriter(&b, bytecounter.NewWriter(&b), false)
	for _, m := range []message.Message{
		&message.SetWindowAckSize{Value: 2_500_000}, &message.SetChunkSize{Value: chunkSize}, &message.UserControlPingRequest{ServerTime: 1},
		command("_result", 1, nil, amf0.Object{{Key: "code", Value: amf0.StrictArray{amf0.ECMAArray{{Key: "a", Value: true}}}}}),
		command("_result", 4, nil, 1.0), command("onStatus", 0, nil, amf0.Object{{Key: "level", Value: "status"}}),
	} {
		require.NoError(t, w.Write(m))
	}
	return b.Bytes()
}

func publishTo(answers []byte) *publisher {
	greeting := append([]byte{3}, make([]byte, 2*1536)...)
	return publish(struct {
		io.Reader
		io.Writer
	}{io.LimitReader(bytes.NewReader(append(greeting, answers...)), maxHandshakeBytes), io.Discard}, restream.Target{Scheme: "rtmp", App: "live", StreamKey: "key"})
}

func FuzzRTMPService(f *testing.F) {
	for _, chunkSize := range []uint32{128, 9 << 20} {
		require.NotNil(f, publishTo(rtmpAnswers(f, chunkSize)))
		addDamaged(f, rtmpAnswers(f, chunkSize))
	}
	f.Fuzz(func(t *testing.T, answers []byte) {
		// The library's reader may panic, which ends only the call.
		require.Less(t, allocated(func() { _ = crash.Contain(func() error { publishTo(answers); return nil }) }), uint64(4<<20))
	})
}

// A mockReceiver is a link's socket. answer is given each packet that the link sends, and returns the replies.
type mockReceiver struct {
	net.Conn
	answer  func(sent []byte) [][]byte
	replies chan []byte
	closed  chan struct{}
	close   sync.Once
	due     time.Time
}

func newMockReceiver(answer func(sent []byte) [][]byte) *mockReceiver {
	return &mockReceiver{answer: answer, replies: make(chan []byte, 1000), closed: make(chan struct{})}
}

func (m *mockReceiver) RemoteAddr() net.Addr                { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (m *mockReceiver) SetReadDeadline(due time.Time) error { m.due = due; return nil }
func (m *mockReceiver) Close() error                        { m.close.Do(func() { close(m.closed) }); return nil }

func (m *mockReceiver) Write(data []byte) (int, error) {
	for _, reply := range m.answer(data) {
		select {
		case m.replies <- reply:
		default:
		}
	}
	return len(data), nil
}

func (m *mockReceiver) Read(into []byte) (int, error) {
	select {
	case reply := <-m.replies:
		return copy(into, reply), nil
	case <-time.After(time.Until(m.due)):
		return 0, os.ErrDeadlineExceeded
	case <-m.closed:
		return 0, net.ErrClosed
	}
}

func words(values ...uint32) (data []byte) {
	for _, v := range values {
		data = binary.BigEndian.AppendUint32(data, v)
	}
	return data
}

func srtControl(kind packet.CtrlType, to uint32, body []byte) []byte {
	return append(words(controlBit|uint32(kind)<<16, 1, 0, to), body...)
}

// srtHandshakes returns the bodies of a receiver's two. The link's first packet gets the last number before they wrap.
func srtHandshakes(version, packetSize, latencyMs uint32) (induction, conclusion []byte) {
	body := func(kind, extension uint32) []byte {
		return words(version, extension, sequenceMask, packetSize, 8192, kind, 7, 9, 0, 0, 0, 0)
	}
	return body(1, 0x4a17), append(body(1<<32-1, 1), words(2<<16|3, srtVersion, 0x3f, latencyMs<<16|latencyMs)...)
}

// callMock calls a receiver with these handshakes, which passes every other packet to answer.
func callMock(induction, conclusion []byte, answer func(to uint32, sent []byte) [][]byte) (*srtLink, error) {
	return callSRT(context.Background(), mockCalled(induction, conclusion, answer), restream.Target{})
}

func mockCalled(induction, conclusion []byte, answer func(to uint32, sent []byte) [][]byte) *mockReceiver {
	var id uint32
	return newMockReceiver(func(sent []byte) [][]byte {
		if binary.BigEndian.Uint32(sent) != controlBit {
			return answer(id, sent)
		}
		if id = binary.BigEndian.Uint32(sent[40:]); binary.BigEndian.Uint32(sent[36:]) == uint32(packet.HSTYPE_INDUCTION) {
			return [][]byte{srtControl(packet.CTRLTYPE_HANDSHAKE, id, induction)}
		}
		return [][]byte{srtControl(packet.CTRLTYPE_HANDSHAKE, id, conclusion)}
	})
}

// FuzzSRTReceiver takes packets that each follow a byte with their length. The first two are the handshakes' bodies.
func FuzzSRTReceiver(f *testing.F) {
	key := append(words(0x12202901, 0, 0x02000200, 0x404), make([]byte, 40)...)
	for _, version := range []uint32{4, 5} {
		induction, conclusion := srtHandshakes(version, 1500, 120)
		var script []byte
		for _, p := range [][]byte{
			induction, conclusion, srtControl(packet.CTRLTYPE_NAK, 0, words(rangeBit|sequenceMask, 3, 5)), srtControl(packet.CTRLTYPE_ACK, 0, words(2, 1000, 0, 8192)),
			append(words(0xffff0003, 0, 0, 0), key...), append(words(0xffff0004, 0, 0, 0), key...), words(1, wholeMessage|1, 1e9, 0, 0), srtControl(packet.CTRLTYPE_HANDSHAKE, 0, conclusion),
		} {
			script = append(append(script, byte(len(p))), p...)
		}
		addDamaged(f, script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		next := func() (p []byte) {
			if len(script) > 0 {
				end := min(1+int(script[0]), len(script))
				p, script = slices.Clone(script[1:end]), script[end:]
			}
			return p
		}
		synctest.Test(t, func(t *testing.T) {
			require.Less(t, allocated(func() {
				var l *srtLink
				if crash.Contain(func() (err error) {
					l, err = callMock(next(), next(), func(uint32, []byte) [][]byte { return nil })
					return err
				}) != nil {
					return
				}
				require.NoError(t, l.send(make([]byte, 10*payloadBytes)))
				for i := 0; len(script) > 0 && i < 100; i++ {
					p := next()
					copy(p[min(12, len(p)):], words(l.id))
					l.socket.(*mockReceiver).replies <- p
				}
				l.listen() // Outside Contain, since none of it may panic.
				require.NoError(t, l.send(make([]byte, 10*payloadBytes)))
			}), uint64(1<<20))
		})
	})
}

func TestAnSRTReceiverWhosePacketsHoldNoVideoIsRefused(t *testing.T) {
	for size, want := range map[uint32]error{0: restream.Refused, 231: restream.Refused, 232: nil, 1<<32 - 1: nil} {
		induction, conclusion := srtHandshakes(5, size, 120)
		_, err := callMock(induction, conclusion, func(uint32, []byte) [][]byte { return nil })
		require.Equal(t, want, err, size)
	}
}

// streamFor sends 100 packets in each tenth of a second, until the link fails. It returns how many the receiver was sent, and the most that the link held.
func streamFor(t *testing.T, length time.Duration, latencyMs uint32, answer func(to, sequence uint32, again bool) [][]byte) (sent, held int, err error) {
	induction, conclusion := srtHandshakes(5, 1500, latencyMs)
	l, err := callMock(induction, conclusion, func(to uint32, p []byte) [][]byte {
		if p[0]&0x80 != 0 {
			return [][]byte{srtControl(packet.CTRLTYPE_KEEPALIVE, to, nil)}
		}
		sent++
		return answer(to, binary.BigEndian.Uint32(p), binary.BigEndian.Uint32(p[4:])&resentBit != 0)
	})
	require.NoError(t, err)
	memory := budget.New(8 << 20)
	l.memory = memory.Hold("news")
	go l.listen()
	defer func() { l.close(); require.Zero(t, memory.Used()) }()
	for end := time.Now().Add(length); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		err = l.send(make([]byte, 100*payloadBytes))
		synctest.Wait()
		held = max(held, len(l.unacknowledged))
	}
	return sent, held, err
}

func TestAnSRTReceiverThatAcknowledgesNothingIsTooSlowAndHoldsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, held, err := streamFor(t, time.Minute, 65535, func(uint32, uint32, bool) [][]byte { return nil })
		require.Equal(t, restream.TooSlow, err)
		require.InDelta(t, 4<<20/packetBytes, held, heldStep, "half of the budget")
	})
}

func TestAnSRTReceiverThatReportsEverythingLostIsTooSlowAndIsNotFlooded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, _, err := streamFor(t, time.Minute, 120, func(to, sequence uint32, _ bool) [][]byte {
			return [][]byte{srtControl(packet.CTRLTYPE_NAK, to, words(rangeBit|(sequence-1<<20)&sequenceMask, sequence))}
		})
		require.Equal(t, restream.TooSlow, err)
		require.LessOrEqual(t, sent, 10_100*3/2+firstResends)
	})
}

func TestAnSRTLinkThatLosesATenthSendsEachAgainAndStaysLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, _, err := streamFor(t, 30*time.Second, 120, func(to, sequence uint32, again bool) [][]byte {
			if again {
				return [][]byte{srtControl(packet.CTRLTYPE_ACK, to, words(sequence+1))}
			} else if sequence%10 == 0 {
				return [][]byte{srtControl(packet.CTRLTYPE_NAK, to, words(sequence))}
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, 33_000, sent)
	})
}

func TestAnSRTLinkThatOnlyReordersStaysLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, err := streamFor(t, 30*time.Second, 120, func(to, sequence uint32, again bool) [][]byte {
			if again {
				return nil
			}
			return [][]byte{srtControl(packet.CTRLTYPE_NAK, to, words(sequence)), srtControl(packet.CTRLTYPE_ACK, to, words(sequence+1))}
		})
		require.NoError(t, err)
	})
}

func TestAnSRTReceiverThatSkipsWhatItLacksIsTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, err := streamFor(t, 30*time.Second, 120, func(to, sequence uint32, again bool) [][]byte {
			if again || sequence%2 == 0 {
				return nil
			}
			return [][]byte{srtControl(packet.CTRLTYPE_NAK, to, words(sequence)), srtControl(packet.CTRLTYPE_ACK, to, words((sequence-300)&sequenceMask))}
		})
		require.Equal(t, restream.TooSlow, err)
	})
}

func TestAnSRTRestreamEndsAfterItsReceiversLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		induction, conclusion := srtHandshakes(5, 1500, 4000)
		l, err := callMock(induction, conclusion, func(uint32, []byte) [][]byte { return nil })
		require.NoError(t, err)
		c := &srtConnection{link: l, flushed: time.Now()}
		c.finish()
		require.Greater(t, time.Since(c.flushed), 4*time.Second)
	})
}

func TestAnSRTReceiverNeedNotWaitForTheNextPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream []byte
		induction, conclusion := srtHandshakes(5, 1500, 120)
		c, err := openSRT(t.Context(), mockCalled(induction, conclusion, func(_ uint32, sent []byte) [][]byte {
			if sent[0]&0x80 == 0 {
				stream = append(stream, sent[headerBytes:]...)
			}
			return nil
		}), restream.Target{}, tracks{video: mpegts.H264})
		require.NoError(t, err)
		defer c.abort()
		require.NoError(t, errors.Join(c.write(keyframeAt(0, h26x.BlackKeyframe())), c.flush()))
		_, size, _ := bytes.Cut(stream, []byte{0, 0, 1, 0xe0})
		require.EqualValues(t, 8+len(h26x.BlackKeyframe()), binary.BigEndian.Uint16(size))
	})
}

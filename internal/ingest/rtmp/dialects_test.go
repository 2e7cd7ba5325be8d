package rtmp_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// on sends a short message on one of the connection's streams.
func on(stream byte, m message) string {
	return string(3+stream) + be(int(m.ms), 3) + be(len(m.body), 3) + string([]byte{m.kind, stream, 0, 0, 0}) + m.body
}

// said returns the commands in the answers to what was sent, as text.
func said(t *testing.T, sent ...[]byte) (all []string) {
	for _, msg := range replies(t, sent...) {
		if values, _ := amf0.Unmarshal(msg.Body); msg.Type == command {
			text := []string{values[0].(string), string('0' + byte(values[1].(float64))), "on", string('0' + byte(msg.MessageStreamID>>24))}
			switch last := values[len(values)-1].(type) {
			case float64:
				text = append(text, string('0'+byte(last)))
			case amf0.Object:
				code, _ := last.GetString("code")
				description, _ := last.GetString("description")
				text = append(text, code, description)
			}
			all = append(all, strings.Join(text, " "))
		}
	}
	return all
}

func TestASecondStreamOnOneConnectionIsRefusedAndTheFirstPlays(t *testing.T) {
	for first := byte(1); first <= 2; first++ {
		second := 3 - first
		sent := []byte(on(0, call("connect", 1.0, amf0.Object{})) + on(0, call("createStream", 2.0, nil)) + on(0, call("createStream", 3.0, nil)) +
			on(first, call("publish", 0.0, nil, "news.key")) + on(second, call("publish", 0.0, nil, "sport.key")) +
			on(first, message{video, 0, picture("a")}) + on(second, message{video, 1, picture("x")}) +
			on(0, call("FCUnpublish", 0.0, nil, "sport.key")) + on(second, call("closeStream", 0.0, nil)) + on(0, call("deleteStream", 0.0, nil, float64(second))) +
			on(first, message{video, 2, picture("b")}) + on(0, call("deleteStream", 0.0, nil, float64(first))))
		conn, _, err := open(sent)
		require.NoError(t, err)
		require.NoError(t, conn.Accept())
		var got string
		for err == nil {
			var f mpegts.Frame
			_, f, err = conn.ReadFrame()
			got += string(f.Data)
		}
		assert.Equal(t, []any{start + "a" + start + "b", io.EOF}, []any{got, err})

		answers := said(t, sent)
		assert.Subset(t, answers, []string{"_result 2 on 0 1", "_result 3 on 0 2", "onStatus 0 on " + string('0'+first) + " NetStream.Publish.Start publishing"})
		assert.Regexp(t, "onStatus 0 on "+string('0'+second)+" NetStream.Publish.Rejected .*one stream.*connection for each", answers)
	}
}

func TestTwoChannelsOnOneStreamEndTheBroadcast(t *testing.T) {
	_, end := frames(t, chunks(call("publish", 0.0, nil, "key"), message{video, 0, picture("a")}))
	assert.Equal(t, io.ErrUnexpectedEOF, end, "a repeat is harmless")
	got, end := frames(t, chunks(call("publish", 0.0, nil, "other"), message{video, 0, picture("x")}))
	assert.Empty(t, got)
	assert.ErrorContains(t, end, "connection for each")
}

func TestEveryCallIsAnswered(t *testing.T) {
	unreadable := call("setBandwidth", 5.0, nil)
	unreadable.body += "\x11\x04\x01" // A value in AMF3.
	assert.Subset(t, said(t, chunks(call("connect", 1.0, amf0.Object{}), call("FCPublish", 0.0, nil, "key"), call("checkBandwidth", 2.0, nil), unreadable,
		call("createStream", 3.0, nil), call("publish", 0.0, nil, "key"), call("ping", 4.0, nil), call("FCUnpublish", 6.0, nil, "key"))), []string{
		"onFCPublish 0 on 0 NetStream.Publish.Start key", "_result 2 on 0", "_result 5 on 0", "_result 4 on 0",
		"_result 6 on 0", "onFCUnpublish 0 on 0 NetStream.Unpublish.Success key",
	})
}

// An encoder may send no more than the gateway's Set Peer Bandwidth without an acknowledgement (5.4.5), and need not name a window.
func TestAnEncoderThatObeysPeerBandwidthNeverWaits(t *testing.T) {
	const size = 100_000
	sent := []byte(control(1, size) + strings.Repeat("\x06"+full(18, 0, size)+string(make([]byte, size)), 80))
	var limit, acknowledged uint32
	for _, msg := range replies(t, hello("live", "key"), sent) {
		switch msg.Type {
		case 6:
			limit = binary.BigEndian.Uint32(msg.Body)
		case 3:
			next := binary.BigEndian.Uint32(msg.Body)
			assert.Less(t, next-acknowledged, limit*2/3)
			acknowledged = next
		}
	}
	assert.Less(t, uint32(len(sent))-acknowledged, limit*2/3)
}

// After hours, acknowledgements fill the buffers of an encoder that never reads. A pipe has none.
func TestAnEncoderThatStopsReadingIsNotHeldUp(t *testing.T) {
	tier.System(t)
	near, far := net.Pipe()
	defer far.Close()
	const size = 3 << 20
	accepted := make(chan struct{})
	go func() { _, _ = io.Copy(io.Discard, far) }()
	go func() {
		_, _ = far.Write(slices.Concat([]byte{3}, make([]byte, 2*1536), hello("live", "key")))
		<-accepted
		_ = far.SetReadDeadline(time.Now())
		_, _ = far.Write([]byte(control(5, 1) + control(1, size) + "\x06" + full(18, 0, size) + string(make([]byte, size)) + on(1, message{video, 0, picture("a")})))
	}()
	conn, _, err := rtmp.Open(near)
	require.NoError(t, err)
	require.NoError(t, conn.Accept())
	close(accepted)
	defer time.AfterFunc(time.Minute/2, func() { near.Close() }).Stop()
	_, f, err := conn.ReadFrame()
	require.NoError(t, err)
	assert.Equal(t, start+"a", string(f.Data))
}

func TestAConnectionThatCannotBeginIsToldWhy(t *testing.T) {
	connect := call("connect", 1.0)
	connect.body += "\x11\x0a\x0b\x01"
	_, _, err := open(chunks(connect))
	require.ErrorIs(t, err, rtmp.ErrMalformed)
	assert.ErrorContains(t, err, "connect is not in AMF0")

	for sent, want := range map[string]string{
		"PROXY TCP4 192.0.2.1 192.0.2.2 50000 1935\r\n": "PROXY protocol", "\r\n\r\n\x00\r\nQUIT\n\x21\x11": "PROXY protocol", "\x16\x03\x01\x02\x00\x01": "RTMPS",
	} {
		_, _, err := rtmp.Open(bytes.NewBufferString(sent))
		require.ErrorIs(t, err, rtmp.ErrMalformed)
		assert.ErrorContains(t, err, want)
	}
}

func TestAConfigurationInAnnexBIsPlayed(t *testing.T) {
	for _, code := range []string{start, start[1:]} {
		got, _ := frames(t, chunks(message{video, 0, "\x17\x00\x00\x00\x00" + code + "SPS" + code + "PPS"}, message{video, 5, "\x17\x01\x00\x00\x00" + code + "frame"}, message{video, 9, picture("b")}))
		assert.Equal(t, []frame{{mpegts.H264, 0, 0, code + "SPS" + code + "PPS"}, {mpegts.H264, 5, 5, code + "frame"}, shown(9, "b")}, got)
	}
}

func TestFFmpegGetsNoAcknowledgementThatItDidNotAskFor(t *testing.T) {
	const size = 3 << 20
	connect := call("connect", 1.0, amf0.Object{{Key: "flashVer", Value: "FMLE/3.0 (compatible; Lavf59.27.100)"}})
	for _, msg := range replies(t, chunks(connect, call("publish", 0.0, nil, "key")), []byte(control(1, size)+"\x06"+full(18, 0, size)), make([]byte, size)) {
		assert.NotEqualValues(t, 3, msg.Type)
	}
}

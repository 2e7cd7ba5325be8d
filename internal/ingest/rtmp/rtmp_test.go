package rtmp_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	audio, video, command, aggregate = 8, 9, 20, 22

	start = "\x00\x00\x00\x01"
	avcC  = "\x01\x42\xc0\x28\xff\xe1\x00\x03SPS\x01\x00\x03PPS"
	hvcC  = "\x01....................\xff\x02\x21\x00\x01\x00\x03SPS\x22\x00\x01\x00\x03PPS"
)

type message struct {
	kind byte
	ms   int64
	body string
}

func call(values ...any) message {
	body, _ := amf0.Data(values).Marshal()
	return message{command, 0, string(body)}
}

func chunks(messages ...message) []byte {
	var out bytes.Buffer
	counted := bytecounter.NewWriter(&out)
	w := rawmessage.NewWriter(counted, counted, false)
	for _, m := range messages {
		_ = w.Write(&rawmessage.Message{ChunkStreamID: m.kind, Type: m.kind, Timestamp: time.Duration(m.ms) * time.Millisecond, Body: []byte(m.body)})
	}
	return out.Bytes()
}

func hello(app, name string) []byte {
	return chunks(call("connect", 1.0, amf0.Object{{Key: "app", Value: app}}), call("createStream", 2.0, nil), call("publish", 3.0, nil, name))
}

// open plays an encoder that sends the bytes after its handshake.
func open(sent ...[]byte) (*rtmp.Conn, string, error) {
	handshake := append([]byte{3}, make([]byte, 2*1536)...)
	return rtmp.Open(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(append(handshake, slices.Concat(sent...)...)), io.Discard})
}

type frame struct {
	codec        mpegts.Codec
	ptsMs, dtsMs int64
	data         string
}

func frames(t *testing.T, sent []byte) (all []frame, end error) {
	conn, _, err := open(hello("live", "key"), sent)
	require.NoError(t, err)
	require.NoError(t, conn.Accept())
	for {
		codec, f, err := conn.ReadFrame()
		if err != nil {
			return all, err
		}
		all = append(all, frame{codec, int64(f.PTS) / 90, int64(f.DTS) / 90, string(f.Data)})
	}
}

func TestTheKeyIsFoundWhereverTheEncoderPutsIt(t *testing.T) {
	for _, path := range [][2]string{{"live", "a.b"}, {"live/a.b", ""}, {"live/", "a.b?x=1"}, {"", "live/a.b"}} {
		_, key, err := open(hello(path[0], path[1]))
		require.NoError(t, err)
		assert.Equal(t, "a.b", key)
	}
}

var enhanced = []message{
	{video, 0, "\x90hvc1" + hvcC},
	{video, 0, "\xd4hvc1 colour metadata"},
	{video, 10, "\x91hvc1\x00\x00\x43\x00\x00\x00\x03one"},
	{video, 20, "\xa3hvc1\x00\x00\x00\x03two"},
	{video, 20, "\xa6\x03av01\x01another track"},
	{video, 30, "\xa6\x13hvc1\x01\x00\x00\x01x\x00\x00\x00\x09\x00\x00\x00\x05three"},
	{video, 40, "\xa7\x02abc\x01hvc1\xff\xff\xfe\x00\x00\x00\x04four"},
	{audio, 0, "\x90mp4a\x11\x90"},
	{audio, 50, "\x91mp4asound"},
}

func TestATrackThatCannotBeReadGivesWayToOneThatCan(t *testing.T) {
	got, end := frames(t, chunks(
		message{audio, 0, "\x90Opusconfig"}, message{audio, 0, "\x95\x00mp4a\x01\x11\x90"},
		message{audio, 10, "\x91Opusframe"}, message{audio, 10, "\x95\x01mp4a\x01sound"}, call("FCUnpublish", 4.0),
	))
	assert.Equal(t, io.EOF, end)
	require.Len(t, got, 1)
	assert.Contains(t, got[0].data, "sound")
}

func TestALengthThatOverrunsItsFrameIsDamage(t *testing.T) {
	conn, _, err := open(hello("live", "key"), chunks(
		message{video, 0, "\x17\x01\x00\x00\x00\x00\x00\x00\x09cut"}, message{video, 10, "\x27\x01\x00\x00\x00\x00\x00\x00\x05whole"},
	))
	require.NoError(t, err)
	require.NoError(t, conn.Accept())
	for _, want := range []string{"cut", "whole"} {
		_, f, err := conn.ReadFrame()
		require.NoError(t, err)
		assert.Equal(t, "\x00\x00\x00\x01"+want, string(f.Data))
		assert.Equal(t, want == "cut", f.Damaged)
	}
}

func TestEnhancedRTMP(t *testing.T) {
	got, end := frames(t, chunks(append(enhanced, call("FCUnpublish", 4.0))...))
	assert.Equal(t, io.EOF, end)
	assert.Equal(t, []frame{
		{mpegts.HEVC, 0, 0, start + "SPS" + start + "PPS"},
		{mpegts.HEVC, 77, 10, start + "one"},
		{mpegts.HEVC, 20, 20, start + "two"},
		{mpegts.HEVC, 30, 30, start + "three"},
		{mpegts.HEVC, 38, 40, start + "four"},
		{mpegts.AAC, 50, 0, "\xff\xf1\x4c\x80\x01\x9f\xfcsound"},
	}, got)
}

// An aggregate message holds FLV tags, whose timestamps count from the first (RTMP 1.0, 7.1.6).
func TestAnAggregateIsTakenApart(t *testing.T) {
	got, end := frames(t, chunks(aggregated, call("FCUnpublish", 4.0)))
	assert.Equal(t, io.EOF, end)
	assert.Equal(t, []frame{
		{mpegts.H264, 500, 500, start + "a"},
		{mpegts.AAC, 510, 0, "\xff\xf1\x4c\x80\x01\x9f\xfcsound"},
		{mpegts.H264, 533, 533, start + "b"},
	}, got)
}

var aggregated = message{aggregate, 500, flvTag(video, 1<<24-10, "\x17\x01\x00\x00\x00\x00\x00\x00\x01a") +
	flvTag(audio, 1<<24-10, "\xaf\x00\x11\x90") + flvTag(audio, 1<<24, "\xaf\x01sound") +
	flvTag(video, 1<<24+23, "\x27\x01\x00\x00\x00\x00\x00\x00\x01b")}

func flvTag(kind byte, ms uint32, body string) string {
	head := []byte{kind, 0, 0, byte(len(body)), byte(ms >> 16), byte(ms >> 8), byte(ms), byte(ms >> 24), 0, 0, 0}
	return string(head) + body + string([]byte{0, 0, 0, byte(len(head) + len(body))})
}

func TestAConnectionThatJustEndsHasNotFinished(t *testing.T) {
	got, end := frames(t, chunks(message{video, 0, "\x17\x00\x00\x00\x00" + avcC}))
	assert.Equal(t, io.ErrUnexpectedEOF, end)
	assert.Equal(t, start+"SPS"+start+"PPS", got[0].data)
}

func TestTimestampsGoOnPastAnyWrap(t *testing.T) {
	for _, bits := range []int{24, 31, 32} {
		const body = "\x27\x01\x00\x00\x00\x00\x00\x00\x01x"
		got, _ := frames(t, chunks(message{video, 1<<bits - 20, body}, message{video, 13, body}))
		assert.EqualValues(t, 33, (got[1].dtsMs-got[0].dtsMs+1<<33/90)%(1<<33/90), "%d bits", bits)
	}
}

func TestWhatCannotBeReadIsNamed(t *testing.T) {
	for want, m := range map[string]message{
		"AV1": {video, 0, "\x91av01x"}, "VP9": {video, 0, "\x91vp09x"}, "FLAC": {audio, 0, "\x91fLaCx"}, "Speex": {audio, 0, "\xbfxx"},
		"surround sound in Opus":   {audio, 0, "\x90OpusOpusHead\x01\x06"},
		"record is cut short":      {video, 0, "\x17\x00\x00\x00\x00" + avcC[:9]},
		"aggregate message is cut": {aggregate, 0, aggregated.body[:15]},
		"frames of 960 samples":    {audio, 0, "\xaf\x00\x11\x94"},
		"unknown layout 3":         {video, 0, "\xa6\x33avc1\x00x"},
		"chunk size of 0":          {1, 0, "\x00\x00\x00\x00"},
	} {
		sent := chunks(m)
		if m.kind == 1 {
			sent = append([]byte("\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00"), m.body...)
		}
		_, err := frames(t, sent)
		require.ErrorIs(t, err, rtmp.ErrMalformed)
		assert.ErrorContains(t, err, want)
	}
}

func TestAnUnauthenticatedPeerMaySendLittle(t *testing.T) {
	_, _, err := open(chunks(message{command, 0, string(make([]byte, 1<<20))}), hello("live", "key"))
	assert.ErrorContains(t, err, "too much data")
}

func FuzzConn(f *testing.F) {
	f.Add(append(hello("live", "key"), chunks(enhanced...)...))
	f.Add(append(hello("live", "key"), chunks(aggregated)...))
	for _, c := range validChunks {
		f.Add(append(hello("live", "key"), c.sent...))
	}
	f.Add(append(hello("live", "key"), chunks(
		message{video, 0, "\x17\x00\x00\x00\x00\x01\x42\xc0\x28\xff\xe1\x00\x08\x67\x42\xc0\x28\xda\x0a\x37\x90\x01\x00\x02\x68\xce"},
		message{audio, 0, "\xaf\x00\x11\x90"}, message{audio, 0, "\xaf\x01sound"},
		message{video, 0, "\x17\x01\x00\x00\x00\x00\x00\x00\x04\x06\x06\x01\x80\x00\x00\x00\x02\x65\x88"},
		message{video, 2000, "\x27\x01\x00\x00\x21\x00\x00\x00\x02\x41\x9a"})...))
	f.Fuzz(func(t *testing.T, sent []byte) {
		conn, _, err := open(sent)
		if err != nil {
			return
		}
		require.NoError(t, conn.Accept())
		cutter := segmenter.New(func(seg segmenter.Chunk) error {
			_, err := mpegts.Scan(seg.Data)
			require.NoError(t, err)
			return nil
		})
		for {
			codec, frame, err := conn.ReadFrame()
			if err != nil {
				require.True(t, errors.Is(err, rtmp.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), "%v", err)
			}
			if err != nil || cutter.Add(codec, frame) != nil {
				_ = cutter.Flush()
				return
			}
		}
	})
}

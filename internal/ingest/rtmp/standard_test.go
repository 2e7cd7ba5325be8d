package rtmp_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// These tests spell their chunks out, and name the sections of RTMP 1.0.

func be(n, size int) string { return string(binary.BigEndian.AppendUint32(nil, uint32(n))[4-size:]) }

// picture is the body of a video message with one unit.
func picture(unit string) string { return "\x27\x01\x00\x00\x00" + be(len(unit), 4) + unit }

// full is a chunk header of type 0, after the chunk stream's id.
func full(kind byte, ms, length int) string {
	head := be(min(ms, 1<<24-1), 3) + be(length, 3) + string(kind) + "\x01\x00\x00\x00"
	if ms >= 1<<24-1 {
		head += be(ms, 4)
	}
	return head
}

func control(kind byte, value int) string { return "\x02" + full(kind, 0, 4) + be(value, 4) }

func shown(ms int64, unit string) frame { return frame{mpegts.H264, ms, ms, start + unit} }

const late = 1<<24 + 5

var (
	long       = strings.Repeat("long", 50)
	head, tail = picture(long)[:128], picture(long)[128:]
	longBytes  = len(picture(long))
)

var validChunks = map[string]struct {
	sent string
	want []frame
}{
	"5.3.1.1, ids of two and three bytes": {
		"\x00\x06" + full(video, 10, longBytes) + head + "\x01\x06\x01" + full(video, 5, 10) + picture("a") + "\xc1\x06\x00" + tail,
		[]frame{shown(5, "a"), shown(10, long)},
	},
	"5.3.1.2.4, a first timestamp serves as the delta": {
		"\x06" + full(video, 40, 10) + picture("a") + "\xc6" + picture("b") + "\xc6" + picture("c") + "\x86" + be(1, 3) + picture("d"),
		[]frame{shown(40, "a"), shown(80, "b"), shown(120, "c"), shown(121, "d")},
	},
	"5.3.1.3, an extended timestamp in every chunk": {
		"\x06" + full(video, late, longBytes) + head + "\xc6" + be(late, 4) + tail + "\x86" + be(33, 3) + head + "\xc6" + tail,
		[]frame{shown(late, long), shown(late+33, long)},
	},
	"an extended timestamp in the first chunk only": {
		"\x06" + full(video, late, longBytes) + head + "\xc6" + tail, []frame{shown(late, long)},
	},
	"an extended timestamp repeated as zeros": {
		string(chunks(message{video, late, picture(long)})), []frame{shown(late, long)},
	},
	"5.4.1, the largest chunk size": {
		control(1, 1<<31-1) + "\x06" + full(video, 0, longBytes) + picture(long), []frame{shown(0, long)},
	},
	"5.4.1, a new size in the middle of a message": {
		"\x06" + full(video, 0, longBytes) + head + control(1, 80) + "\xc6" + tail[:80] + "\xc6" + tail[80:], []frame{shown(0, long)},
	},
	"5.4.2, the length outlives an abort": {
		"\x06" + full(video, 0, longBytes) + head + control(2, 6) + "\x86" + be(33, 3) + head + "\xc6" + tail, []frame{shown(33, long)},
	},
}

func TestValidChunksAreRead(t *testing.T) {
	for name, c := range validChunks {
		got, end := frames(t, []byte(c.sent))
		assert.Equal(t, io.ErrUnexpectedEOF, end, name)
		assert.Equal(t, c.want, got, name)
	}
}

func TestAbortedMessagesDoNotAddUp(t *testing.T) {
	const size = 1 << 20
	dropped := "\x06" + full(video, 0, 2*size) + string(make([]byte, size)) + control(2, 6)
	got, _ := frames(t, []byte(control(1, size)+strings.Repeat(dropped, 25)+"\x06"+full(video, 0, 10)+picture("a")))
	assert.Equal(t, []frame{shown(0, "a")}, got)
}

func TestChunksAreBounded(t *testing.T) {
	var streams, unfinished string
	for id := range 300 {
		streams += "\x01" + be(id, 2) + full(video, 0, 0)
		unfinished += "\x01" + be(id, 2) + full(video, 0, 8<<20) + head
	}
	for want, sent := range map[string]string{
		"more than 256 chunk streams": streams,
		"unfinished messages":         unfinished,
		"more than 10 MiB":            "\x06" + full(video, 0, 11<<20),
		"in the middle of another":    "\x06" + full(video, 0, longBytes) + head + "\x86" + be(0, 3),
		"without a message length":    "\xc6",
	} {
		_, err := frames(t, []byte(sent))
		require.ErrorIs(t, err, rtmp.ErrMalformed, want)
		assert.ErrorContains(t, err, want)
	}
}

// replies returns what an encoder hears by the time that all its bytes are read.
func replies(t *testing.T, sent ...[]byte) (all []*rawmessage.Message) {
	const handshakeBytes = 1 + 2*1536
	var heard bytes.Buffer
	conn, _, err := rtmp.Open(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(slices.Concat([]byte{3}, make([]byte, handshakeBytes-1), slices.Concat(sent...))), &heard})
	require.NoError(t, err)
	for err = conn.Accept(); err == nil; {
		_, _, err = conn.ReadFrame()
	}
	heard.Next(handshakeBytes)
	counted := bytecounter.NewReader(&heard)
	reader := rawmessage.NewReader(counted, counted, nil)
	require.NoError(t, reader.SetChunkSize(64<<10))
	for msg, err := reader.Read(); err == nil; msg, err = reader.Read() {
		all = append(all, msg)
	}
	return all
}

// A peer that has sent a whole window waits, even in the middle of a chunk (5.4.3).
func TestAFullWindowIsAcknowledged(t *testing.T) {
	const window = 100_000
	sent := append(hello("live", "key"), control(5, window)+control(1, 1<<20)+"\x06"+full(video, 0, 1<<20)...)
	heard := replies(t, sent, make([]byte, window-len(sent)-1-2*1536))
	last := heard[len(heard)-1]
	assert.EqualValues(t, 3, last.Type)
	assert.Equal(t, be(window, 4), string(last.Body))
}

// A call with a transaction id gets a result (7.2.1.2), and a broadcast begins with an event (7.3.1).
func TestEveryStepOfPublishingIsAnswered(t *testing.T) {
	var answered []any
	var events []string
	for _, msg := range replies(t, chunks(call("connect", 1.0, amf0.Object{}), call("releaseStream", 2.0, nil, "key"),
		call("FCPublish", 3.0, nil, "key"), call("FCPublish", 0.0, nil, "key"), call("createStream", 4.0, nil), call("publish", 0.0, nil, "key"))) {
		if values, _ := amf0.Unmarshal(msg.Body); msg.Type == command && values[0] == "_result" {
			answered = append(answered, values[1])
		} else if msg.Type == 4 {
			events = append(events, string(msg.Body))
		}
	}
	assert.Equal(t, []any{1.0, 2.0, 3.0, 4.0}, answered)
	assert.Equal(t, []string{"\x00\x00" + be(1, 4)}, events)
}

func TestEnhancedAbilitiesAreStated(t *testing.T) {
	heard := replies(t, hello("live", "key"))
	values, err := amf0.Unmarshal(heard[slices.IndexFunc(heard, func(m *rawmessage.Message) bool { return m.Type == command })].Body)
	require.NoError(t, err)
	assert.Subset(t, values[2], amf0.Object{
		{Key: "capsEx", Value: 7.0},
		{Key: "videoFourCcInfoMap", Value: amf0.Object{{Key: "avc1", Value: 1.0}, {Key: "hvc1", Value: 1.0}}},
	})
}

func TestAModifierMayBeLong(t *testing.T) {
	got, _ := frames(t, chunks(message{video, 7, "\xa7\xff" + be(299, 2) + strings.Repeat("m", 300) + "\x13avc1" + be(1, 4) + "a"}))
	assert.Equal(t, []frame{shown(7, "a")}, got)
}

func TestWithoutTrackZeroTheLowestIsTaken(t *testing.T) {
	track := func(codec string, id int, unit string) string { return codec + be(id, 1) + be(5, 3) + be(1, 4) + unit }
	got, _ := frames(t, chunks(
		message{video, 0, "\xa6\x23" + track("avc1", 5, "x") + track("av01", 1, "y") + track("avc1", 2, "a")},
		message{video, 33, "\xa6\x03avc1\x05" + be(1, 4) + "x"},
		message{video, 33, "\xa6\x03avc1\x02" + be(1, 4) + "b"},
		message{audio, 0, "\x95\x00mp4a\x07\x11\x90"},
		message{audio, 40, "\x95\x01mp4a\x07sound"},
	))
	assert.Equal(t, []frame{shown(0, "a"), shown(33, "b"), {mpegts.AAC, 40, 0, "\xff\xf1\x4c\x80\x01\x9f\xfcsound"}}, got)
}

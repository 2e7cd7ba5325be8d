package samples

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/url"
	"path"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"github.com/stretchr/testify/require"
)

// This file edits FLV and sends it as it is. ffmpeg would repair some faults on the way.

const (
	flvHeader = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
	// A tag has a header before its body, and its own length after it.
	tagHeaderBytes, tagTrailerBytes = 11, 4
	// videoHeaderBytes come before a frame's units. The last three are its composition offset.
	videoHeaderBytes = 5

	audioTag, videoTag, commandMessage = 8, 9, 20
)

// A tag is one message of an FLV file.
type tag struct {
	kind byte
	ms   int
	body []byte
}

func (t tag) isPicture() bool { return t.kind == videoTag && t.body[1] == 1 }
func (t tag) isConfig() bool  { return t.kind == videoTag && t.body[1] == 0 }

func readTags(flv []byte) (tags []tag) {
	for rest := flv[len(flvHeader):]; len(rest) > 0; {
		end := tagHeaderBytes + int(binary.BigEndian.Uint32(rest)&0xffffff)
		stamp := binary.BigEndian.Uint32(rest[4:])
		tags = append(tags, tag{rest[0], int(stamp>>8 | stamp<<24), bytes.Clone(rest[tagHeaderBytes:end])})
		rest = rest[end+tagTrailerBytes:]
	}
	return tags
}

func writeTags(tags []tag) []byte {
	flv := []byte(flvHeader)
	for _, t := range tags {
		flv = binary.BigEndian.AppendUint32(flv, uint32(t.kind)<<24|uint32(len(t.body)))
		flv = append(binary.BigEndian.AppendUint32(flv, uint32(t.ms)<<8|uint32(t.ms)>>24), 0, 0, 0)
		flv = binary.BigEndian.AppendUint32(append(flv, t.body...), uint32(tagHeaderBytes+len(t.body)))
	}
	return flv
}

// SendFLV broadcasts a file's tags unchanged, at once or at their own pace. It returns all that the server said.
func SendFLV(t testing.TB, address string, flv []byte, realTime bool) string {
	t.Helper()
	target, err := url.Parse(address)
	require.NoError(t, err)
	conn, err := net.Dial("tcp", target.Host)
	require.NoError(t, err)
	defer conn.Close()
	_, _, err = handshake.DoClient(conn, false, false)
	require.NoError(t, err)
	said := make(chan []byte)
	go func() { all, _ := io.ReadAll(conn); said <- all }()

	command := func(values ...any) tag {
		body, _ := amf0.Data(values).Marshal()
		return tag{commandMessage, 0, body}
	}
	messages := []tag{
		command("connect", 1.0, amf0.Object{{Key: "app", Value: "live"}}), command("createStream", 2.0, nil), command("publish", 3.0, nil, path.Base(target.Path)),
	}
	messages = append(append(messages, readTags(flv)...), command("FCUnpublish", 4.0))
	counted := bytecounter.NewWriter(conn)
	writer, began := rawmessage.NewWriter(counted, counted, false), time.Now()
	for _, m := range messages {
		at := time.Duration(m.ms) * time.Millisecond
		if realTime {
			time.Sleep(at - time.Since(began))
		}
		if writer.Write(&rawmessage.Message{ChunkStreamID: m.kind, Type: m.kind, Timestamp: at, Body: m.body}) != nil {
			break // The server has hung up, and has said why.
		}
	}
	_ = conn.(*net.TCPConn).CloseWrite()
	return string(<-said)
}

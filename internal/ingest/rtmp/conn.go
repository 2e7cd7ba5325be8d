// Package rtmp is the receiving end of an RTMP broadcast. gortmplib does the handshake, AMF and all writing. Its readers
// are not used: they hold back the first two seconds, and fail on a track that starts late and on some valid chunks.
package rtmp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// A peer may send unauthenticatedBytes before it is accepted.
	unauthenticatedBytes = 128 << 10
	// It may have this much in unfinished messages until then, and afterwards.
	unauthenticatedUnfinishedBytes, unfinishedBytes = 2 * maxCommandBytes, 2 * mpegts.MaxFrameBytes
	// maxCommandBytes also bounds the AMF decoder's recursion.
	maxCommandBytes = 16 << 10

	// streamID is 1, in the byte order that gortmplib wants.
	streamID = 1 << 24

	typeCommandAMF3 = 17
)

// ErrMalformed marks an error in what the peer sent, and not in the connection.
var ErrMalformed = errors.New("bad RTMP")

// A Conn is an encoder's connection. It is for one goroutine.
type Conn struct {
	source    *meter
	reader    chunkReader
	writer    *message.Writer
	tags      tagReader
	aggregate aggregate
	// The peer wants to hear of each window of bytes, if it has named one. acknowledged is the count that it last heard.
	window, acknowledged int64
	caller               caller
	// request is a reconnect request, which any goroutine may leave here. leaving says that it was sent.
	request atomic.Pointer[amf0.Object]
	leaving bool
	// await, if set, runs each read of the connection.
	await func(read func())
}

// A meter counts what a peer sends, and stops it at a limit.
type meter struct {
	io.ReadWriter
	count, limit int64
	// failure is the connection's own error.
	failure error
}

func (m *meter) Read(p []byte) (n int, err error) {
	if m.count >= m.limit {
		return 0, errors.New("too much data before the request to publish")
	}
	n, m.failure = m.ReadWriter.Read(p)
	m.count += int64(n)
	return n, m.failure
}

// Open shakes hands and reads on until the encoder asks to publish. Then call Accept or Fail.
func Open(rw io.ReadWriter) (c *Conn, streamKey string, err error) {
	c = &Conn{source: &meter{ReadWriter: rw, limit: unauthenticatedBytes}, tags: newTagReader()}
	if encrypted, _, err := handshake.DoServer(c.source, false); err != nil || encrypted != nil {
		return nil, "", errors.Join(errors.New("no plain RTMP handshake"), err)
	}
	counted := bytecounter.NewWriter(rw)
	c.writer = message.NewWriter(counted, counted, false)
	c.reader = chunkReader{in: bufio.NewReaderSize(acknowledger{c}, 32<<10), size: 128, streams: map[int]*chunkStream{}, room: unauthenticatedUnfinishedBytes}
	for {
		msg, err := c.read()
		if err != nil {
			return nil, "", err
		}
		switch cmd := commandOf(msg); cmd.name {
		case "connect":
			c.caller = cmd.caller()
			err = c.greet(cmd.id)
		case "releaseStream", "FCPublish":
			err = c.prepare(cmd)
		case "createStream":
			err = c.command("_result", cmd.id, 0, nil, 1.0)
		case "play":
			err = errors.New("this server takes broadcasts only; watch by HLS")
			c.Fail(err)
		case "publish":
			return c, ingest.KeyIn(c.caller.app + "/" + cmd.streamName()), nil
		}
		if err != nil {
			return nil, "", err
		}
	}
}

// The flags with which Enhanced RTMP tells an encoder what it may send.
const canDecode, multitrackAndModifiers = 1.0, 6.0

var abilities = amf0.Object{
	{Key: "capabilities", Value: 31.0},
	{Key: "capsEx", Value: multitrackAndModifiers + canReconnect},
	{Key: "fourCcList", Value: amf0.StrictArray{"avc1", "hvc1", "mp4a"}},
	{Key: "videoFourCcInfoMap", Value: amf0.Object{{Key: "avc1", Value: canDecode}, {Key: "hvc1", Value: canDecode}}},
	{Key: "audioFourCcInfoMap", Value: amf0.Object{{Key: "mp4a", Value: canDecode}}},
}

func (c *Conn) greet(id int) error {
	return errors.Join(
		c.writer.Write(&message.SetWindowAckSize{Value: 2_500_000}),
		c.writer.Write(&message.SetPeerBandwidth{Value: 2_500_000, Type: 2}),
		// ffmpeg answers with the same size, and large chunks are cheaper to read.
		c.writer.Write(&message.SetChunkSize{Value: 64 << 10}),
		c.command("_result", id, 0,
			abilities,
			append(status("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})),
	)
}

// prepare answers a call that means nothing to us. A transaction id other than 0 asks for that.
func (c *Conn) prepare(call command) error {
	if call.id == 0 {
		return nil
	}
	return c.command("_result", call.id, 0, nil, amf0.Undefined{})
}

// ChargeTo has charge told how many bytes of messages the connection is about to hold in all. Its error ends the reading.
func (c *Conn) ChargeTo(charge func(bytes int) error) {
	c.reader.charge = func(bytes int) error {
		c.source.failure = charge(bytes)
		return c.source.failure
	}
}

// OnPicture has begun called, inside ReadFrame, as soon as a large video frame begins to arrive.
// A keyframe takes several frames' time to cross an encoder's uplink.
func (c *Conn) OnPicture(begun func()) { c.reader.onPicture = begun }

// Accept tells the encoder to start sending.
func (c *Conn) Accept() error {
	c.source.limit, c.reader.room = math.MaxInt64, c.reader.room+unfinishedBytes-unauthenticatedUnfinishedBytes
	return errors.Join(
		c.writer.Write(&message.UserControlStreamBegin{StreamID: 1}),
		c.command("onStatus", 0, streamID, nil, status("status", "NetStream.Publish.Start", "publishing")),
	)
}

// Warn tells the encoder of trouble that the broadcast will outlive.
func (c *Conn) Warn(cause error) {
	_ = c.command("onStatus", 0, streamID, nil, status("warning", "NetStream.Publish.Idle", cause.Error()))
}

// Fail tells the encoder why its broadcast is refused or stopped.
func (c *Conn) Fail(cause error) {
	_ = c.command("onStatus", 0, streamID, nil, status("error", "NetStream.Publish.Rejected", cause.Error()))
}

func status(level, code, description string) amf0.Object {
	// ffmpeg shows no description at all if it is longer.
	description = description[:min(len(description), 250)]
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *Conn) command(name string, id int, stream uint32, arguments ...any) error {
	chunkStream := byte(3)
	if stream != 0 {
		chunkStream = 5
	}
	return c.writer.Write(&message.CommandAMF0{ChunkStreamID: chunkStream, MessageStreamID: stream, Name: name, CommandID: id, Arguments: arguments})
}

// ReadFrame returns the next frame, in Annex B or ADTS. It returns io.EOF
// when the encoder says that it has finished, but not when it just goes away.
func (c *Conn) ReadFrame() (mpegts.Codec, mpegts.Frame, error) {
	for {
		c.sendRequest()
		msg, err := c.next()
		if err != nil {
			return 0, mpegts.Frame{}, err
		}
		switch commandOf(msg).name {
		case "FCUnpublish", "deleteStream", "closeStream":
			if c.leaving {
				return 0, mpegts.Frame{}, ingest.ErrStopping // It goes on elsewhere, so its playlist stays open.
			}
			return 0, mpegts.Frame{}, io.EOF
		}
		codec, frame, err := c.tags.read(msg)
		if err != nil {
			return 0, frame, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if len(frame.Data) > 0 {
			return codec, frame, nil
		}
	}
}

// next returns a broadcast's next message, and those of an aggregate one by one.
func (c *Conn) next() (*rawmessage.Message, error) {
	for len(c.aggregate.rest) == 0 {
		msg, err := c.read()
		if err != nil {
			return nil, err
		}
		if msg.Type != typeAggregate {
			return msg, nil
		}
		c.aggregate = aggregate{rest: msg.Body, at: msg.Timestamp}
	}
	return c.aggregate.next()
}

// read returns the next message, having obeyed it if it is about the connection.
func (c *Conn) read() (*rawmessage.Message, error) {
	msg, err := c.reader.read()
	if err == nil {
		err = c.control(msg)
	}
	switch {
	case err == nil:
		return msg, nil
	case c.source.failure == nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	case errors.Is(c.source.failure, io.EOF):
		return nil, io.ErrUnexpectedEOF
	}
	return nil, c.source.failure
}

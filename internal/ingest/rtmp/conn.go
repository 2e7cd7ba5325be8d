// Package rtmp is the receiving end of an RTMP broadcast. gortmplib does the handshake, AMF and all writing. Its readers
// are not used: they hold back the first two seconds, and fail on a track that starts late and on some valid chunks.
package rtmp

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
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
	// The peer hears of each window of bytes, unless it is deaf. acknowledged is the count that it last heard.
	window, acknowledged int64
	accepted, deaf       bool
	streams              streams
	// onRefusal, if set, is told of a second stream.
	onRefusal func(error)
	caller    caller
	// request is a reconnect request, which any goroutine may leave here. leaving says that it was sent.
	request atomic.Pointer[amf0.Object]
	leaving bool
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
	if err := shakeHands(c.source); err != nil {
		return nil, "", err
	}
	counted := bytecounter.NewWriter(rw)
	c.writer = message.NewWriter(counted, counted, false)
	c.reader = chunkReader{in: bufio.NewReaderSize(acknowledger{c}, 32<<10), size: 128, streams: map[int]*chunkStream{}, room: unauthenticatedUnfinishedBytes}
	for connected := false; ; {
		msg, err := c.read()
		if err != nil {
			return nil, "", err
		}
		cmd := commandOf(msg)
		if cmd.unread != nil && (cmd.name == "connect" || cmd.name == "publish" || cmd.name == "" && !connected) {
			err := fmt.Errorf("%w: the encoder's %s is not in AMF0 that this server can read (%w); set its object encoding to AMF0", ErrMalformed, cmp.Or(cmd.name, "first command"), cmd.unread)
			c.Fail(err)
			return nil, "", errors.Join(err, c.command("_error", cmd.id, 0, nil, status("error", "NetConnection.Connect.Rejected", err.Error())))
		}
		switch cmd.name {
		case "connect":
			c.caller, connected = cmd.caller(), true
			err = c.greet(cmd.id)
		case "play":
			err = errors.New("this server takes broadcasts only; watch by HLS")
			c.Fail(err)
		case "publish":
			c.streams.published, c.streams.name, c.streams.refused = cmd.stream, subject[string](cmd), map[uint32]string{}
			return c, ingest.KeyIn(c.path()), nil
		default:
			err = c.answer(cmd)
		}
		if err != nil {
			return nil, "", err
		}
	}
}

// path is that of the URL to which the encoder publishes.
func (c *Conn) path() string { return c.caller.app + "/" + c.streams.name }

// The flags with which Enhanced RTMP tells an encoder what it may send.
const canDecode, multitrackAndModifiers = 1.0, 6.0

var abilities = amf0.Object{
	{Key: "capabilities", Value: 31.0},
	{Key: "capsEx", Value: multitrackAndModifiers + canReconnect},
	{Key: "fourCcList", Value: amf0.StrictArray{"avc1", "hvc1", "mp4a", "Opus", "ac-3", ".mp3"}},
	{Key: "videoFourCcInfoMap", Value: amf0.Object{{Key: "avc1", Value: canDecode}, {Key: "hvc1", Value: canDecode}}},
	{Key: "audioFourCcInfoMap", Value: amf0.Object{
		{Key: "mp4a", Value: canDecode}, {Key: "Opus", Value: canDecode}, {Key: "ac-3", Value: canDecode}, {Key: ".mp3", Value: canDecode},
	}},
}

func (c *Conn) greet(id int) error {
	// ffmpeg closes without waiting. An acknowledgement that came after that would make its system drop the frames that it has yet to send.
	if c.window == 0 && !c.caller.ffmpeg {
		c.window = peerBandwidth / 2
	}
	return errors.Join(
		c.writer.Write(&message.SetWindowAckSize{Value: peerBandwidth}),
		c.writer.Write(&message.SetPeerBandwidth{Value: peerBandwidth, Type: 2}),
		// ffmpeg answers with the same size, and large chunks are cheaper to read.
		c.writer.Write(&message.SetChunkSize{Value: 64 << 10}),
		c.command("_result", id, 0,
			abilities,
			append(status("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})),
	)
}

// ChargeTo has charge told how many bytes of messages the connection is about to hold in all. Its error ends the reading.
func (c *Conn) ChargeTo(charge func(bytes int) error) {
	c.reader.charge = func(bytes int) error {
		c.source.failure = charge(bytes)
		return c.source.failure
	}
}

// pictureBegun reports whether part of a large video frame has come. A keyframe takes several frames' time to cross an encoder's uplink.
func (c *Conn) pictureBegun() bool { return c.reader.picture != nil }

// Accept tells the encoder to start sending.
func (c *Conn) Accept() error {
	c.source.limit, c.reader.room = math.MaxInt64, c.reader.room+unfinishedBytes-unauthenticatedUnfinishedBytes
	early, _ := c.reader.in.Peek(c.reader.in.Buffered())
	c.accepted, c.reader.in = true, bufio.NewReaderSize(io.MultiReader(bytes.NewReader(early), acknowledger{c}), readBytes)
	return c.started()
}

func (c *Conn) started() error {
	return errors.Join(
		c.writer.Write(&message.UserControlStreamBegin{StreamID: max(c.streams.published, 1)}),
		c.report("status", "NetStream.Publish.Start", "publishing"),
	)
}

func (c *Conn) report(level, code, description string) error {
	return c.command("onStatus", 0, max(c.streams.published, 1), nil, status(level, code, description))
}

// Warn tells the encoder of trouble that the broadcast will outlive.
func (c *Conn) Warn(cause error) {
	// ffmpeg prints no warning. As in greet, one that came after it had closed would cost the end of its stream.
	if !c.caller.ffmpeg {
		_ = c.report("warning", "NetStream.Publish.Idle", cause.Error())
	}
}

// Fail tells the encoder why its broadcast is refused or stopped.
func (c *Conn) Fail(cause error) {
	_ = c.report("error", "NetStream.Publish.Rejected", cause.Error())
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
	// gortmplib writes a stream's id in the wrong byte order.
	return c.writer.Write(&message.CommandAMF0{ChunkStreamID: chunkStream, MessageStreamID: bits.ReverseBytes32(stream), Name: name, CommandID: id, Arguments: arguments})
}

// ReadFrame returns the next frame, in Annex B or ADTS, which is valid until the next call. It returns io.EOF
// when the encoder says that it has finished, but not when it just goes away.
func (c *Conn) ReadFrame() (mpegts.Codec, mpegts.Frame, error) {
	for {
		c.sendRequest()
		msg, err := c.next()
		if err != nil {
			return 0, mpegts.Frame{}, err
		}
		cmd := commandOf(msg)
		// An encoder that has gone may still have frames in our buffers, so only what it sent can fail here.
		if err := c.answer(cmd); errors.Is(err, ErrMalformed) {
			return 0, mpegts.Frame{}, err
		}
		if c.streams.isOther(msg.MessageStreamID) {
			continue
		}
		if c.streams.ends(cmd) {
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
		if msg.Type != typeAggregate || c.streams.isOther(msg.MessageStreamID) {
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

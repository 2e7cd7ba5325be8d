package rtmp

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	// peerBandwidth is how much an encoder is told that it may send without an acknowledgement. It gets one at half of that.
	peerBandwidth = 2_500_000
	// deafAfter is how long an acknowledgement waits for an encoder that has let its buffers fill.
	deafAfter = time.Second
)

func (c *Conn) control(msg *rawmessage.Message) error {
	if len(msg.Body) < 4 {
		return nil
	}
	switch value := binary.BigEndian.Uint32(msg.Body); message.Type(msg.Type) {
	case message.TypeSetChunkSize:
		if value == 0 {
			return errors.New("a chunk size of 0")
		}
		c.reader.size = int(min(value, mpegts.MaxFrameBytes))
	case message.TypeAbortMessage:
		c.reader.abort(int(value))
	case message.TypeSetWindowAckSize:
		// A tiny window would have us answer every chunk.
		c.window = int64(min(max(value, 32<<10), peerBandwidth/2))
	case message.TypeUserControl:
		if len(msg.Body) == 6 && message.UserControlType(value>>16) == message.UserControlTypePingRequest {
			return c.writer.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(msg.Body[2:])})
		}
	}
	return nil
}

// An acknowledger reads the connection. Before it waits, it sends any acknowledgement that the peer may be waiting for.
type acknowledger struct{ *Conn }

func (a acknowledger) Read(p []byte) (int, error) {
	if count := a.source.count; a.window > 0 && !a.deaf && count-a.acknowledged >= a.window {
		a.acknowledged = count
		a.acknowledge(uint32(count))
	}
	return a.source.Read(p)
}

// acknowledge gives up for good on an encoder that does not read. That one, or one that has gone, may still have frames to send.
func (c *Conn) acknowledge(count uint32) {
	conn, timed := c.source.ReadWriter.(interface{ SetWriteDeadline(time.Time) error })
	if timed = timed && c.accepted; timed {
		_ = conn.SetWriteDeadline(time.Now().Add(deafAfter))
	}
	if c.deaf = c.writer.Write(&message.Acknowledge{Value: count}) != nil; timed && !c.deaf {
		_ = conn.SetWriteDeadline(time.Time{})
	}
}

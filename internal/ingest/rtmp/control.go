package rtmp

import (
	"encoding/binary"
	"errors"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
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
		c.window = int64(max(value, 32<<10))
	case message.TypeUserControl:
		if len(msg.Body) == 6 && message.UserControlType(value>>16) == message.UserControlTypePingRequest {
			return c.writer.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(msg.Body[2:])})
		}
	}
	return nil
}

// An acknowledger reads the connection. Before it waits, it sends any acknowledgement that the peer may be waiting for.
type acknowledger struct{ *Conn }

func (a acknowledger) Read(p []byte) (n int, err error) {
	if count := a.source.count; a.window > 0 && count-a.acknowledged >= a.window {
		a.acknowledged = count
		// An encoder that has gone may still have frames in our buffers.
		_ = a.writer.Write(&message.Acknowledge{Value: uint32(count)})
	}
	if a.await == nil {
		return a.source.Read(p)
	}
	a.await(func() { n, err = a.source.Read(p) })
	return n, err
}

type command struct {
	name      string
	id        int
	arguments amf0.Data
}

// commandOf returns a command without a name for any other message.
func commandOf(msg *rawmessage.Message) command {
	body := msg.Body
	if msg.Type == typeCommandAMF3 && len(body) > 0 {
		body = body[1:] // A format byte, and then AMF0.
	} else if message.Type(msg.Type) != message.TypeCommandAMF0 {
		return command{}
	}
	if len(body) > maxCommandBytes {
		return command{}
	}
	values, err := amf0.Unmarshal(body)
	if err != nil || len(values) < 2 {
		return command{}
	}
	name, _ := values[0].(string)
	id, _ := values[1].(float64)
	return command{name, int(id), values[2:]}
}

func (c command) caller() (who caller) {
	var object amf0.Object
	for _, argument := range c.arguments[:min(1, len(c.arguments))] {
		switch properties := argument.(type) {
		case amf0.Object:
			object = properties
		case amf0.ECMAArray:
			object = amf0.Object(properties)
		}
	}
	who.app, _ = object.GetString("app")
	who.tcURL, _ = object.GetString("tcUrl")
	capabilities, _ := object.GetFloat64("capsEx")
	who.reconnects = int64(capabilities)&canReconnect != 0
	return who
}

func (c command) streamName() (name string) {
	if len(c.arguments) > 1 {
		name, _ = c.arguments[1].(string)
	}
	return name
}

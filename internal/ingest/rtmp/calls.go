package rtmp

import (
	"errors"
	"fmt"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

const maxStreams = 16

var errSecondStream = errors.New("this server takes one stream on a connection; open a connection for each channel")

type command struct {
	name      string
	id        int
	stream    uint32
	arguments amf0.Data
	// unread says why there are no arguments.
	unread error
}

// commandOf returns a command without a name for any other message.
func commandOf(msg *rawmessage.Message) command {
	body := msg.Body
	if msg.Type == typeCommandAMF3 && len(body) > 0 {
		body = body[1:] // A format byte, and then AMF0.
	} else if message.Type(msg.Type) != message.TypeCommandAMF0 {
		return command{}
	}
	// A name and an id come first, and are all that most calls need.
	const nameHead, idBytes = 3, 9
	head := min(nameHead+number(body[min(1, len(body)):min(nameHead, len(body))])+idBytes, len(body), maxCommandBytes)
	values, err := amf0.Unmarshal(body[:head])
	if err != nil || len(values) < 2 {
		return command{unread: errors.New("it has no name and id")}
	}
	name, _ := values[0].(string)
	id, _ := values[1].(float64)
	cmd := command{name: name, id: int(id), stream: msg.MessageStreamID}
	if len(body) > maxCommandBytes {
		cmd.unread = fmt.Errorf("it has over %d KiB", maxCommandBytes>>10)
	} else if head < len(body) {
		cmd.arguments, cmd.unread = amf0.Unmarshal(body[head:])
	}
	return cmd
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
	version, _ := object.GetString("flashVer")
	who.ffmpeg = strings.Contains(version, "Lavf")
	capabilities, _ := object.GetFloat64("capsEx")
	who.reconnects = int64(capabilities)&canReconnect != 0
	return who
}

// subject returns the argument that names a stream, by its name or its id.
func subject[T string | float64](c command) (value T) {
	if len(c.arguments) > 1 {
		value, _ = c.arguments[1].(T)
	}
	return value
}

// streams tells the stream that is published from any others on its connection. Some encoders are careless
// with ids, so a message is another stream's only if the encoder has made use of two.
type streams struct {
	created, published uint32
	name               string
	// refused has the names that others asked to publish.
	refused map[uint32]string
}

func (s *streams) isOther(id uint32) bool {
	_, refused := s.refused[id]
	return refused || s.published != 0 && id != s.published && id != 0 && id <= s.created
}

// ends reports whether a command ends the stream that is published.
func (s *streams) ends(cmd command) bool {
	switch cmd.name {
	case "closeStream":
		return true
	case "deleteStream":
		return !s.isOther(uint32(subject[float64](cmd)))
	case "FCUnpublish":
		for _, name := range s.refused {
			if name == subject[string](cmd) && name != s.name {
				return false
			}
		}
		return true
	}
	return false
}

// answer replies to any call but connect and the first publish, since some encoders wait for each reply.
func (c *Conn) answer(cmd command) (err error) {
	switch name := subject[string](cmd); cmd.name {
	case "", "_result", "_error", "onStatus", "deleteStream", "closeStream":
		return nil
	case "createStream":
		c.streams.created = min(c.streams.created+1, maxStreams)
		return c.command("_result", cmd.id, 0, nil, float64(c.streams.created))
	case "publish":
		return c.publishAgain(cmd, name)
	case "FCPublish":
		err = c.command("onFCPublish", 0, 0, nil, status("status", "NetStream.Publish.Start", name))
	case "FCUnpublish":
		err = c.command("onFCUnpublish", 0, 0, nil, status("status", "NetStream.Unpublish.Success", name))
	}
	if cmd.id == 0 || err != nil { // An id of 0 asks for no result.
		return err
	}
	return c.command("_result", cmd.id, 0, nil, amf0.Undefined{})
}

func (c *Conn) publishAgain(cmd command, name string) error {
	s := &c.streams
	switch {
	case cmd.stream == s.published && name == s.name:
		return c.started()
	case cmd.stream == s.published || cmd.stream == 0 || len(s.refused) == maxStreams:
		return fmt.Errorf("%w: %w", ErrMalformed, errSecondStream) // Nothing would tell their frames apart.
	}
	s.refused[cmd.stream] = name
	if c.onRefusal != nil {
		c.onRefusal(errSecondStream)
	}
	return c.command("onStatus", 0, cmd.stream, nil, status("error", "NetStream.Publish.Rejected", errSecondStream.Error()))
}

package restreamer

import (
	"encoding/binary"
	"io"
	"net"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/restream"
)

// maxUnreadable is how many messages that cannot be parsed are passed over before an answer.
const maxUnreadable = 8

// A publisher asks a service to take a stream. It stands in for the library's client, which gives up at a message that it cannot parse, such as ffmpeg's onFCPublish.
type publisher struct {
	*message.Writer
	reader  *rawmessage.Reader
	counted *bytecounter.ReadWriter
}

// Read returns the next command. It stands in for the library's reader, which lets a service's chunk size set aside 10 MB, and parses media too.
func (p *publisher) Read() (message.Message, error) {
	for {
		raw, err := p.reader.Read()
		if err != nil {
			return nil, err
		}
		const pingRequest = "\x00\x06"
		switch kind, body := message.Type(raw.Type), raw.Body; {
		case kind == message.TypeSetChunkSize && len(body) == 4: // No longer chunk is ever read whole.
			err = p.reader.SetChunkSize(min(binary.BigEndian.Uint32(body), maxHandshakeBytes))
		case kind == message.TypeUserControl && len(body) == 6 && string(body[:2]) == pingRequest:
			err = p.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
		case kind == message.TypeCommandAMF0:
			var values amf0.Data
			if values, err = amf0.Unmarshal(body); len(values) >= 3 {
				name, _ := values[0].(string)
				id, _ := values[1].(float64)
				return command(name, int(id), values[2:]...), nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

func (p *publisher) BytesReceived() uint64 { return p.counted.Reader.Count() }
func (p *publisher) BytesSent() uint64     { return p.counted.Writer.Count() }

// publish returns nil unless the service accepts.
func publish(socket io.ReadWriter, target restream.Target) *publisher {
	p := &publisher{counted: bytecounter.NewReadWriter(socket)}
	if _, _, err := handshake.DoClient(p.counted, false, false); err != nil {
		return nil
	}
	p.Writer, p.reader = message.NewWriter(p.counted, p.counted.Writer, false), rawmessage.NewReader(p.counted, p.counted.Reader, nil)
	connect := amf0.Object{
		{Key: "app", Value: target.App}, {Key: "type", Value: "nonprivate"}, {Key: "flashVer", Value: "FMLE/3.0 (compatible; Tombola)"},
		{Key: "tcUrl", Value: target.Scheme + "://" + net.JoinHostPort(target.Host, target.Port) + "/" + target.App},
	}
	if p.Write(&message.SetChunkSize{Value: writeBufferBytes}) != nil || p.ask("_result", command("connect", 1, connect)) == nil {
		return nil
	}
	// The library writes video on one stream, so no other will do.
	if p.ask("_result", command("releaseStream", 2, nil, target.StreamKey), command("FCPublish", 3, nil, target.StreamKey), command("createStream", 4, nil)) != float64(publishedStream>>24) {
		return nil
	}
	request := command("publish", 5, nil, target.StreamKey, "live")
	request.ChunkStreamID, request.MessageStreamID = 4, publishedStream
	var status amf0.Object
	switch answer := p.ask("onStatus", request).(type) {
	case amf0.Object:
		status = answer
	case amf0.ECMAArray:
		status = amf0.Object(answer)
	}
	if level, _ := status.GetString("level"); level != "status" {
		return nil
	}
	return p
}

func command(name string, id int, arguments ...any) *message.CommandAMF0 {
	return &message.CommandAMF0{ChunkStreamID: 3, Name: name, CommandID: id, Arguments: arguments}
}

// ask sends commands, and returns the last argument of the answer to the last of them. That is nil unless the answer has the wanted name.
func (p *publisher) ask(wanted string, commands ...*message.CommandAMF0) any {
	for _, c := range commands {
		if p.Write(c) != nil {
			return nil
		}
	}
	id := commands[len(commands)-1].CommandID
	for unreadable := 0; unreadable <= maxUnreadable; {
		m, err := p.Read()
		answer, ok := m.(*message.CommandAMF0)
		switch {
		case err != nil:
			unreadable++
		case !ok:
		case answer.Name == wanted && (answer.CommandID == id || answer.CommandID == 0):
			return answer.Arguments[len(answer.Arguments)-1]
		case answer.Name == "_error" && answer.CommandID == id:
			return nil
		}
	}
	return nil
}

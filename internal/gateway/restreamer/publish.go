package restreamer

import (
	"encoding/binary"
	"io"
	"math/bits"
	"net"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/restream"
)

// maxUnreadable is how many messages that cannot be parsed are passed over before an answer.
const maxUnreadable = 8

// A publisher asks a service to take a stream. It stands in for the library's client, which gives up at a message that it cannot parse, such as ffmpeg's onFCPublish.
type publisher struct {
	*message.Writer
	reader *rawmessage.Reader
	// tags writes on chunk streams of its own, for the stream whose id the service gave.
	tags   *rawmessage.Writer
	stream float64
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

// streamID has the library's byte order.
func (p *publisher) streamID() uint32 { return bits.ReverseBytes32(uint32(p.stream)) }

var chunkStreams = map[message.Type]byte{message.TypeDataAMF0: 5, message.TypeVideo: 6, message.TypeAudio: 7}

func (p *publisher) sendTag(kind message.Type, at mpegts.Ticks, body []byte) error {
	return p.tags.Write(&rawmessage.Message{ChunkStreamID: chunkStreams[kind], Timestamp: duration(at), Type: uint8(kind), MessageStreamID: p.streamID(), Body: body})
}

// publish returns nil unless the service accepts.
func publish(socket io.ReadWriter, target restream.Target) *publisher {
	counted := bytecounter.NewReadWriter(socket)
	if _, _, err := handshake.DoClient(counted, false, false); err != nil {
		return nil
	}
	p := &publisher{
		Writer: message.NewWriter(counted, counted.Writer, false), reader: rawmessage.NewReader(counted, counted.Reader, nil),
		tags: rawmessage.NewWriter(counted, counted.Writer, false),
	}
	p.tags.SetChunkSize(writeBufferBytes)
	connect := amf0.Object{
		{Key: "app", Value: target.App}, {Key: "type", Value: "nonprivate"}, {Key: "flashVer", Value: "FMLE/3.0 (compatible; Tombola)"},
		{Key: "tcUrl", Value: target.Scheme + "://" + net.JoinHostPort(target.Host, target.Port) + "/" + target.App},
	}
	if p.Write(&message.SetChunkSize{Value: writeBufferBytes}) != nil || p.ask("_result", command("connect", 1, connect)) == nil {
		return nil
	}
	created := p.ask("_result", command("releaseStream", 2, nil, target.StreamKey), command("FCPublish", 3, nil, target.StreamKey), command("createStream", 4, nil))
	var given bool
	if p.stream, given = created.(float64); !given {
		return nil
	}
	request := command("publish", 5, nil, target.StreamKey, "live")
	request.ChunkStreamID, request.MessageStreamID = 4, p.streamID()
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

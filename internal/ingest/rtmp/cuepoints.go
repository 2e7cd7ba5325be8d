package rtmp

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A cue point becomes an ID3 tag whose text is its value as JSON.
const cuePointName = "onCuePoint"

// readData takes a data message. It never fails, so that a damaged one cannot stop the video.
func (r *tagReader) readData(msg *rawmessage.Message) {
	body := msg.Body
	if message.Type(msg.Type) == message.TypeDataAMF3 {
		body = bytes.TrimPrefix(body, []byte{0}) // It says that AMF0 follows.
	}
	body = bytes.TrimPrefix(body, []byte("\x02\x00\x0d@setDataFrame"))
	value, isCuePoint := bytes.CutPrefix(body, []byte("\x02\x00\x0a"+cuePointName))
	if !isCuePoint {
		if !describesStream(body) {
			r.onSkip("timed data in RTMP other than onCuePoint (such as onTextData)")
		}
		return
	}
	text, ok := cuePointJSON(value)
	if !ok || len(r.cues) == proof.MaxSourceCues {
		r.onSkip("an onCuePoint that is damaged, too large or one of too many")
		return
	}
	clock := *r // Some encoders give a cue point no timestamp, which must not move the frames' clock.
	r.cues = append(r.cues, mpegts.Frame{PTS: clock.stamp(msg), Untimed: r.begun && msg.Timestamp == 0, Data: cues.TextTag(cuePointName, text)})
}

func cuePointJSON(value []byte) (string, bool) {
	if len(value) > proof.MaxID3Bytes {
		return "", false
	}
	values, err := amf0.Unmarshal(value)
	if err != nil || len(values) == 0 {
		return "", false
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // Or a cue point of XML grows to six times its size, and past the limit of a tag.
	err = encoder.Encode(plainValue(values[0]))
	return strings.TrimSuffix(text.String(), "\n"), err == nil
}

func plainValue(value any) any {
	switch value := value.(type) {
	case amf0.ECMAArray:
		return plainValue(amf0.Object(value))
	case amf0.Object:
		object := map[string]any{}
		for _, entry := range value {
			object[entry.Key] = plainValue(entry.Value)
		}
		return object
	case amf0.StrictArray:
		list := make([]any, len(value))
		for i := range value {
			list[i] = plainValue(value[i])
		}
		return list
	case amf0.Undefined:
		return nil
	}
	return value
}

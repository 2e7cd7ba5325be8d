package whip

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"
)

// An offer is a sender's session description, which has at most one track of each kind.
type offer struct {
	// text has no candidates, so nothing is ever sent to an address that the sender only names.
	text string
	// video and audio have the codec that is taken, and then the video's for retransmissions. Each is empty if there is no such track.
	video, audio []webrtc.RTPCodecParameters
}

func readOffer(text []byte) (o offer, _ error) {
	var description sdp.SessionDescription
	if err := description.Unmarshal(append([]byte(strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))), "\r\n"...)); err != nil {
		return o, errors.New("the offer is not SDP")
	}
	for _, media := range description.MediaDescriptions {
		if err := o.take(media); err != nil {
			return o, err
		}
		media.Attributes = slices.DeleteFunc(media.Attributes, sdp.Attribute.IsICECandidate)
	}
	group, _ := description.Attribute(sdp.AttrKeyGroup)
	switch tracks := len(description.MediaDescriptions); {
	case tracks == 0:
		return o, errors.New("the offer has no track")
	case tracks > 1 && len(strings.Fields(group)) != 1+tracks:
		return o, errors.New("the offer does not bundle its tracks; send both on one port")
	}
	cleaned, err := description.Marshal()
	o.text = string(cleaned)
	return o, err
}

func (o *offer) take(media *sdp.MediaDescription) (err error) {
	has := func(key string) bool { _, found := media.Attribute(key); return found }
	switch kind := media.MediaName.Media; {
	case has(sdp.AttrKeyRecvOnly), has(sdp.AttrKeyInactive):
		return fmt.Errorf("the offer does not send its %.20s; this address takes broadcasts only, so watch by HLS", kind)
	case has("simulcast"):
		return errors.New("simulcast is not supported; send one layer, from which the renditions are made")
	case kind == "video" && o.video == nil:
		o.video, err = choose(media, webrtc.MimeTypeH264, "H.264")
	case kind == "audio" && o.audio == nil:
		o.audio, err = choose(media, webrtc.MimeTypeOpus, "Opus")
	default:
		return fmt.Errorf("the offer has a further track of %.20q; send one of video, one of audio, or both", kind)
	}
	return err
}

// choose prefers the sender's first that can split a frame over packets.
func choose(media *sdp.MediaDescription, mimeType, name string) ([]webrtc.RTPCodecParameters, error) {
	offered := codecsOf(media)
	matches := func(c webrtc.RTPCodecParameters) bool { return strings.EqualFold(c.MimeType, mimeType) }
	i := slices.IndexFunc(offered, func(c webrtc.RTPCodecParameters) bool {
		return matches(c) && strings.Contains(c.SDPFmtpLine, "packetization-mode=1")
	})
	if i < 0 {
		i = slices.IndexFunc(offered, matches)
	}
	if i < 0 {
		return nil, fmt.Errorf("the offer's %s is %.120s, which is not supported; send %s", media.MediaName.Media, namesOf(offered), name)
	}
	chosen := []webrtc.RTPCodecParameters{offered[i]}
	repairs := func(c webrtc.RTPCodecParameters) bool {
		return strings.EqualFold(c.MimeType, webrtc.MimeTypeRTX) && slices.Contains(strings.Split(c.SDPFmtpLine, ";"), fmt.Sprint("apt=", offered[i].PayloadType))
	}
	if rtx := slices.IndexFunc(offered, repairs); rtx >= 0 {
		chosen = append(chosen, offered[rtx])
	}
	return chosen, nil
}

// codecsOf returns a track's, in the sender's order of preference.
func codecsOf(media *sdp.MediaDescription) (all []webrtc.RTPCodecParameters) {
	const payloadTypes = 128
	alone := sdp.SessionDescription{MediaDescriptions: []*sdp.MediaDescription{media}}
	known := alone.GetCodecMap()
	for _, format := range media.MediaName.Formats[:min(len(media.MediaName.Formats), payloadTypes)] {
		number, err := strconv.ParseUint(format, 10, 7)
		if codec, found := known[uint8(number)]; err == nil && found {
			channels, _ := strconv.ParseUint(codec.EncodingParameters, 10, 16) // Video has none.
			all = append(all, webrtc.RTPCodecParameters{PayloadType: webrtc.PayloadType(number), RTPCodecCapability: webrtc.RTPCodecCapability{
				MimeType: media.MediaName.Media + "/" + codec.Name, ClockRate: codec.ClockRate, Channels: uint16(channels), SDPFmtpLine: codec.Fmtp,
			}})
		}
	}
	return all
}

func namesOf(codecs []webrtc.RTPCodecParameters) string {
	var names []string
	for _, codec := range codecs {
		_, name, _ := strings.Cut(codec.MimeType, "/")
		if isRepair := slices.Contains([]string{"rtx", "red", "ulpfec", "flexfec-03"}, strings.ToLower(name)); !isRepair && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "of no known codec"
	}
	return strings.Join(names, " or ")
}

// A browser's defaults are for calls: speech in mono, and video that starts at 300 kbit/s, in a small picture that then grows.
// Each change of size would be a discontinuity.
var wishes = map[string]string{"audio": "stereo=1;maxaveragebitrate=128000", "video": "x-google-start-bitrate=2000"}

// withWishes adds those to the first codec of each track of an answer.
func withWishes(answer *webrtc.SessionDescription) ([]byte, error) {
	description, err := answer.Unmarshal()
	if err != nil {
		return nil, err
	}
	for _, media := range description.MediaDescriptions {
		for i, a := range media.Attributes {
			if a.Key == "fmtp" && !strings.Contains(a.Value, "apt=") && !strings.Contains(a.Value, "stereo") {
				// Nothing here reads Opus's forward error correction, and the sound is worse for the room that it takes.
				echoed := strings.ReplaceAll(a.Value, "useinbandfec=1", "useinbandfec=0")
				media.Attributes[i].Value = strings.TrimRight(echoed, "; ") + ";" + wishes[media.MediaName.Media]
				break
			}
		}
	}
	return description.Marshal()
}

package recording

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/proof"
)

// A Tip is all that a writer needs to go on with a recording.
type Tip struct {
	*Head
	// OpenPage has the entries after the last full page.
	OpenPage []Entry
}

// Begin returns the tip of a recording that has no pack yet.
func Begin(ref Ref, private bool) Tip {
	return Tip{Head: &Head{Ref: ref, Private: private, Manifest: proof.Manifest{ID: newID(ref), Channel: ref.Channel.Name}}}
}

// Numbers returns those of the recording and of its newest pack. Both are 0 for a channel that has no recording.
func (t Tip) Numbers() (recording, pack uint32) {
	if t.Head == nil {
		return 0, 0
	}
	return t.Ref.Number, t.Pack
}

// After reports whether the tip is later than that pack of that recording.
func (t Tip) After(recording, pack uint32) bool {
	ownRecording, ownPack := t.Numbers()
	return ownRecording > recording || ownRecording == recording && ownPack > pack
}

// FullPages counts the pages that no later pack changes.
func (h *Head) FullPages() int { return int(h.Manifest.Entries) / proof.PageEntries }

// Encode returns the tip as recorders keep it on their disks.
func (t Tip) Encode() []byte {
	return marshal(&pb.Tip{Channel: t.Ref.Channel.Proto(), Recording: t.Ref.Number, Pack: t.Pack, Head: encodeHead(t.Head), OpenPage: EncodePage(t.OpenPage)})
}

// DecodeTip undoes Encode.
func DecodeTip(data []byte) (tip Tip, err error) {
	var m pb.Tip
	if err := proto.Unmarshal(data, &m); err != nil {
		return Tip{}, err
	}
	if tip.Head, err = decodeHead(Ref{ChannelFromProto(m.Channel), m.Recording}, m.Pack, m.Head); err != nil {
		return Tip{}, err
	}
	tip.OpenPage, err = decodePage(m.OpenPage)
	return tip, err
}

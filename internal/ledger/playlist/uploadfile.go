package playlist

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file has what gateways and a playlist group tell each other about uploads. uploadlog.go has the group's rules.

// RememberedUploads is how many of a channel's last uploads are recognised when they are sent again.
const RememberedUploads = 64

// A Stamp is a timestamp of MPEG-TS without its lowest bit, so that it wraps when that does.
type Stamp uint32

// Sub returns how much later s is.
func (s Stamp) Sub(other Stamp) time.Duration {
	return time.Duration(int32(s-other)) * time.Second / 45_000
}

// Add returns the timestamp d after s.
func (s Stamp) Add(d time.Duration) Stamp { return s + Stamp(d*45_000/time.Second) }

// An UploadFile describes one uploaded file. The group only stores it, for the channel's next owner.
type UploadFile struct {
	// Sender is a hash of the stream key and of the id in the path, if any. Host is one of the sender's address, or 0 if it has an id.
	Sender, Host uint32
	// Stem is a hash of the name without its Number, and Pattern one of the stem without any digit.
	Stem, Pattern uint32
	Number        uint64
	// Opening is a checksum up to the first picture. Hash covers all of the bytes, and is 0 while they are arriving.
	Opening uint32
	Hash    uint64
	// Its media is from Begin to End.
	Begin, End Stamp
	// Counters are the continuity counters with which its tracks begin, and NextCounters those that would come next.
	Counters, NextCounters uint16
}

// An UploadPart says which upload a segment was cut from. No segment has frames of two.
type UploadPart struct {
	// Epoch is that of the owner which cut it.
	Epoch uint64
	// Serial numbers the channel's uploads from 1, in the order of their positions.
	Serial uint64
	File   UploadFile
	// Index counts the file's segments from 0, and Last says that no other follows.
	Index uint32
	Last  bool
}

// An UploadRecord is what has become of an upload that has a position.
type UploadRecord struct {
	Serial, Broadcast uint64
	File              UploadFile
	// First says that its broadcast began with it.
	First bool
	// Parts is how many segments it was cut into, or 0 until the last has a position. Viewers can see Listed of them.
	Parts, Listed uint32
	// Gap says that a part became one, and Partial that a part lacks a rendition.
	Gap, Partial bool
	// Next is the position after its last part, once that has one. It is 0 before version 7.
	Next proof.Position
	// Placed is how much of it has positions. The group stores only what is shown, and that from version 7.
	Placed Placed

	// The rest are worked out for each answer. Age is the time since it arrived.
	Age time.Duration
	// Pending says that a part has a position which viewers cannot see yet.
	Pending bool
	// Resumable says that no part is decided, so that a new owner can list it from the position At.
	Resumable bool
	At        proof.Position
}

// Placed measures the first parts of an upload.
type Placed struct{ Parts, Ms uint32 }

// add counts a slot's part. Any that are missing before it count as long as they can be, so that no frame is listed twice.
func (p *Placed) add(s *slot) {
	if index := s.binding.index; index >= p.Parts {
		p.Parts, p.Ms = index+1, p.Ms+(index-p.Parts)*proof.MaxDurationMs+s.entry.DurationMs
	}
}

// Whole reports whether all of the upload is listed.
func (r *UploadRecord) Whole() bool { return r.Parts > 0 && r.Listed == r.Parts && !r.Gap }

// An UploadClaim asks who owns a channel's uploads. The gateway that asks becomes the owner if there is none.
type UploadClaim struct {
	// Gateway is the name of the one that asks. It is empty to ask without becoming the owner.
	Gateway string
	// Displaces names an owner that does not answer, or cannot serve.
	Displaces string
	// Renew asks an owner's next epoch, so that nothing which it sent earlier can still get a position.
	Renew bool
	// FirstTry, if set, brings an upload's deadline forward.
	FirstTry *FirstTry
	// Waived, if set, is an upload that its owner has refused for lack of funds or room. That gets no position, and so no gap.
	Waived *UploadRecord
}

// A FirstTry is a request that was held up at a gateway, while a retry of it got the position.
type FirstTry struct {
	// Serial and Hash are those of the upload's record.
	Serial, Hash uint64
	Age          time.Duration
}

// Uploads answers an UploadClaim.
type Uploads struct {
	// Owner is the one gateway that can give an upload a position, and Epoch rises whenever that changes.
	Owner string
	Epoch uint64
	// HandedOver says that the last owner was replaced on air, and that no upload has had a position since. It may have held some.
	HandedOver bool
	// Broadcast is the channel's newest, and its Next the first position that is free. Uploaded says that an upload began it.
	Broadcast playview.Broadcast
	Uploaded  bool
	// OnAir is false once it has Ended, or has been silent for a minute. Ordered says that `channel end` ended it.
	OnAir, Ended, Ordered bool
	// Quiet is the time since it last opened a position, and Idle the time since any upload was last heard of.
	Quiet, Idle time.Duration
	// Records has the last uploads, oldest first.
	Records []UploadRecord
	// Waived is the last that a claim named, if it came after all of those. It is nil before version 7.
	Waived *UploadRecord
	// EndedUploaders is empty before version 8.
	EndedUploaders []EndedUploader
}

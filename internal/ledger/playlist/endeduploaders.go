package playlist

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// This file remembers the uploaders that `channel end` took off the air. They have no connection to close, so any later owner
// of the channel's uploads must know them, even after a restore.

// RememberedEnds is how many of them a channel keeps.
const RememberedEnds = 8

// An EndedUploader is one that was on air at `channel end`.
type EndedUploader struct {
	Broadcast uint64
	// File is its last that had a position, which arrived at UnixMs.
	File   UploadFile
	UnixMs uint64
	// Followed says that a later broadcast has begun with the same key and id.
	Followed bool
	// Age is the time since UnixMs. Only an answer has it.
	Age time.Duration
}

// EndedUploaderNews says that a channel has such an uploader, or that one has been followed.
type EndedUploaderNews struct {
	Channel string
	EndedUploader
}

// endedUploaders is oldest first. Freeze relies on its never being changed in place.
type endedUploaders []EndedUploader

// with adds one, or what is newly known of it.
func (all endedUploaders) with(e EndedUploader) endedUploaders {
	all = slices.Clone(all)
	i, known := slices.BinarySearchFunc(all, e, func(a, b EndedUploader) int { return cmp.Compare(a.Broadcast, b.Broadcast) })
	if known {
		all[i].Followed = all[i].Followed || e.Followed
		return all
	}
	all = slices.Insert(all, i, e)
	return all[max(len(all)-RememberedEnds, 0):]
}

// followedBy takes a file that has got a position.
func (all endedUploaders) followedBy(broadcast uint64, f *UploadFile) endedUploaders {
	for _, e := range all {
		if !e.Followed && e.File.Sender == f.Sender && e.Broadcast < broadcast {
			e.Followed = true
			all = all.with(e)
		}
	}
	return all
}

// at returns them with their ages at a date.
func (all endedUploaders) at(unixMs uint64) []EndedUploader {
	aged := slices.Clone(all)
	for i := range aged {
		aged[i].Age = milliseconds(unixMs - min(unixMs, aged[i].UnixMs))
	}
	return aged
}

// noteOrder takes the end of a channel's broadcast by `channel end`.
func (m *Machine) noteOrder(ch *channel) {
	u := &ch.uploadLog
	u.ordered = u.broadcast == ch.broadcast.Number
	if m.version < version.V8 || !u.ordered || ch.phase == ended || len(u.records) == 0 {
		return
	}
	if last := ch.describeUpload(m.now, &u.records[len(u.records)-1]); last.Broadcast == u.broadcast {
		arrived := m.date - min(m.date, uint64(last.Age.Milliseconds()))
		u.ended = u.ended.with(EndedUploader{Broadcast: last.Broadcast, File: last.File, UnixMs: arrived})
	}
}

// noteEnded follows a command, before which a channel had these.
func (out *Outcome) noteEnded(ch *channel, before endedUploaders) {
	for _, e := range ch.uploadLog.ended {
		if !slices.Contains(before, e) {
			out.EndedUploaders = append(out.EndedUploaders, EndedUploaderNews{ch.name, e})
		}
	}
}

// NoteEndedOffline is for news from after a restore's backup, in any order.
func (m *Machine) NoteEndedOffline(channel string, e EndedUploader) {
	if ch, refusal := m.channel(channel, true); refusal == 0 {
		ch.uploadLog.ended = ch.uploadLog.ended.with(e)
	}
}

// Encode is for the archive.
func (e EndedUploader) Encode() []byte {
	encoded, _ := proto.Marshal(e.proto()) // It has no field that can fail.
	return encoded
}

// DecodeEndedUploader undoes Encode.
func DecodeEndedUploader(encoded []byte) (EndedUploader, error) {
	var m pb.EndedUploader
	err := proto.Unmarshal(encoded, &m)
	return endedUploaderOf(&m), err
}

func (e EndedUploader) proto() *pb.EndedUploader {
	return &pb.EndedUploader{Broadcast: e.Broadcast, File: e.File.proto(), UnixMs: e.UnixMs, Followed: e.Followed, AgeMs: uint64(e.Age.Milliseconds())}
}

func endedUploaderOf(m *pb.EndedUploader) EndedUploader {
	return EndedUploader{Broadcast: m.Broadcast, File: uploadFileOf(m.File), UnixMs: m.UnixMs, Followed: m.Followed, Age: milliseconds(m.AgeMs)}
}

package playlist

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/version"
)

// This file says how entries and snapshots are stored. Files whose names begin with old_ read those of earlier
// releases. No new command reaches them, and what they do must never change.

// Each rule that changes what a command does names the version that it came with, so that a released log replays to the state that it gave.
const (
	version5 = 5
	version6 = 6
	version7 = 7
)

// The first byte of an entry or a snapshot. A lower one is the version of an old encoding.
const (
	protobufEntry    = 6
	protobufSnapshot = 5
)

// Encode turns a batch into an entry for the log.
func Encode(b *pb.Batch) []byte {
	return pbconv.Append([]byte{protobufEntry}, b)
}

// ApplyEntry applies an entry that this or an earlier release has written. On an error it changes nothing.
func (m *Machine) ApplyEntry(entry []byte) (Outcome, error) {
	if len(entry) == 0 || entry[0] > protobufEntry {
		return Outcome{}, errors.New("the playlist entry has an encoding that this build does not know")
	}
	if entry[0] < protobufEntry {
		return m.applyOld(entry)
	}
	var b pb.Batch
	if err := proto.Unmarshal(entry[1:], &b); err != nil {
		return Outcome{}, fmt.Errorf("the playlist entry is damaged: %w", err)
	}
	if err := version.Check(b.Version); err != nil {
		return Outcome{}, err
	}
	version.ClearInactiveFields(&b, max(m.version, b.Version))
	return m.Apply(&b), nil
}

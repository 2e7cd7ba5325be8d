package core

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Replay gives a new machine the state of a backup's group, all of whose entries are committed.
func (s *Saved) Replay(m Machine) error {
	if s.Snapshot.Index > firstIndex {
		if err := m.Restore(s.Snapshot.Data); err != nil {
			return err
		}
	}
	for _, e := range s.Entries {
		for data := e.Data; e.GetType() == pb.EntryNormal && len(data) > 0; {
			end := 4 + binary.BigEndian.Uint32(data)
			if err, unreadable := m.Apply(data[4:end:end]).(error); unreadable {
				return err
			}
			data = data[end:]
		}
	}
	return nil
}

// SavedFrom returns a group that has a machine's snapshot, and no log.
func SavedFrom(snapshot []byte) Saved {
	const index = firstIndex + 1
	return Saved{State: State{Term: 1, Commit: index}, Snapshot: Snapshot{Index: index, Term: 1, Data: snapshot}}
}

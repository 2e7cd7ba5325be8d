package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/proof/canon"
)

// entryOverheadBytes is roughly what an entry costs in memory, beside its data.
const entryOverheadBytes = 128

// An EntryID names an entry. Of two logs, the one with the greater last EntryID is ahead.
type EntryID struct{ Term, Index uint64 }

// Fields implements canon.Value.
func (a *EntryID) Fields(c *canon.Codec) {
	canon.U64(c, &a.Term)
	canon.U64(c, &a.Index)
}

func (a EntryID) compare(b EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// A memoryLog is a group's log, including what is still on its way to the disk.
type memoryLog struct {
	snapshot Snapshot
	// entries follow base, which may be older than the snapshot. They are never changed in place.
	base    EntryID
	entries []*pb.Entry
}

func (l *memoryLog) last() EntryID {
	if len(l.entries) == 0 {
		return l.base
	}
	e := l.entries[len(l.entries)-1]
	return EntryID{e.GetTerm(), e.GetIndex()}
}

// between returns the entries in (after, through].
func (l *memoryLog) between(after, through uint64) []*pb.Entry {
	return slices.Clip(l.entries[after-l.base.Index : through-l.base.Index])
}

func (l *memoryLog) append(entries []*pb.Entry) (truncated bool) {
	before := entries[0].GetIndex() - 1
	if truncated = before < l.last().Index; truncated {
		l.entries = l.between(l.base.Index, before)
	}
	l.entries = append(l.entries, entries...)
	return truncated
}

func (l *memoryLog) install(s Snapshot) {
	*l = memoryLog{snapshot: s, base: EntryID{s.Term, s.Index}}
}

// compact keeps up to tailBytes of the entries that s covers, so that a follower a little behind needs no snapshot.
func (l *memoryLog) compact(s Snapshot, tailBytes int) {
	covered := l.between(l.base.Index, s.Index)
	for _, e := range slices.Backward(covered) {
		if tailBytes -= len(e.Data) + entryOverheadBytes; tailBytes < 0 {
			l.entries = slices.Clone(l.between(e.GetIndex(), l.last().Index))
			l.base = EntryID{e.GetTerm(), e.GetIndex()}
			break
		}
	}
	l.snapshot = s
}

// storage shows a group to Raft.
type storage struct{ *group }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.Commit)}, s.membership.confState(), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.log.between(lo-1, hi-1)
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.Data)) + entryOverheadBytes; i > 0 && size > maxSize {
			return entries[:i:i], nil
		}
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch base := s.log.base; {
	case index < base.Index:
		return 0, raft.ErrCompacted
	case index == base.Index:
		return base.Term, nil
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	default:
		return s.log.entries[index-base.Index-1].GetTerm(), nil
	}
}

func (s storage) LastIndex() (uint64, error)  { return s.log.last().Index, nil }
func (s storage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s storage) Snapshot() (*pb.Snapshot, error) {
	// A new member would refuse a snapshot from before it joined.
	if s.log.snapshot.Membership.Index != s.membership.Index {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.log.snapshot.forRaft(), nil
}

func (s Snapshot) forRaft() *pb.Snapshot {
	return &pb.Snapshot{Data: s.Data, Metadata: &pb.SnapshotMetadata{Index: &s.Index, Term: &s.Term, ConfState: s.Membership.confState()}}
}

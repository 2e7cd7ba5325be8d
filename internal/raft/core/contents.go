package core

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/proof/canon"
)

// A GroupID names a Raft group. Group 0 is money; 1..N are the playlist groups.
type GroupID uint32

// MaxGroups is the most groups that a network can have.
const MaxGroups = 1024

// firstIndex is the index of a new group's snapshot, which stands for a machine that has applied
// nothing. No log reaches back past it, so a node with an empty disk always gets a membership first.
const firstIndex = 1

// Contents is all that a node keeps on disk.
type Contents struct {
	History History
	Known   Incarnations
	Groups  []Saved
}

// Saved is one group's part of Contents. The zero value is an empty disk.
type Saved struct {
	State    State
	Snapshot Snapshot
	// Entries follow the snapshot without a gap.
	Entries []*pb.Entry
}

// State is Raft's hard state. Commit may lag: a change to it alone is not worth a write.
type State struct{ Term, Vote, Commit uint64 }

// Fields implements canon.Value.
func (s *State) Fields(c *canon.Codec) {
	canon.U64(c, &s.Term)
	canon.U64(c, &s.Vote)
	canon.U64(c, &s.Commit)
}

// A Snapshot is a machine's state after the entry at Index.
type Snapshot struct {
	Index, Term uint64
	Membership  Membership
	Data        []byte
	// Filed, if not zero, is the size of data that only the disk has. The driver reads it
	// into Data before it sends the snapshot or backs it up.
	Filed int
}

func (s *Snapshot) size() int { return max(len(s.Data), s.Filed) }

// Fields implements canon.Value.
func (s *Snapshot) Fields(c *canon.Codec) {
	canon.U64(c, &s.Index)
	canon.U64(c, &s.Term)
	s.Membership.Fields(c)
	c.Bytes(&s.Data)
}

// Fields implements canon.Value.
func (s *Saved) Fields(c *canon.Codec) {
	s.State.Fields(c)
	s.Snapshot.Fields(c)
	entryFields(c, &s.Entries, s.Snapshot.Index)
}

// Commit adds a command to a backup's group, all of whose entries are committed.
func (s *Saved) Commit(cmd []byte) {
	s.State.Commit = s.Snapshot.Index + uint64(len(s.Entries)) + 1
	s.Entries = append(s.Entries, &pb.Entry{Index: new(s.State.Commit), Term: new(s.State.Term), Data: appendCommand(nil, cmd)})
}

// A Write changes a disk's Contents.
type Write struct {
	// History and Known are nil if they are unchanged.
	History *History
	Known   Incarnations
	Changes []Change
}

func (w *Write) empty() bool { return w.History == nil && w.Known == nil && len(w.Changes) == 0 }

// A Change is a step in one group's part of a Write. Its fields take effect in order.
type Change struct {
	Group GroupID
	State State
	// Install replaces the snapshot and the whole log.
	Install *Snapshot
	// Compact replaces the snapshot and the log up to it. The driver has already saved its data.
	Compact *Snapshot
	// Truncate drops the log from the first of Entries on.
	Truncate bool
	Entries  []*pb.Entry
}

// Genesis returns what a member of a new cluster starts from. Each has a token of its own.
func Genesis(members []Member, groups int, token Token) Contents {
	saved := make([]Saved, groups)
	for i := range saved {
		saved[i] = Saved{State: State{Term: 1, Commit: firstIndex}, Snapshot: Snapshot{Index: firstIndex, Term: 1}}
	}
	return FromBackup(saved, members, 0, token)
}

// FromBackup is like Genesis, for a cluster that carries on from a Backup. All its members have one origin.
func FromBackup(backup []Saved, members []Member, origin uint64, token Token) Contents {
	contents := Contents{History: History{Origin: origin, Tokens: []Token{token}}}
	for _, saved := range backup {
		saved.Snapshot.Membership = Membership{Index: saved.Snapshot.Index, Version: 1, Members: members}
		entries := make([]*pb.Entry, len(saved.Entries))
		for i, e := range saved.Entries {
			if entries[i] = e; e.GetType() != pb.EntryNormal {
				entries[i] = &pb.Entry{Index: e.Index, Term: e.Term}
			}
		}
		saved.Entries = entries
		contents.Groups = append(contents.Groups, saved)
	}
	return contents
}

// Backup returns all that this node knows to be committed. It shares memory that never changes.
func (c *Core) Backup() []Saved {
	var backup []Saved
	for _, g := range c.groups {
		backup = append(backup, Saved{
			State:    State{Term: g.state.Term, Commit: g.state.Commit},
			Snapshot: g.log.snapshot,
			Entries:  g.log.between(g.log.snapshot.Index, g.state.Commit),
		})
	}
	return backup
}

package outbox

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A Turn is what a notice says.
type Turn uint8

// The turns. A broadcast has Started once it has listed a segment, or has Resumed if it took the place of one that was on air.
// One that is Lost can be Resumed too, and then it ends once more.
const (
	Finished Turn = iota + 1
	Stopped
	Replaced
	Lost
	Resumed
	Started
	Gapped
	FundsLow
	FundsEmpty
	Convicted
	// Interrupted is like Lost, for a broadcast that an outage has put too far ahead of its playlist.
	Interrupted
	// The subject of these two is a recording's ID.
	RecordingReady
	RecordingGapped
	// The subject of these three is the channel.
	RestreamLive
	RestreamFailed
	RestreamIdle
	// The subject of this one is an account, or the Operator.
	WithdrawalUnlocked
)

// A Notice says what has happened to a channel, an account or a worker.
type Notice struct {
	// Number counts the group's notices from 0.
	Number uint64
	// ID is unique among all groups, and stays the same in another. Only a notice that NeedsID has one, from version 9.
	ID uint64
	// Subject is the name of the channel or the account, or the worker's key.
	Subject string
	// Creation is that of the channel to which it happened.
	Creation  playview.Creation
	Broadcast uint64
	Turn      Turn
	// Times is how often the broadcast has come back, or the worker's conviction was overturned.
	// In a gap that waits, it is how many more follow, at the next positions and numbers.
	Times uint32
	At    playview.Time
	// Date is in Unix ms. It is 0 in a notice from a log before version 5.
	Date     uint64
	Position proof.Position
	Operator string
	// Refusals counts the attempts at it that failed, up to 255.
	Refusals uint8
	// Lost counts the entries of a recording's gap. Times is the number of the first.
	Lost uint32
	// Backup says that a broadcast which has Started or Resumed comes by a backup URL.
	Backup bool
	// Restream is the id of one, and Cause says why it has failed.
	Restream, Cause string
	WithdrawalID    string
	Amount          uint64
}

// NeedsID reports whether nothing else tells such a notice from the last of its kind.
func (t Turn) NeedsID() bool { return t.Queue() == fundsQueue || t.Queue() == restreamQueue }

// Events is how many a notice that waits stands for.
func (n *Notice) Events() uint64 {
	if n.Turn == Gapped {
		return 1 + uint64(n.Times)
	}
	return 1
}

// A Report is a gateway's word of what the money group did, or a recorder's of a recording. Its fields are a Notice's.
type Report struct {
	Creation playview.Creation
	Turn     Turn
	Times    uint32
	Operator string
	Lost     uint32

	Restream, Cause string
	WithdrawalID    string
	Amount          uint64
}

// Valid reports whether a gateway or a recorder may report this.
func (r *Report) Valid() bool {
	if r.Turn.Queue() == restreamQueue {
		return r.Restream != "" // No command has that before version 8.
	}
	return slices.Contains([]Turn{FundsLow, FundsEmpty, Convicted, RecordingReady, RecordingGapped, WithdrawalUnlocked}, r.Turn)
}

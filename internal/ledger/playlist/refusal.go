package playlist

import "fmt"

// A Refusal is a group's reason for not doing what a command asked. Its number is part of the link protocol.
type Refusal uint8

// The refusals. Sending the same command again does not help.
const (
	ErrFenced Refusal = iota + 1
	ErrConflict
	ErrTooLate
	ErrUnknownChannel
	ErrTooFarAhead
	ErrExpired
	ErrInvalid
	ErrTakenOver
	ErrDisputed
	ErrSuspended
	ErrStale
	ErrReplayed
	ErrGap
	ErrOnItsWay
	ErrYields
	ErrUnsure
	ErrAlike
)

func (r Refusal) Error() string {
	switch r {
	case ErrFenced:
		return "the broadcast has ended or a later one took the channel; start a new broadcast"
	case ErrConflict:
		return "the position already holds another segment; use the next position"
	case ErrTooLate:
		return "the position has left the playlist; go on with a later one"
	case ErrUnknownChannel:
		return "the channel has never broadcast"
	case ErrTooFarAhead:
		return "the position is too far ahead of the playlist; send in real time, or start a new broadcast"
	case ErrExpired:
		return "the listing's bytes are held for too short a time; hold them again, or lengthen the window"
	case ErrInvalid:
		return "the playlist command is malformed or over a limit"
	case ErrTakenOver:
		return "another gateway has taken the segment over; send it again if that one does not answer"
	case ErrDisputed:
		return "an output of the segment failed a check at another gateway, so referees must make them all; send it again"
	case ErrSuspended:
		return "the channel is suspended; ask the network's staff"
	case ErrStale:
		return "the listing waited too long for the ledger; review its outputs, and offer it again"
	case ErrReplayed:
		return "the connection is a copy of an earlier one; someone may be overhearing the encoder"
	case ErrGap:
		return "the upload was not listed within 6 s of its first arrival, and stays a gap; go on with the next"
	case ErrOnItsWay:
		return "an upload is still on its way through another gateway; send this again"
	case ErrYields:
		return "another sender is on air, and this first segment is no cause to replace it; start with a later one"
	case ErrUnsure:
		return "it does not show yet whose the upload is; send it again"
	case ErrAlike:
		return "two senders are both refused, because nothing shows whose a file is"
	}
	return fmt.Sprintf("playlist refusal %d, from a newer build", uint8(r))
}

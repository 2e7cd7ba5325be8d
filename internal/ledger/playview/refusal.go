package playview

import (
	"fmt"
)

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
	ErrOldGap // Only old logs have those that are named Old.
	ErrOnItsWay
	ErrYields
	ErrOldUnsure
	ErrOldAlike
	ErrNotOwner
	ErrOtherParts
	ErrOffAir
	ErrTooManyPosts
	ErrInBreak
	ErrMoved
	ErrLedgerFull // Only a leader says so, and no log has it.
	ErrOtherCues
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
	case ErrOnItsWay:
		return "it does not show yet whether the sender on air is still there; ask again"
	case ErrYields:
		return "another sender is on air, and this first segment is no cause to replace it; start with a later one"
	case ErrNotOwner:
		return "another gateway has taken over the channel's uploads; send this again"
	case ErrOtherParts:
		return "the position's committed parts are not those that the gateway knows of; go on from them"
	case ErrOtherCues:
		return "the listing's ad breaks or waiting metadata are not those that are due; seal it again with those"
	case ErrOffAir:
		return "the channel has no encoder on air, so no segment could carry this"
	case ErrTooManyPosts:
		return "a channel takes five posts a second, and 64 that are not listed yet; slow down"
	case ErrInBreak:
		return "the channel is in an ad break, or is about to be; wait until that has ended"
	case ErrMoved:
		return "the channel is moving to another cell; try again"
	case ErrLedgerFull:
		return "the ledger cannot keep up with all channels, and refuses the newest; try again later"
	case ErrOldGap, ErrOldUnsure, ErrOldAlike: // Only old logs have them.
	}
	return fmt.Sprintf("playlist refusal %d, from a newer build", uint8(r))
}

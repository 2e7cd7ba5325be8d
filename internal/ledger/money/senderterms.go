package money

import (
	"fmt"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// SenderTerms are what lets a sender add to a channel's recordings. While they stay the same, no order has come against it.
// They serve only while version 8 is active. From version 9 on, the orders have dates.
type SenderTerms struct {
	CreationID uint64
	// Ends counts the channel's and its account's.
	Ends                 uint32
	StreamKeyHash, Owner []byte
	Recording            *pb.RecordingSettings
}

// Hash names the terms.
func (t SenderTerms) Hash() proof.Hash {
	return proof.Sum(fmt.Appendf(nil, "%x %d %x %x %t", t.CreationID, t.Ends, t.StreamKeyHash, t.Owner, t.Recording.GetAutomatic()))
}

func senderTermsOf(c *pb.Channel, a *pb.Account) SenderTerms {
	return SenderTerms{c.CreationId, c.Ends + a.GetEnds(), c.StreamKeyHash, a.GetOwner(), c.Settings.GetRecording()}
}

package money

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// MaxVoids bounds the separate void slices of one book.
const MaxVoids = 4096

// A span is a pb.Slice or a pb.Stub.
type span interface {
	GetOffset() uint64
	GetSize() uint64
}

func sliceOf[S span](s S) ticket.Slice {
	return ticket.Slice{Offset: ticket.Amount(s.GetOffset()), Size: ticket.Amount(s.GetSize())}
}

func (s *funds) void(incarnation []byte, reports []*pb.ReportRequest_Voids) *pb.ReportResponse {
	reply := &pb.ReportResponse{}
	for _, report := range reports {
		switch b := s.book(report.Book); {
		case b == nil || b.Draw <= s.round && !b.AwaitsVoids || b.isHeld():
			reply.TooLate = append(reply.TooLate, report.Book)
		case !bytes.Equal(b.Run, incarnation):
			reply.Refused = append(reply.Refused, report.Book)
		case b.State != pb.Book_STATE_ESCROWED:
			// It is all void already.
		case !s.addAndCountVoids(b, report.Slices):
			reply.Refused = append(reply.Refused, report.Book)
		case b.VoidTotal == b.Prize && len(b.Pledges) == 0:
			s.giveBack(b)
		}
	}
	return reply
}

// addVoids takes all of the slices or none.
func (b *book) addVoids(more []*pb.Slice) bool {
	if slices.ContainsFunc(more, func(v *pb.Slice) bool { return !sliceOf(v).Within(ticket.Amount(b.Prize)) }) {
		return false
	}
	all := slices.Concat(b.Voids, more)
	slices.SortFunc(all, func(a, b *pb.Slice) int { return cmp.Compare(a.Offset, b.Offset) })
	var (
		merged []*pb.Slice
		total  uint64
	)
	for i := 0; i < len(all); {
		start, end := all[i].Offset, all[i].Offset
		for ; i < len(all) && all[i].Offset <= end; i++ {
			end = max(end, all[i].Offset+all[i].Size)
		}
		merged = append(merged, &pb.Slice{Offset: start, Size: end - start})
		total += end - start
	}
	if len(merged) > MaxVoids {
		return false
	}
	b.edit()
	b.Voids, b.VoidTotal = merged, total
	return true
}

func (b *book) isVoid(point ticket.Amount) bool {
	return slices.ContainsFunc(b.Voids, func(v *pb.Slice) bool { return sliceOf(v).Covers(point) })
}

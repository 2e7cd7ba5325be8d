package money

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// keptDays covers a quarter of a year.
	keptDays = 92
	// maxCause bounds a tally, and leaves room for causes that a later gateway knows.
	maxCause = 15
)

// today returns the record of an operator's day, to be added to. Commands without a date leave none.
func (s *funds) today(o *operator) *pb.Day {
	if s.now <= 0 {
		return &pb.Day{}
	}
	return o.day(uint32(s.now / (24 * time.Hour).Milliseconds()))
}

func (o *operator) day(day uint32) *pb.Day {
	at, found := slices.BinarySearchFunc(o.days, day, func(d *pb.Day, day uint32) int { return cmp.Compare(d.Day, day) })
	if !found {
		o.days = slices.Insert(o.days, at, &pb.Day{Day: day})
	}
	record := o.days[at]
	o.days = o.days[max(len(o.days)-keptDays, 0):]
	return record
}

func (s *funds) tally(tallies []*pb.ReportRequest_WorkerTally) {
	for _, t := range tallies {
		if w, err := s.worker(t.Worker); err == nil {
			o := s.operators[w.Operator]
			today := s.today(o)
			today.Tally = AddTally(today.Tally, t.Tally)
			s.noteWork(o, today.Day)
		}
	}
}

// AddTally adds more to sum, which may be nil, and returns it.
func AddTally(sum, more *pb.Tally) *pb.Tally {
	if sum == nil {
		sum = &pb.Tally{}
	}
	sum.Tickets += more.GetTickets()
	sum.Value += more.GetValue()
	for _, v := range more.GetVoids() {
		cause := v.Cause
		if cause < 0 || cause > maxCause {
			cause = pb.Tally_CAUSE_UNSPECIFIED
		}
		at, found := slices.BinarySearchFunc(sum.Voids, cause, func(v *pb.Tally_Void, cause pb.Tally_Cause) int { return cmp.Compare(v.Cause, cause) })
		if !found {
			sum.Voids = slices.Insert(sum.Voids, at, &pb.Tally_Void{Cause: cause})
		}
		sum.Voids[at].Tickets += v.Tickets
		sum.Voids[at].Value += v.Value
	}
	return sum
}

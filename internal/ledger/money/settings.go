package money

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// LeastCheckPercent is the share of jobs that every channel has checked. The size of a bond rests on it.
const LeastCheckPercent = 5

func checkSettings(s *pb.ChannelSettings) error {
	if p := s.GetCheckPercent(); p != 0 && (p < LeastCheckPercent || p > 100) {
		return Refuse(Invalid, "the check rate is %d%%; it must be from %d to 100", p, LeastCheckPercent)
	}
	return nil
}

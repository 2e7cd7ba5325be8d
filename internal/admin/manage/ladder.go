package manage

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A Rung is a rendition as it is typed: NAME:HEIGHT:KBPS, and then :FPS if it sets its own cap on the frame rate.
type Rung struct{ profile *pb.Profile }

var rungSyntax = regexp.MustCompile(`^([^:]*):(\d{1,5}):(\d{1,9})(?::(\d{1,5}))?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rung) UnmarshalText(text []byte) error {
	parts := rungSyntax.FindStringSubmatch(strings.TrimSpace(string(text)))
	if parts == nil {
		return fmt.Errorf("%.80q is not NAME:HEIGHT:KBPS or NAME:HEIGHT:KBPS:FPS, such as 720p:720:3000", text)
	}
	number := func(digits string) uint32 {
		n, _ := strconv.ParseUint(digits, 10, 32) // Nine digits fit.
		return uint32(n)
	}
	r.profile = &pb.Profile{Name: parts[1], Height: number(parts[2]), Kbps: number(parts[3])}
	if parts[4] != "" {
		r.profile.MaxFrameRate = new(number(parts[4]))
	}
	return nil
}

func (r Rung) String() string {
	text := fmt.Sprintf("%s:%d:%d", r.profile.Name, r.profile.Height, r.profile.Kbps)
	if fps := r.profile.MaxFrameRate; fps != nil {
		text += fmt.Sprint(":", *fps)
	}
	return text
}

// Profiles converts a ladder for a request.
func Profiles(rungs []Rung) (ladder []*pb.Profile) {
	for _, r := range rungs {
		ladder = append(ladder, r.profile)
	}
	return ladder
}

package cli

import (
	"fmt"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

// RecordingSettings holds the flags that say what is kept of a channel's broadcasts.
type RecordingSettings struct {
	Recording          *string `help:"Whether broadcasts are recorded: off, which is the default, or automatic." enum:"off,automatic" placeholder:"MODE"`
	RecordedRenditions *string `help:"Record only these renditions. An empty list, the default, means all." placeholder:"NAME,..."`
	RetentionDays      *uint32 `help:"Delete each recording, old or new, this long after its end. 0, the default, keeps them." placeholder:"N"`
}

func (s RecordingSettings) change() manage.RecordingChange {
	change := manage.RecordingChange{Mode: s.Recording, RetentionDays: s.RetentionDays}
	if s.RecordedRenditions != nil {
		change.Renditions = strings.Fields(strings.ReplaceAll(*s.RecordedRenditions, ",", " "))
	}
	return change
}

func describeRecordingSettings(s manage.RecordingSettings) string {
	text := s.Mode
	if len(s.Renditions) > 0 {
		text += ", of " + strings.Join(s.Renditions, ",")
	}
	if s.RetentionDays > 0 {
		text += fmt.Sprintf(", kept for %d days", s.RetentionDays)
	}
	return text
}

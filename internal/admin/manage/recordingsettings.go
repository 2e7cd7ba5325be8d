package manage

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const recordingOff, recordingAutomatic = "off", "automatic"

// RecordingSettings say what is kept of a channel's broadcasts.
type RecordingSettings struct {
	Mode          string   `json:"mode" enum:"off,automatic"`
	Renditions    []string `json:"renditions,omitempty" doc:"Those that are recorded. If absent, all are."`
	RetentionDays uint32   `json:"retention_days,omitempty" doc:"If absent, recordings are kept until they are deleted."`
}

func describeRecordingSettings(s *pb.RecordingSettings) RecordingSettings {
	r := RecordingSettings{Mode: recordingOff, Renditions: s.GetRenditions().GetNames(), RetentionDays: s.GetRetentionDays()}
	if s.GetAutomatic() {
		r.Mode = recordingAutomatic
	}
	return r
}

// A RecordingChange leaves whatever is absent as it is.
type RecordingChange struct {
	Mode          *string  `json:"mode,omitempty" enum:"off,automatic" doc:"The default is off. Turning it off keeps the recordings that exist."`
	Renditions    []string `json:"renditions,omitempty" nullable:"true" maxItems:"8" doc:"The names of those to record. An empty list, the default, means all."`
	RetentionDays *uint32  `json:"retention_days,omitempty" maximum:"36500" doc:"Each of the channel's recordings, old or new, is deleted this long after its end. 0, the default, keeps them."`
}

// Record returns nil if nothing changes.
func (c RecordingChange) Record() *pb.RecordingSettings {
	if c.Mode == nil && c.Renditions == nil && c.RetentionDays == nil {
		return nil
	}
	s := &pb.RecordingSettings{RetentionDays: c.RetentionDays}
	if c.Mode != nil {
		s.Automatic = new(*c.Mode == recordingAutomatic)
	}
	if c.Renditions != nil {
		s.Renditions = &pb.RecordedRenditions{Names: c.Renditions}
	}
	return s
}

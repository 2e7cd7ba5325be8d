package scenario

import (
	"fmt"
	"strings"
	"time"
)

// A Target bounds a field of the report.
type Target struct {
	// Field is by default the target's key.
	Field string   `yaml:"field,omitempty"`
	Min   *float64 `yaml:"min,omitempty"`
	Max   *float64 `yaml:"max,omitempty"`
	Below *float64 `yaml:"below,omitempty"`
	Scope `yaml:",inline"`
}

// A Scope selects segments by their group of channels, and by when they were due. The zero Scope has all after the warm-up.
type Scope struct {
	Channels string  `yaml:"channels,omitempty"`
	FromS    float64 `yaml:"from_s,omitempty"`
	// UntilS is 0 for the end of the load.
	UntilS float64 `yaml:"until_s,omitempty"`
}

// Covers reports whether the scope has a segment of the given group that was due at the given time.
func (s Scope) Covers(group string, due time.Duration) bool {
	return (s.Channels == "" || s.Channels == group) && due >= Seconds(s.FromS) && (s.UntilS == 0 || due < Seconds(s.UntilS))
}

// LengthS is how much of a load of the given length the scope covers.
func (s Scope) LengthS(durationS float64) float64 {
	if s.UntilS > 0 {
		durationS = min(durationS, s.UntilS)
	}
	return max(0, durationS-s.FromS)
}

func (s Scope) String() string {
	var parts []string
	if s.Channels != "" {
		parts = append(parts, "for channels."+s.Channels)
	}
	if s.FromS != 0 {
		parts = append(parts, fmt.Sprint("from ", s.FromS, " s"))
	}
	if s.UntilS != 0 {
		parts = append(parts, fmt.Sprint("until ", s.UntilS, " s"))
	}
	return strings.Join(parts, " ")
}

func (s *Scenario) checkTargets(need func(bool, string, ...any)) {
	for name, t := range s.Targets {
		_, known := s.Channels[t.Channels]
		need(t.Channels == "" || known, "targets.%s.channels: there is no group of channels named %q", name, t.Channels)
		need(t.FromS >= 0 && (t.UntilS == 0 || t.UntilS > t.FromS), "targets.%s needs from_s of 0 or more, and until_s after it", name)
	}
}

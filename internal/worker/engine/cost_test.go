package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// BenchmarkCost holds the CPU that attempts use against the gateways' estimate. A worker measures
// one ratio for all of its work, so the estimate is good if the ratios agree with each other.
func BenchmarkCost(b *testing.B) {
	type attempt struct {
		name     string
		source   *validate.Expectation
		profiles []proof.Profile
		used     []time.Duration
	}
	var attempts []*attempt
	ladder := proof.DefaultLadder()
	for _, format := range []scenario.Clip{{Format: "360p30", Kbps: 1000}, formats[0], {Format: "720p60", Kbps: 5000}, {Format: "1080p30", Kbps: 6000}, formats[1]} {
		source, whole := sources(b, format)[1], ladder
		if format.Format == "360p30" {
			whole = ladder[2:]
		}
		for _, profiles := range [][]proof.Profile{whole, whole[:1], ladder[3:]} {
			attempts = append(attempts, &attempt{name: fmt.Sprintf("%s to %d from %s", format.Format, len(profiles), profiles[0].Name), source: source, profiles: profiles})
		}
	}
	installed := engine.Installed(b)
	for b.Loop() {
		for _, a := range attempts {
			renditions, done := make([]engine.Rendition, len(a.profiles)), make(chan error, len(a.profiles))
			for i, profile := range a.profiles {
				renditions[i] = engine.Rendition{Ctx: b.Context(), Profile: profile, Done: func(_ []byte, err error) { done <- err }}
			}
			transcoder := engine.StartWhole(installed, a.source, renditions)
			for range renditions {
				assert.NoError(b, <-done)
			}
			a.used = append(a.used, transcoder.Used())
		}
	}
	for _, a := range attempts {
		header, picture := a.source.Source.Header(), a.source.Info.Picture
		estimate := work.DecodeCost(&header, picture.Width, picture.Height)
		for _, profile := range a.profiles {
			estimate += work.EncodeCost(&header, picture.Width, picture.Height, profile)
		}
		cores, nominal := median(a.used)/2, float64(estimate)/float64(work.Core)
		fmt.Printf("%-24s %.3f cores, for an estimate of %.3f: %.2f times\n", a.name, cores, nominal, cores/nominal)
	}
}

package lab

import (
	"fmt"
	"math"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// FindKnee returns the largest load that is listed whole, within the sweep's precision of one that is not.
// It steps up from the first load, or down if that is too much, and then halves the distance.
// No load is tried twice. An error from whole ends the search.
func FindKnee(s scenario.Sweep, whole func(load int) (bool, error)) (int, error) {
	var good, bad int
	for load := s.From; ; {
		ok, err := whole(load)
		if err != nil {
			return 0, err
		}
		if ok {
			good = load
		} else {
			bad = load
		}
		switch {
		case good == s.To:
			return 0, fmt.Errorf("there is no knee up to %s = %d; raise sweep.to, or give the nodes less", s.Key, s.To)
		case good == 0 && (bad == 1 || bad*deepestFall <= s.From):
			return 0, fmt.Errorf("nothing is listed whole down to %s = %d; lower sweep.from, or give the nodes more", s.Key, bad)
		case bad == 0:
			load = min(max(Scale(good, s.Step), good+1), s.To)
		case good == 0:
			load = max(min(Scale(bad, 1/s.Step), bad-1), 1)
		case bad == good+1 || float64(bad) <= s.Precision*float64(good):
			return good, nil
		default:
			load = min(max(int(math.Round(math.Sqrt(float64(good)*float64(bad)))), good+1), bad-1)
		}
	}
}

// deepestFall bounds the search below the first load, for a scenario that fails at any.
const deepestFall = 4

// Scale returns a multiple of a load.
func Scale(load int, factor float64) int { return int(math.Round(float64(load) * factor)) }

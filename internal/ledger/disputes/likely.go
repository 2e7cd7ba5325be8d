package disputes

import (
	"maps"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// LikelyCheats returns a few workers whose lies would explain all these disputes, each with the number of rivals that it explains.
// A cheat soon has more rivals than its checkers, so those with most are taken first. Of two that differ only from each other, both are.
func LikelyCheats(open []Claim) map[proof.Key]int {
	likely, unexplained := map[proof.Key]int{}, map[pair]bool{}
	for i := range open {
		unexplained[open[i].pair()] = true
	}
	for len(unexplained) > 0 {
		rivals := map[proof.Key]int{}
		for p := range unexplained {
			rivals[p[0]]++
		}
		most := slices.Max(slices.Collect(maps.Values(rivals)))
		maps.DeleteFunc(rivals, func(_ proof.Key, count int) bool { return count < most })
		maps.Copy(likely, rivals)
		maps.DeleteFunc(unexplained, func(p pair, _ bool) bool { return likely[p[0]] > 0 || likely[p[1]] > 0 })
	}
	return likely
}

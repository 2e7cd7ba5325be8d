package lab

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// Cuts reads partitions or outages that were made from outside the lab, each as HOSTS@FROM..UNTIL.
func (s *Setup) Cuts(texts []string) ([]record.Cut, error) {
	var cuts []record.Cut
	for _, text := range texts {
		list, span, _ := strings.Cut(text, "@")
		from, until, _ := strings.Cut(span, "..")
		began, badFrom := time.ParseDuration(from)
		ended, badUntil := time.ParseDuration(until)
		if badFrom != nil || badUntil != nil || ended <= began {
			return nil, fmt.Errorf("the fault %q needs a time and a later one; write it like a,b@12s..23s", text)
		}
		hosts := strings.Split(list, ",")
		for _, host := range hosts {
			if !slices.Contains(s.Hosts, host) {
				return nil, fmt.Errorf("the fault %q names %q, which is not among the run's hosts %v", text, host, s.Hosts)
			}
		}
		cut := record.Cut{Began: began, Ended: ended}
		for _, n := range s.Cluster.Nodes() {
			if slices.Contains(hosts, n.Host) {
				cut.Nodes = append(cut.Nodes, n.Name)
			}
		}
		cuts = append(cuts, cut)
	}
	return cuts, nil
}

//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// A part names a test or a subtest of a package. wholePackage stands for the tests that have no row of their own.
type part struct{ dir, test string }

const wholePackage = "*"

func (p part) String() string { return p.dir + " " + p.test }

type cost struct{ cores, seconds int }

// newCost is for a part that has no row yet. It starts early, since it may be long.
var newCost = cost{cores: 3, seconds: 90}

const costsHeader = "# cores\tseconds\tpackage\ttest\n"

func readCosts(file string) (map[part]cost, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	costs := map[part]cost{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeader)) {
		var p part
		var c cost
		if _, err := fmt.Sscan(line, &c.cores, &c.seconds, &p.dir, &p.test); err != nil || c.cores < 1 {
			return nil, fmt.Errorf("%s: %q should give cores, seconds, a package and a test", file, line)
		}
		costs[p] = c
	}
	return costs, nil
}

// writeCosts updates the times, keeps each row's cores, and drops the rows of tests that are gone.
func writeCosts(file string, costs map[part]cost, results []result) error {
	for _, r := range results {
		switch {
		case r.ranNothing():
			delete(costs, r.job.part)
		case r.err == nil:
			costs[r.job.part] = cost{cores: r.job.cores, seconds: int(r.wall.Seconds()) + 1}
		}
	}
	var table strings.Builder
	table.WriteString(costsHeader)
	for _, p := range slices.SortedFunc(maps.Keys(costs), func(a, b part) int { return strings.Compare(a.String(), b.String()) }) {
		fmt.Fprintf(&table, "%d\t%d\t%s\t%s\n", costs[p].cores, costs[p].seconds, p.dir, p.test)
	}
	return os.WriteFile(file, []byte(table.String()), 0o644)
}

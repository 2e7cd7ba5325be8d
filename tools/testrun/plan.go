//go:build linux

package main

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A job is one run of a test program.
type job struct {
	part
	cost
	program string
	// run and skip are patterns, as in go test.
	run, skip string
}

// plan splits the suites into jobs, longest first, so that every test is in exactly one.
// A test of real processes is a job, and so is any test or subtest with a row in costs. The rest of a package is one more.
func plan(suites []*suite, costs map[part]cost, skip string) (jobs []job) {
	for _, s := range suites {
		var tests []string
		if s.startsProcesses() {
			tests = slices.Clone(s.tests)
		} else {
			tests = []string{wholePackage}
		}
		for p := range costs {
			if p.dir == s.dir {
				tests = append(tests, p.test)
			}
		}
		slices.Sort(tests)
		tests = slices.Compact(tests)

		for _, test := range tests {
			p := part{s.dir, test}
			j := job{part: p, cost: cmp.Or(costs[p], newCost), program: s.program, run: pattern(test)}
			skipped := []string{cmp.Or(skip, "^$")}
			for _, other := range tests {
				if contains(test, other) {
					skipped = append(skipped, pattern(other))
				}
			}
			j.skip = strings.Join(skipped, "|")
			jobs = append(jobs, j)
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(b.seconds, a.seconds) })
	return jobs
}

func contains(outer, inner string) bool {
	return outer != inner && (outer == wholePackage || strings.HasPrefix(inner, outer+"/"))
}

// pattern matches one test or subtest, by its whole name.
func pattern(test string) string {
	if test == wholePackage {
		return ""
	}
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}

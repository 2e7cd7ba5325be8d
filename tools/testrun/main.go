//go:build linux

// Testrun runs the tests that depend on real clocks, each on cores that no other test uses.
//
//	go run ./tools/testrun [-run REGEXP] [-record] PACKAGE...
//
// It compiles everything first, and then starts the longest tests first, by the table in costs.tsv.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const costsFile = "tools/testrun/costs.tsv"

var (
	only   = flag.String("run", "", "run only the jobs whose \"package test\" matches this")
	skip   = flag.String("skip", "", "leave out the tests that match this, as in go test")
	logs   = flag.String("logs", "runs/tests", "the folder for each job's output")
	count  = flag.Int("count", 1, "run each job so many times")
	record = flag.Bool("record", false, "write the measured times to "+costsFile)
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := testAll(ctx, flag.Args())
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func testAll(ctx context.Context, patterns []string) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	costs, err := readCosts(costsFile)
	if err != nil {
		return err
	}
	bin, err := os.MkdirTemp("", "testrun-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(bin)

	began := time.Now()
	suites, err := compile(ctx, bin, patterns)
	if err != nil {
		return err
	}
	jobs := slices.DeleteFunc(plan(suites, costs, *skip), func(j job) bool { return !wanted.MatchString(j.String()) })
	fmt.Printf("compiled %d packages in %.0f s, for %d jobs\n", len(suites), time.Since(began).Seconds(), len(jobs))

	watching, stopWatching := context.WithCancel(ctx)
	stalls := make(chan []stall, 1)
	go func() { stalls <- watchStalls(watching) }()
	results, err := runAll(ctx, bin, slices.Repeat(jobs, *count))
	stopWatching()
	if err != nil {
		return err
	}
	if *record {
		if err := writeCosts(costsFile, costs, results); err != nil {
			return err
		}
	}
	return summarize(results, <-stalls, time.Since(began))
}

// summarize prints the output of the jobs that failed. Their first failures and the totals come last, since a log may keep only its end.
func summarize(results []result, stalls []stall, took time.Duration) error {
	var failed []string
	var passed, skipped int
	for _, r := range results {
		passed += r.count("PASS")
		skipped += r.count("SKIP")
		if r.err != nil {
			failed = append(failed, r.job.String())
			fmt.Printf("\n======== %s: %v\n%s", r.job, r.err, r.output)
		}
	}
	for _, r := range results {
		if r.err != nil {
			fmt.Printf("\n======== in short, %s:\n%s%s", r.job, r.describeStalls(stalls), r.firstFailure())
		}
	}
	fmt.Printf("\ntook %.0f s; each job's output is in %s\n%d passed, %d failed, %d skipped\n", took.Seconds(), *logs, passed, len(failed), skipped)
	if len(failed) > 0 {
		return fmt.Errorf("these failed: %q", failed)
	}
	return nil
}

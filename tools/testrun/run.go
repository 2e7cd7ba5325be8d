//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/testutil/programs"
)

// jobTimeout ends a test that hangs.
const jobTimeout = 20 * time.Minute

type result struct {
	job       job
	err       error
	output    string
	began     time.Time
	wall, cpu time.Duration
}

// count returns how many tests and subtests ended with PASS or SKIP.
func (r result) count(outcome string) int { return strings.Count(r.output, "--- "+outcome+": ") }

var failureLines = regexp.MustCompile(`(?m)^.*(Error Trace:|^panic: |^fatal error: |DATA RACE).*\n(.*\n){0,12}`)

// firstFailure returns the first lines of the first failed assertion, panic or race.
func (r result) firstFailure() string { return failureLines.FindString(r.output) }

func (r result) ranNothing() bool {
	if r.job.test == wholePackage {
		return false
	}
	return !strings.Contains(r.output, "=== RUN   "+r.job.test+"\n")
}

// runAll starts the jobs in order, each as soon as enough cores are free.
func runAll(ctx context.Context, bin string, jobs []job) ([]result, error) {
	free, err := allowedCores()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(*logs, 0o755); err != nil {
		return nil, err
	}
	results := make([]result, len(jobs))
	var running sync.WaitGroup
	for i, j := range jobs {
		cores := make([]string, min(j.cores, cap(free)))
		for n := range cores {
			cores[n] = <-free
		}
		running.Go(func() {
			results[i] = j.runOn(ctx, bin, cores, i)
			results[i].print()
			for _, core := range cores {
				free <- core
			}
		})
	}
	running.Wait()
	return results, ctx.Err()
}

// allowedCores returns a pool of the cores that this process may use.
func allowedCores() (chan string, error) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	pool := make(chan string, allowed.Count())
	for core := 0; len(pool) < cap(pool); core++ {
		if allowed.IsSet(core) {
			pool <- strconv.Itoa(core)
		}
	}
	return pool, err
}

func (j job) runOn(ctx context.Context, bin string, cores []string, number int) result {
	// A file, unlike a pipe, does not wait for a process that the test has left behind.
	logFile := filepath.Join(*logs, fmt.Sprint(fileName(j.String()), ".", number, ".log"))
	log, err := os.Create(logFile)
	if err != nil {
		return result{job: j, err: err}
	}
	defer log.Close()

	cmd := exec.CommandContext(ctx, "taskset", "--cpu-list", strings.Join(cores, ","), j.program,
		"-test.v", "-test.paniconexit0", "-test.timeout", jobTimeout.String(), "-test.run", j.run, "-test.skip", j.skip)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = append(cmd.Environ(), programs.Variable+"="+bin)
	// The kernel ties the child to the thread that started it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}

	r := result{job: j, began: time.Now()}
	if r.err = cmd.Start(); r.err == nil {
		running, ended := context.WithCancel(ctx)
		go freezeNowAndThen(running, cmd.Process.Pid)
		r.err = cmd.Wait()
		ended()
	}
	r.wall = time.Since(r.began)
	if state := cmd.ProcessState; state != nil {
		r.cpu = state.UserTime() + state.SystemTime()
	}
	printed, err := os.ReadFile(logFile)
	if r.output = string(printed); r.err == nil {
		r.err = err
	}
	return r
}

func (r result) print() {
	verdict := "ok"
	if r.err != nil {
		verdict = "FAIL"
	}
	fmt.Printf("%-4s %5.1f s, %5.1f s of CPU on %d  %s\n", verdict, r.wall.Seconds(), r.cpu.Seconds(), r.job.cores, r.job)
}

var unsafeInFileName = regexp.MustCompile(`[^\w.-]+`)

func fileName(name string) string { return unsafeInFileName.ReplaceAllString(name, "_") }

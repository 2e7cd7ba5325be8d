//go:build linux

package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/testutil/programs"
)

// A suite is one package's compiled tests.
type suite struct {
	// dir is the package's folder, from the module's root.
	dir     string
	program string
	tests   []string
}

// startsProcesses tells the packages that test whole programs from those of unit tests, which get the race detector.
func (s *suite) startsProcesses() bool { return strings.HasPrefix(s.dir, "e2e") }

// compile builds the project's programs and the packages' tests into bin.
func compile(ctx context.Context, bin string, patterns []string) ([]*suite, error) {
	const foldersWithTests = `{{if or .TestGoFiles .XTestGoFiles}}{{slice .Dir (len .Module.Dir)}}{{end}}`
	folders, err := output(exec.CommandContext(ctx, "go", append([]string{"list", "-f", foldersWithTests}, patterns...)...))
	if err != nil {
		return nil, err
	}
	if _, err := output(exec.CommandContext(ctx, "go", "build", "-o", bin+"/", "./cmd/...")); err != nil {
		return nil, err
	}
	var suites []*suite
	builds, ctx := errgroup.WithContext(ctx)
	builds.SetLimit(runtime.NumCPU())
	for folder := range strings.FieldsSeq(folders) {
		s := &suite{dir: folder[1:], program: filepath.Join(bin, fileName(folder[1:])+".test")}
		suites = append(suites, s)
		builds.Go(func() error { return s.compile(ctx, bin) })
	}
	return suites, builds.Wait()
}

func (s *suite) compile(ctx context.Context, bin string) error {
	race := fmt.Sprint("-race=", !s.startsProcesses())
	if _, err := output(exec.CommandContext(ctx, "go", "test", "-c", race, "-vet=off", "-o", s.program, "./"+s.dir)); err != nil {
		return err
	}
	list := exec.CommandContext(ctx, s.program, "-test.list", "^(Test|Fuzz|Example)")
	list.Dir = s.dir
	list.Env = append(list.Environ(), programs.Variable+"="+bin)
	names, err := output(list)
	s.tests = strings.Fields(names)
	return err
}

// output runs a command, and puts what it printed in any error.
func output(cmd *exec.Cmd) (string, error) {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", cmd, err, stdout, &stderr)
	}
	return string(stdout), nil
}

//go:build linux

package main

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// These two are what TestEveryTestRunsExactlyOnce plans.
func TestSample(t *testing.T) {
	for _, name := range []string{"a", "a (b|c)", "unlisted"} {
		t.Run(name, func(t *testing.T) { t.Log("ran", t.Name()) })
	}
}

func TestSampleWithNoRow(t *testing.T) { t.Log("ran", t.Name()) }

func TestEveryTestRunsExactlyOnce(t *testing.T) {
	for _, dir := range []string{"e2e/sample", "internal/sample"} {
		costs := map[part]cost{
			{dir, "TestSample/a"}: {1, 5}, {dir, "TestSample/a_(b|c)"}: {1, 500}, {dir, "TestGone"}: {1, 1}, {"other", "TestSample"}: {1, 1},
		}
		jobs := plan([]*suite{{dir: dir, tests: []string{"TestSample", "TestSampleWithNoRow"}}}, costs, t.Name())
		require.Equal(t, "TestSample/a_(b|c)", jobs[0].test, "the longest starts first")
		var ran []string
		for _, j := range jobs {
			printed, err := output(exec.Command(os.Args[0], "-test.v", "-test.run", j.run, "-test.skip", j.skip))
			require.NoError(t, err)
			require.Equal(t, j.test == "TestGone", result{job: j, output: printed}.ranNothing(), j.test)
			for _, match := range regexp.MustCompile(`ran (Test\S+)`).FindAllStringSubmatch(printed, -1) {
				ran = append(ran, match[1])
			}
		}
		require.ElementsMatch(t, []string{"TestSample/a", "TestSample/a_(b|c)", "TestSample/unlisted", "TestSampleWithNoRow"}, ran, dir)
	}
}

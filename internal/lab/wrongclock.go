package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const (
	skewVariable  = "LAB_CLOCK_SKEW_S"
	wrongClockDir = "wrong-clock"
)

// Go reads the clock without libc, so no preloaded library can shift it. These go into package time instead.
// The wall clock is ahead by the skew for seven seconds, then behind by as much, and so on.
const (
	nowCall  = "sec, nsec, mono := runtimeNow()\n"
	nowShift = nowCall + "\tsec += labSkew * (1 - mono/7e9%2*2)\n"
	skewFile = `package time

import "syscall"

var labSkew = func() int64 {
	text, _ := syscall.Getenv("` + skewVariable + `")
	n, _ := atoi(text)
	return int64(n)
}()
`
)

// BuildWrongClock builds both programs into a run's folder, with a wall clock that a fault can set wrong.
// The source is any folder of the repository.
func BuildWrongClock(ctx context.Context, source, dir string) error {
	out, err := filepath.Abs(filepath.Join(dir, wrongClockDir))
	if err != nil {
		return err
	}
	const commands = "github.com/tombola-live/tombola/cmd/"
	goTool := func(args ...string) ([]byte, error) {
		// It compiles every package, while other runs may have deadlines to meet.
		cmd := exec.CommandContext(ctx, "nice", append([]string{"-n", "19", "go"}, args...)...)
		cmd.Dir = source
		output, err := cmd.CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("a wrong clock needs Go and the repository: go %s in %s: %w: %s", args[0], source, err, output)
		}
		return bytes.TrimSpace(output), nil
	}
	root, err := goTool("env", "GOROOT")
	if err != nil {
		return err
	}
	timeDir := filepath.Join(string(root), "src", "time")
	text, err := os.ReadFile(filepath.Join(timeDir, "time.go"))
	if err != nil {
		return err
	}
	if bytes.Count(text, []byte(nowCall)) != 1 {
		return fmt.Errorf("a wrong clock needs one line %q in this Go's time.Now", nowCall)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{
		filepath.Join(timeDir, "time.go"):    filepath.Join(out, "time.go.txt"),
		filepath.Join(timeDir, "labskew.go"): filepath.Join(out, "labskew.go.txt"),
	}})
	err = errors.Join(
		os.MkdirAll(out, 0o755),
		os.WriteFile(filepath.Join(out, "time.go.txt"), bytes.Replace(text, []byte(nowCall), []byte(nowShift), 1), 0o644),
		os.WriteFile(filepath.Join(out, "labskew.go.txt"), []byte(skewFile), 0o644),
		os.WriteFile(filepath.Join(out, "overlay.json"), overlay, 0o644))
	if err != nil {
		return err
	}
	_, err = goTool("build", "-overlay", filepath.Join(out, "overlay.json"), "-o", out+"/", commands+"tombola", commands+"tombola-lab")
	return err
}

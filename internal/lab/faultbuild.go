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
	"strings"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// Some faults need code inside a node. The lab builds such programs for one run, so that the released ones have none of it.

const faultBuildDir = "fault-build"

// A sourceEdit replaces a line that a Go file has exactly once, and adds a file of support to its package.
type sourceEdit struct{ file, line, replacement, support string }

// write puts both files into a folder, and adds them to a build's overlay. The source stays as it is.
func (e sourceEdit) write(dir string, overlay map[string]string) error {
	text, err := os.ReadFile(e.file)
	if err != nil {
		return err
	}
	if bytes.Count(text, []byte(e.line)) != 1 {
		return fmt.Errorf("the scenario's faults need the line %q exactly once in %s", e.line, e.file)
	}
	edited, support := filepath.Join(dir, filepath.Base(e.file)+".txt"), filepath.Join(dir, filepath.Base(e.file)+".support.txt")
	overlay[e.file], overlay[filepath.Join(filepath.Dir(e.file), "labfault.go")] = edited, support
	return errors.Join(
		os.WriteFile(edited, bytes.Replace(text, []byte(e.line), []byte(e.replacement), 1), 0o644),
		os.WriteFile(support, []byte(e.support), 0o644))
}

// BuildFaults builds both programs into a run's folder, if the plan's faults need code inside a node.
// The source is any folder of the repository.
func BuildFaults(ctx context.Context, plan *scenario.Plan, source, dir string) error {
	if !plan.Has(scenario.WrongClock, scenario.MuteGroup, scenario.HideMoney) {
		return nil
	}
	out, err := filepath.Abs(filepath.Join(dir, faultBuildDir))
	if err != nil {
		return err
	}
	paths, err := goTool(ctx, source, "env", "GOROOT", "GOMOD")
	if err != nil {
		return err
	}
	goRoot, goMod, _ := strings.Cut(paths, "\n")
	overlay := map[string]string{}
	err = os.MkdirAll(out, 0o755)
	if plan.Has(scenario.WrongClock) {
		err = errors.Join(err, wrongClockEdit(goRoot).write(out, overlay))
	}
	if plan.Has(scenario.MuteGroup) {
		err = errors.Join(err, muteGroupEdit(filepath.Dir(goMod)).write(out, overlay))
	}
	if plan.Has(scenario.HideMoney) {
		err = errors.Join(err, hideMoneyEdit(filepath.Dir(goMod)).write(out, overlay))
	}
	description, _ := json.Marshal(map[string]any{"Replace": overlay}) // Strings always encode.
	if err := errors.Join(err, os.WriteFile(filepath.Join(out, "overlay.json"), description, 0o644)); err != nil {
		return err
	}
	const commands = "github.com/tombola-live/tombola/cmd/"
	_, err = goTool(ctx, source, "build", "-overlay", filepath.Join(out, "overlay.json"), "-o", out+"/", commands+"tombola", commands+"tombola-lab")
	return err
}

func goTool(ctx context.Context, dir string, args ...string) (string, error) {
	// It may compile every package, while other runs have deadlines to meet.
	cmd := exec.CommandContext(ctx, "nice", append([]string{"-n", "19", "go"}, args...)...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("the faults wrong-clock, mute-group and hide-money need Go and the repository: go %s in %s: %w: %s", args[0], dir, err, output)
	}
	return string(bytes.TrimSpace(output)), nil
}

package engine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

// recipeVersion must rise with any change to this program that can change an output's bytes. The flags are counted already.
const recipeVersion = 3

// A Build is an engine as it is installed. Two with one ID make the same bytes of every job.
type Build struct {
	ID string `json:"id"`
	// Description tells a person what to install.
	Description string `json:"description"`
}

func (b Build) String() string { return fmt.Sprintf("%s (%s)", b.ID, b.Description) }

// Open is New and then Identify, with ffmpeg in a sandbox. Whatever decodes a customer's video must use it.
func Open(ctx context.Context, network *identity.Network) (Engine, Build, error) {
	engine, err := New(network)
	if err != nil {
		return nil, Build{}, err
	}
	if in, ok := engine.(*installation); ok {
		build, err := in.openSandboxed(ctx)
		return engine, build, err
	}
	build, err := Identify(ctx, engine)
	return engine, build, err
}

// Identify self-tests an engine that New returned, and names it by its recipe, its files and the test's output.
func Identify(ctx context.Context, engine Engine) (Build, error) {
	switch e := engine.(type) {
	case builtin:
		outputs, err := selfTest(ctx, Builtin, e, builtinSamples())
		if err != nil {
			return Build{}, err
		}
		return Build{engineID(Builtin, e.cost, outputs), fmt.Sprintf("Tombola's builtin engine with engine_cost %d, recipe %d", e.cost, recipeVersion)}, nil
	case *installation:
		return e.identify(ctx)
	}
	return Build{}, fmt.Errorf("a %T is not an engine that can be identified", engine)
}

func engineID(kind string, parts ...any) string {
	sum := proof.Sum(fmt.Appendln(nil, recipeVersion, parts))
	return fmt.Sprintf("%s-%x", kind, sum[:8])
}

func (in *installation) identify(ctx context.Context) (Build, error) {
	var contents []string
	for path := range in.files {
		sum, err := hashProgram(path)
		if err != nil {
			return Build{}, fmt.Errorf("read ffmpeg's files: %w", err)
		}
		contents = append(contents, sum)
	}
	slices.Sort(contents)
	description := in.describe(ctx)
	// The test comes last, because it fails if the files have changed since they were found.
	outputs, err := in.selfTest(ctx)
	if err != nil {
		return Build{}, err
	}
	return Build{engineID(FFmpeg, allFlags, in.layout, plainMath, slices.Compact(contents), outputs), description}, nil
}

// selfTest also shows that the stubs stand only for libraries that are not needed.
func (in *installation) selfTest(ctx context.Context) ([]proof.Hash, error) {
	// A test that fails leaves runs behind, so each has a copy.
	samples, spared, plain := ffmpegSamples(), in.ffmpeg, in.ffmpeg
	outputs, err := selfTest(ctx, FFmpeg, &spared, samples)
	if in.replaced() {
		return nil, ErrReplaced
	} else if in.preload == nil {
		return outputs, err
	}
	plain.preload = nil
	want, plainErr := samples[0].transcode(ctx, FFmpeg, &plain)
	if plainErr != nil || err == nil && outputs[0] == want {
		return outputs, cmp.Or(err, plainErr)
	}
	in.loadAll(cmp.Or(err, errors.New("its output changes without them")))
	return in.selfTest(ctx)
}

// hashProgram hashes a file or, if it is ELF, the sections that are loaded. That leaves out the build ID and
// the link to debugging symbols, which are all that most of glibc's security updates change in libm.
func hashProgram(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var sections []io.Reader
	if program, err := elf.NewFile(file); err == nil {
		for _, s := range program.Sections {
			if s.Flags&elf.SHF_ALLOC != 0 && s.Type != elf.SHT_NOTE && s.Type != elf.SHT_NOBITS {
				sections = append(sections, s.Open())
			}
		}
	}
	if len(sections) == 0 {
		sections = append(sections, file)
	}
	hash := sha256.New()
	_, err = io.Copy(hash, io.MultiReader(sections...))
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

var (
	ffmpegVersion = regexp.MustCompile(`ffmpeg version ([!-~]{1,60})`)
	installPrefix = regexp.MustCompile(`--prefix=([!-~]{1,60})`)
	x264Version   = regexp.MustCompile(`x264 - core ([ -~]{1,30}?) - `)
	systemName    = regexp.MustCompile(`(?m)^PRETTY_NAME="([ !#-~]{1,50})`)
)

// describe encodes one frame, because x264 gives its version only in its output.
func (in *installation) describe(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, in.timeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, in.path, "-nostdin", "-f", "rawvideo", "-s", "16x16", "-i", "/dev/zero", "-frames:v", "1", "-c:v", "libx264", "-f", "h264", "-")
	cmd.Env = in.environment()
	output, _ := cmd.CombinedOutput()
	release, _ := os.ReadFile("/etc/os-release")
	find := func(pattern *regexp.Regexp, text []byte, otherwise string) string {
		if match := pattern.FindSubmatch(text); match != nil {
			return string(match[1])
		}
		return otherwise
	}
	// conda writes its prefix into the files, so the same package in another folder is another build.
	return fmt.Sprintf("ffmpeg %s in %s, x264 %s, on %s %s%s, recipe %d", find(ffmpegVersion, output, "unknown"), find(installPrefix, output, in.path),
		find(x264Version, output, "unknown"), find(systemName, release, runtime.GOOS), runtime.GOARCH, in.wrapper(), recipeVersion)
}

func (in *installation) wrapper() string {
	runs := func(path string) bool { return os.SameFile(in.files[path], in.files[in.path]) }
	if len(in.loaded) == 0 || slices.ContainsFunc(in.loaded, runs) {
		return ""
	}
	return ", behind a wrapper script"
}

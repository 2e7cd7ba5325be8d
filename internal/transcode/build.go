package transcode

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"

	"github.com/tombola-live/tombola/proof"
)

var errOtherBuild = errors.New("ffmpeg or one of its libraries has been replaced, and no longer gives the network's bytes; install the build that the network uses")

// A watched engine gives no output from an ffmpeg that has not passed the self-test. Each job starts a
// new process, so a package upgrade would otherwise get a worker convicted, or make a referee convict others.
type watched struct {
	*ffmpeg
	want proof.Hash

	mu sync.Mutex
	// tested is the build of the last self-test, and verdict its result.
	tested  build
	verdict error
}

// watch leaves the first self-test to its caller.
func watch(engine *ffmpeg, want proof.Hash) *watched {
	return &watched{ffmpeg: engine, want: want, tested: readBuild(engine.path)}
}

// Transcode implements Engine.
func (w *watched) Transcode(source *Expectation, renditions []Rendition) {
	used, err := w.current()
	if err != nil {
		for _, r := range renditions {
			r.Done(nil, err)
		}
		return
	}
	changed := sync.OnceValue(used.changed)
	guarded := slices.Clone(renditions)
	for i, r := range renditions {
		guarded[i].Done = func(output []byte, err error) {
			if changed() {
				output, err = nil, errors.New("ffmpeg or one of its libraries was replaced during the run")
			}
			r.Done(output, err)
		}
	}
	w.ffmpeg.Transcode(source, guarded)
}

// current returns the installed build, which it tests first if it is new. Most upgrades change no output.
func (w *watched) current() (build, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tested.changed() {
		found := readBuild(w.path)
		got, err := SelfTest(context.Background(), FFmpeg, w.ffmpeg)
		if err != nil {
			return nil, errors.New(err.Error()) // Unwrapped, since it is no fault of the job's source.
		}
		if w.tested, w.verdict = found, nil; got != w.want {
			w.verdict = fmt.Errorf("%w (the known segment gives %s, not %s)", errOtherBuild, got, w.want)
		}
	}
	return w.tested, w.verdict
}

// A build is a program's file and those of its libraries, as they were at one time. A missing one is nil.
type build map[string]os.FileInfo

var libraryLine = regexp.MustCompile(`=> (/.*) \(0x`)

func readBuild(program string) build {
	// With this variable, glibc's loader lists the libraries instead of running the program.
	list := exec.CommandContext(context.Background(), program, "-version")
	list.Env = append(environment(), "LD_TRACE_LOADED_OBJECTS=1")
	listing, _ := list.Output() // A program that cannot run fails its self-test.
	b := build{}
	b[program], _ = os.Stat(program)
	for _, line := range libraryLine.FindAllStringSubmatch(string(listing), -1) {
		b[line[1]], _ = os.Stat(line[1])
	}
	return b
}

func (b build) changed() bool {
	for path, then := range b {
		now, err := os.Stat(path)
		if err != nil || !os.SameFile(then, now) || now.Size() != then.Size() || !now.ModTime().Equal(then.ModTime()) {
			return true
		}
	}
	return false
}

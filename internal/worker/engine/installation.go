package engine

import (
	"context"
	"debug/macho"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tombola-live/tombola/proof"
)

// ErrReplaced fails every job of an engine whose build has gone.
var ErrReplaced = errors.New("ffmpeg or one of its libraries has been replaced")

// mediaLibrary matches the libraries that can touch the bytes. x264 and the scaler compute with libm, which
// under musl is part of the loader. A recipe that uses another library must add it here.
var mediaLibrary = regexp.MustCompile(`^(libav(codec|filter|format|util)|libswscale|libx264|libm|ld-musl)[.-]`)

// usedLibrary also matches the rest of ffmpeg's own, the decoder of Opus, and those of the C and C++ languages. No other is loaded for a job.
var usedLibrary = regexp.MustCompile(mediaLibrary.String() + `|^(lib(avdevice|swresample|postproc|opus|c|mvec|dl|rt|pthread|atomic|gcc_s|stdc\+\+)[.-]|ld-)`)

var anyLibrary = regexp.MustCompile(`\.so\b`)

// mediaFiles leaves a process's executable and its media libraries.
func mediaFiles(used []string) []string {
	return slices.DeleteFunc(slices.Clone(used), func(path string) bool {
		return usedLibrary.MatchString(filepath.Base(path)) && !mediaLibrary.MatchString(filepath.Base(path))
	})
}

// An installation is the ffmpeg that was on this machine at one time. It gives no output from any other.
// Each job starts a new process, so a package upgrade would otherwise get a worker convicted, or make a referee convict others.
type installation struct {
	ffmpeg
	// loaded is what a running process has: its executable, which may be behind a wrapper script, and its media libraries.
	loaded []string
	// files adds the program on the PATH to those, and holds each as it was.
	files map[string]os.FileInfo
	// strayed says that ffmpeg now loads other files, as it does after a symbolic link has been moved.
	strayed atomic.Bool
}

func findInstallation() (*installation, error) {
	engine, err := newFFmpeg()
	if err != nil {
		return nil, err
	}
	used, err := trace(*engine, usedLibrary)
	if err != nil {
		return nil, err
	}
	in := &installation{ffmpeg: *engine, loaded: mediaFiles(used), files: map[string]os.FileInfo{}}
	if in.preload, err = preloadFor(used); err != nil {
		in.loadAll(err)
	}
	for _, path := range slices.Concat([]string{in.path}, in.loaded, machOLibraries(in.path)) {
		if in.files[path], err = os.Stat(path); err != nil {
			return nil, fmt.Errorf("look at ffmpeg's files: %w", err)
		}
	}
	in.inspect = func(ctx context.Context, pid int) error {
		if slices.Equal(mediaFiles(loadedFiles(pid, usedLibrary)), in.loaded) || ctx.Err() != nil {
			return ctx.Err()
		}
		// One that is dying has lost its files too. Only a new process can tell.
		if now, _ := trace(*engine, usedLibrary); slices.Equal(mediaFiles(now), in.loaded) {
			return errors.New("ffmpeg ended as it started")
		}
		in.strayed.Store(true)
		return ErrReplaced
	}
	return in, nil
}

// useSandbox confines all later processes to the files that this build loads.
func (in *installation) useSandbox() error {
	plain := in.ffmpeg
	plain.preload = nil
	files, err := trace(plain, anyLibrary)
	if err == nil {
		in.sandbox, err = newSandbox(append(files, in.path))
	}
	return err
}

// openSandboxed identifies the build in its sandbox.
func (in *installation) openSandboxed(ctx context.Context) (Build, error) {
	if err := in.useSandbox(); err != nil {
		return Build{}, err
	}
	build, err := in.identify(ctx)
	if err != nil && in.sandbox != nil && in.wrapper() != "" {
		return Build{}, fmt.Errorf("%w; a wrapper script can only run the system's programs, and open no other file", err)
	}
	// The sandbox does not know the files of an upgrade, so the engine must be opened again.
	in.cannotLoad = func() { in.strayed.Store(true) }
	return build, err
}

// loadAll gives up the stubs.
func (in *installation) loadAll(cause error) {
	slog.Warn("this ffmpeg must load all of its libraries for each segment, which takes up to a seventh more CPU", "cause", cause)
	in.preload = nil
}

// trace starts ffmpeg as a job would, and ends it once it has loaded its libraries. It returns the executable, and those whose names match.
func trace(engine ffmpeg, library *regexp.Regexp) (loaded []string, err error) {
	traced := errors.New("traced")
	engine.inspect = func(_ context.Context, pid int) error {
		loaded = loadedFiles(pid, library)
		return traced
	}
	args := strings.Fields(commonFlags + " " + new(recipe).inputFlags() + " -f null -")
	p := engine.run(context.Background(), []stage{{args: args}}, nil, func() {})
	<-p.exited
	if _, _, _, err = p.result(); !errors.Is(err, traced) {
		return nil, errors.Join(fmt.Errorf("%s does not run; install ffmpeg 5.1 or later, with libx264", engine.path), err)
	}
	return loaded, nil
}

// machOLibraries returns the media libraries that a macOS program names. A process there cannot be asked.
func machOLibraries(program string) (paths []string) {
	file, err := macho.Open(program)
	if err != nil {
		return nil
	}
	defer file.Close()
	program, _ = filepath.EvalSymlinks(program)
	names, _ := file.ImportedLibraries()
	for _, name := range names {
		if mediaLibrary.MatchString(filepath.Base(name)) {
			paths = append(paths, strings.Replace(name, "@rpath", filepath.Join(program, "../../lib"), 1))
		}
	}
	return paths
}

// Start implements Engine.
func (in *installation) Start(h *proof.Header, renditions []Rendition, progress Progress) Transcoder {
	return in.start(h, renditions, progress, func() error {
		if in.replaced() {
			return ErrReplaced
		}
		return nil
	})
}

func (in *installation) replaced() bool {
	for path, then := range in.files {
		now, err := os.Stat(path)
		if err != nil || !os.SameFile(then, now) || now.Size() != then.Size() || !now.ModTime().Equal(then.ModTime()) {
			return true
		}
	}
	return in.strayed.Load()
}

// Advice says what a machine would gain from the recommended ffmpeg, if anything.
func Advice(engine Engine) string {
	if in, ok := engine.(*installation); !ok || in.layout != overPipes {
		return ""
	}
	return "with ffmpeg 7 or later, these cores would carry about a fifth more work, and so earn that much more. Once the network approves it, " +
		"run `micromamba create -p /opt/tombola-ffmpeg -c conda-forge 'ffmpeg=9.0.2=gpl*'`, and put its bin folder first on the worker's PATH"
}

// Replaced reports whether the build that New found has gone. The engine then fails every job, and New must be called again.
func Replaced(engine Engine) bool {
	in, ok := engine.(*installation)
	return ok && in.replaced()
}

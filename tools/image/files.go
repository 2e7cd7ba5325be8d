package main

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// A file is copied from this machine, or has text, or else is a folder.
type file struct {
	path, from, text string
	// mode is 0o755 unless it is set.
	mode  int64
	owner int
}

const trustedRoots = "/etc/ssl/certs/ca-certificates.crt"

// loadedLibrary matches a line of ldd's that has a path.
var loadedLibrary = regexp.MustCompile(`(?m)(?:=> |^\s+)(/.*) \(0x[0-9a-f]+\)$`)

// systemFiles returns all of the image but the program.
func systemFiles(ffmpeg string) ([]file, error) {
	ldd := exec.Command("ldd", ffmpeg)
	ldd.Env = []string{"PATH=" + os.Getenv("PATH")} // A container has no LD_LIBRARY_PATH.
	listing, err := ldd.CombinedOutput()
	if err != nil || bytes.Contains(listing, []byte("not found")) {
		return nil, fmt.Errorf("%s must be ffmpeg itself, with shared libraries, and no wrapper script. ldd says: %s", ffmpeg, listing)
	}
	files := []file{
		{path: "/etc/passwd", mode: 0o644, text: fmt.Sprintf("tombola:x:%d:%[1]d::%s:/sbin/nologin\n", user, home)},
		{path: "/etc/group", mode: 0o644, text: fmt.Sprintf("tombola:x:%d:\n", user)},
		{path: home, mode: 0o700, owner: user}, {path: "/tmp", mode: 0o1777}, {path: "/proc"}, {path: "/sys"}, {path: "/dev"},
		{path: ffmpeg, from: ffmpeg},
	}
	// These are for webhooks and S3, for the loader, and for the engine's description.
	for _, path := range []string{trustedRoots, "/etc/ld.so.cache", "/etc/os-release"} {
		files = append(files, file{path: path, from: path, mode: 0o644})
	}
	for _, match := range loadedLibrary.FindAllSubmatch(listing, -1) {
		files = append(files, file{path: filepath.Clean(string(match[1])), from: string(match[1])})
	}
	return files, nil
}

// layerOf gives the same bytes for the same files, whenever and by whomever it is run.
func layerOf(files []file) (v1.Layer, error) {
	byPath := map[string]file{}
	for _, f := range files {
		for dir := filepath.Dir(f.path); dir != "/" && byPath[dir].path == ""; dir = filepath.Dir(dir) {
			byPath[dir] = file{path: dir}
		}
		byPath[f.path] = f
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		if err := byPath[path].write(w); err != nil {
			return nil, err
		}
	}
	if err := w.Close(); err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil }
	return tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}

func (f file) write(w *tar.Writer) (err error) {
	data := []byte(f.text)
	if f.from != "" {
		if data, err = os.ReadFile(f.from); err != nil {
			return err
		}
	}
	header := &tar.Header{Name: strings.TrimPrefix(f.path, "/"), Mode: cmp.Or(f.mode, 0o755), Uid: f.owner, Gid: f.owner, Size: int64(len(data))}
	if f.from == "" && f.text == "" {
		header.Typeflag, header.Name = tar.TypeDir, header.Name+"/"
	}
	if err := w.WriteHeader(header); err != nil {
		return err
	}
	_, err = w.Write(data)
	return err
}

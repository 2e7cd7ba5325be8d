// Command image builds Tombola's container image, as an OCI layout in a folder. It needs no container engine and no base image.
//
// The image has the program, and this machine's ffmpeg with the libraries that it loads, each in the same place.
// So a container has the same engine as this machine. See journal/decisions/staff/image-and-chart.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

const (
	// user is the one that images without root commonly have. Kubernetes can check only a number.
	user    = 65532
	home    = "/var/lib/tombola"
	program = "/usr/local/bin/tombola"
)

func main() {
	log.SetFlags(0)
	binary := flag.String("program", "bin/tombola", "the program, built without cgo")
	ffmpeg := flag.String("ffmpeg", "ffmpeg", "the ffmpeg to put in")
	tag := flag.String("tag", "latest", "the image's name in the layout")
	out := flag.String("out", "dist/image", "the folder to write, which must not exist")
	flag.Parse()
	if err := build(*binary, *ffmpeg, *tag, *out); err != nil {
		log.Fatal("image: ", err)
	}
}

func build(binary, ffmpeg, tag, out string) error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("the image takes this machine's ffmpeg, so build it on Linux, and not on %s", runtime.GOOS)
	}
	if _, err := os.Lstat(out); err == nil {
		return fmt.Errorf("%s exists; remove it, or name another folder", out)
	}
	ffmpeg, err := exec.LookPath(ffmpeg)
	if err == nil {
		ffmpeg, err = filepath.EvalSymlinks(ffmpeg) // Its libraries may be named from where it really is.
	}
	if err == nil {
		ffmpeg, err = filepath.Abs(ffmpeg)
	}
	if err != nil {
		return fmt.Errorf("%w; docs/reference/engines.md says how to install ffmpeg", err)
	}
	system, err := systemFiles(ffmpeg)
	if err != nil {
		return err
	}
	image, err := assemble(ffmpeg, tag, system, []file{{path: program, from: binary}})
	if err != nil {
		return err
	}
	folder, err := layout.Write(out, empty.Index)
	if err != nil {
		return err
	}
	if err := folder.AppendImage(image, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag})); err != nil {
		return err
	}
	digest, err := image.Digest()
	fmt.Printf("%s has the image %s, %s, with %s\n", out, tag, digest, ffmpeg)
	return err
}

// assemble makes a layer of each list. The program's is the last, so an upgrade pulls only that.
func assemble(ffmpeg, tag string, layers ...[]file) (v1.Image, error) {
	image := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err := mutate.ConfigFile(image, &v1.ConfigFile{
		OS: runtime.GOOS, Architecture: runtime.GOARCH, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{program}, User: fmt.Sprint(user, ":", user), WorkingDir: home,
			Env:    []string{"PATH=" + filepath.Dir(ffmpeg) + ":" + filepath.Dir(program), "HOME=" + home},
			Labels: map[string]string{"org.opencontainers.image.title": "tombola", "org.opencontainers.image.version": tag},
		},
	})
	if err != nil {
		return nil, err
	}
	for _, files := range layers {
		layer, err := layerOf(files)
		if err == nil {
			image, err = mutate.AppendLayers(image, layer)
		}
		if err != nil {
			return nil, err
		}
	}
	return image, nil
}

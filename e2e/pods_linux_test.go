package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// This file stands in for a kubelet. It runs the chart's pods from the image, each on a loopback address of its own.

// An unpacked image is in root.
type unpacked struct {
	root   string
	config v1.Config
}

func buildImage(t *testing.T) unpacked {
	out, root := filepath.Join(t.TempDir(), "image"), t.TempDir()
	runProgram(t, exec.CommandContext(t.Context(), "go", "run", "../tools/image", "-program", binary, "-out", out)).ok()
	index := must(layout.ImageIndexFromPath(out))
	built := must(index.Image(must(index.IndexManifest()).Manifests[0].Digest))
	require.NoError(t, validate.Image(built, validate.Fast))
	unpack := exec.CommandContext(t.Context(), "tar", "-x", "--numeric-owner", "-C", root)
	unpack.Stdin = mutate.Extract(built)
	runProgram(t, unpack).ok()
	require.NoError(t, errors.Join(os.Chmod(root, 0o755), os.Mkdir(root+"/etc/tombola", 0o755)))
	return unpacked{root, must(built.ConfigFile()).Config}
}

// A manifest has what these tests read of any kind of object.
type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas int
		Template struct {
			Spec struct {
				GracePeriod int `yaml:"terminationGracePeriodSeconds"`
				Containers  []container
			}
		}
	}
}

type container struct {
	Image string
	Args  []string
	Env   []struct {
		Name, Value string
		From        struct {
			Field struct {
				Path string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
			Secret struct{ Key string } `yaml:"secretKeyRef"`
		} `yaml:"valueFrom"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Readiness struct {
		Get struct{ Path, Port string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
}

const chart, exampleValues = "../deploy/chart", "../deploy/chart/example-values.yaml"

// render returns a release's objects by kind and name, as in "StatefulSet/live-gateway".
func render(t *testing.T, release string, flags ...string) map[string]manifest {
	text := runProgram(t, exec.CommandContext(t.Context(), "helm", append([]string{"template", release, chart}, flags...)...)).ok()
	objects := map[string]manifest{}
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var m manifest
		err := decoder.Decode(&m)
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		objects[m.Kind+"/"+m.Metadata.Name] = m
	}
}

// A statefulSet runs the pods of one role.
type statefulSet struct {
	t      *testing.T
	image  unpacked
	set    manifest
	files  map[string]string
	secret map[string]string
	pods   []*pod
}

func (i unpacked) statefulSet(t *testing.T, objects map[string]manifest, name string, secret map[string]string) *statefulSet {
	require.Contains(t, objects, "StatefulSet/"+name)
	return &statefulSet{t: t, image: i, set: objects["StatefulSet/"+name], files: objects["ConfigMap/"+name].Data, secret: secret}
}

type pod struct {
	*cluster.Process
	container
	name, ip string
}

// scale starts pods with empty volumes, or sends SIGTERM to the last ones. It returns those.
func (s *statefulSet) scale(replicas int) (changed []*pod) {
	for len(s.pods) < replicas {
		s.pods = append(s.pods, s.start(len(s.pods)))
		changed = append(changed, s.pods[len(s.pods)-1])
	}
	for _, p := range s.pods[replicas:] {
		p.Signal(syscall.SIGTERM)
		changed = append(changed, p)
	}
	s.pods = s.pods[:replicas]
	return changed
}

func (s *statefulSet) start(ordinal int) *pod {
	p := &pod{container: s.set.Spec.Template.Spec.Containers[0], name: fmt.Sprint(s.set.Metadata.Name, "-", ordinal), ip: cluster.PrivateHost()}
	var user syscall.Credential
	_, err := fmt.Sscanf(s.image.config.User, "%d:%d", &user.Uid, &user.Gid)
	require.NoError(s.t, err)
	require.NotZero(s.t, user.Uid)
	cmd := &exec.Cmd{Path: s.image.config.Entrypoint[0], Args: append([]string{"tombola"}, p.Args...), Dir: s.image.config.WorkingDir}
	cmd.Env = append(s.environment(p, ordinal), s.image.config.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: s.mount(p, user), Credential: &user}
	p.Process = background(s.t, cmd)
	return p
}

func (s *statefulSet) environment(p *pod, ordinal int) (env []string) {
	fields := map[string]string{
		"metadata.name": p.name, "status.podIP": p.ip, "metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", ordinal%3),
	}
	values := map[string]string{}
	for _, v := range p.Env {
		value := regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(v.Value, func(name string) string { return values[name] })
		value += fields[v.From.Field.Path] + s.secret[v.From.Secret.Key]
		values["$("+v.Name+")"], env = value, append(env, v.Name+"="+value)
	}
	return env
}

// mount returns the image's root, read-only, with the pod's volumes. It is in the mount namespace of a process that ends with the test.
func (s *statefulSet) mount(p *pod, user syscall.Credential) (root string) {
	script := "set -e; mount --bind $0 $0; mount -o remount,bind,ro $0; cd $0; for d in proc sys dev; do mount --rbind /$d $d; done\n"
	for _, m := range p.Mounts {
		volume := s.t.TempDir()
		require.NoError(s.t, os.Chown(volume, int(user.Uid), int(user.Gid)))
		options := "bind"
		if m.Path == "/etc/tombola" {
			for name, text := range s.files {
				require.NoError(s.t, os.WriteFile(filepath.Join(volume, name), []byte(text), 0o644))
			}
			options = "bind,ro"
		}
		script += fmt.Sprintf("mount -o %s %s .%s\n", options, volume, m.Path)
	}
	holder := background(s.t, exec.Command("unshare", "--mount", "sh", "-c", script+"exec sleep 900", s.image.root))
	eventually(s.t, "the volumes", func() bool {
		require.Nil(s.t, holder.State())
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", holder.PID()))
		return bytes.Equal(name, []byte("sleep\n"))
	})
	return fmt.Sprintf("/proc/%d/root%s", holder.PID(), s.image.root)
}

// address returns the host:port of a port that the chart names.
func (p *pod) address(name string) string {
	for _, port := range p.Ports {
		if port.Name == name {
			return fmt.Sprint(p.ip, ":", port.Number)
		}
	}
	panic(p.name + " has no port " + name)
}

func (p *pod) ready() bool {
	response, err := http.Get("http://" + p.address(p.Readiness.Get.Port) + p.Readiness.Get.Path) //nolint:noctx // It answers at once.
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func awaitReady(t *testing.T, pods ...*pod) {
	t.Helper()
	for _, p := range pods {
		eventually(t, p.name+" to be ready", func() bool {
			require.Nil(t, p.State(), p.name)
			return p.ready()
		})
	}
}

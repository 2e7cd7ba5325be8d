package e2e

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

// Commit 6ed46092 ran a network of one ledger node, two gateways, an ingest process, a referee, five workers and a recorder. It had a
// low-latency, a private and an uploaded channel, all recorded, with two convictions, withdrawn video, a clip and a deleted recording.
// Staff made every kind of decision before a restore, on the branch that it lost, and after it. answers.json has what commands printed at the end.
func TestTheFoldersOfVersion7GiveItsAnswersBeforeAndAfterFinalize(t *testing.T) {
	t.Parallel()
	f := unpackReleased(t, "6ed46092")
	f.requireAnswers(func() {
		f.run("verify", "export").ok()
		f.verifyRecordings()
	})
}

// Commit 1dcd928f ran such a network with a channel that had metadata, an ad break and slates, a private one that was suspended and resumed,
// and an uploaded one that was ended and given a new key. An outage of the ledger left six kept sources in each recording.
// It was stopped in a second outage, with nine sources of the channel "waiting" on the recorder's disk.
func TestTheFoldersOfTheLastReleaseGiveItsAnswersBeforeAndAfterFinalize(t *testing.T) {
	t.Parallel()
	f, began := unpackReleased(t, "1dcd928f"), time.Now()
	f.requireAnswers(func() {
		f.verifyRecordings()
		time.Sleep(time.Until(began.Add(time.Minute))) // A recording stays open for longer than that, in case its sender returns.
		for channel, want := range map[string]int{"news": 6, "vault": 6, "board": 6, "waiting": 9} {
			eventually(t, "the kept sources of "+channel, func() bool { return f.keptSources(channel) == want })
		}
	})
}

// requireAnswers starts the nodes before and after `finalize`, and compares what commands print with answers.json.
func (f *releasedFolder) requireAnswers(checkMore func()) {
	t := f.t
	var answers map[string]any
	require.NoError(t, json.Unmarshal(must(os.ReadFile(f.path("answers.json"))), &answers))
	// That command dials the ledger node at the address in its folder.
	delete(answers, "engine list")
	for _, finalizes := range []bool{true, false} { // The second start reads whatever the first one wrote.
		nodes := f.start()
		for _, command := range slices.Sorted(maps.Keys(answers)) {
			var got any
			f.await(append(strings.Fields(command), "--json")...).into(&got)
			assertIncludes(t, answers[command], got, command)
		}
		checkMore()
		if finalizes {
			f.await("upgrade", "finalize")
		}
		for _, node := range slices.Backward(nodes) {
			require.NoError(t, node.Stop(bounded(t), testTimeout))
		}
	}
}

// A releasedFolder has the keys and the data of every node.
type releasedFolder struct {
	t   *testing.T
	dir string
	// settings has each node's section of a config file.
	settings []releasedNode
}

type releasedNode struct {
	role, section string
	settings      map[string]any
}

func unpackReleased(t *testing.T, commit string) *releasedFolder {
	f, address := &releasedFolder{t: t, dir: t.TempDir()}, func() string { return must(cluster.FreeAddress()) }
	packed := must(zip.OpenReader("../internal/ledger/testdata/released-" + commit + ".zip"))
	defer packed.Close()
	require.NoError(t, os.CopyFS(f.dir, packed))
	for _, key := range slices.Concat(must(filepath.Glob(f.path("*.key"))), must(filepath.Glob(f.path("*/*.key")))) {
		require.NoError(t, os.Chmod(key, 0o600))
	}
	network := must(identity.LoadNetwork(f.path("network.json")))
	network.Ledgers = []string{address()}
	require.NoError(t, network.Save(f.path("network.json")))
	gateway := func(name string) releasedNode {
		return releasedNode{"gateway", "gateway", map[string]any{"key": name + ".key", "dir": name + "-data", "http": address(), "link": address(), "rtmp": "", "srt": ""}}
	}
	f.settings = []releasedNode{
		{"ledger", "ledger", map[string]any{"key": "ledger-0.key", "dir": "ledger-0", "listen": network.Ledgers[0]}},
		gateway("g0"), gateway("g1"),
		{"referee", "worker", map[string]any{"key": "r0.key"}},
		{"recorder", "recorder", map[string]any{"key": "k0.key", "dir": "k0-data", "store": f.path("store"), "link": address()}},
	}
	return f
}

func (f *releasedFolder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *releasedFolder) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(f.t.Context(), binary, args...)
	cmd.Dir, cmd.Env = f.dir, append(os.Environ(), "TOMBOLA_DIR="+f.dir)
	return cmd
}

func (f *releasedFolder) run(args ...string) exited { return runProgram(f.t, f.command(args...)) }

// await repeats a command until it succeeds.
func (f *releasedFolder) await(args ...string) (result exited) {
	eventually(f.t, fmt.Sprint(args), func() bool {
		last := result.stderr
		if result = f.run(args...); result.stderr != last {
			f.t.Log(args, result.stderr)
		}
		return result.code == 0
	})
	return result
}

func (f *releasedFolder) start() (nodes []*cluster.Process) {
	var ops []string
	for i, node := range f.settings {
		file := f.path(fmt.Sprint("node-", i, ".yaml"))
		ops = append(ops, must(cluster.FreeAddress()))
		require.NoError(f.t, os.WriteFile(file, must(json.Marshal(map[string]any{"ops": ops[i], node.section: node.settings})), 0o600))
		nodes = append(nodes, background(f.t, f.command(node.role, "--config", file)))
	}
	for _, address := range ops {
		eventually(f.t, "a node to be ready", func() bool {
			response, err := http.Get("http://" + address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	return nodes
}

// verifyRecordings checks every proof and byte of the recordings and the clip, as this build exports them.
func (f *releasedFolder) verifyRecordings() {
	var all struct{ Recordings, Clips []struct{ ID string } }
	for _, list := range [][]string{{"recording", "list", "news"}, {"recording", "list", "vault"}, {"clip", "list", "news"}} {
		all.Recordings, all.Clips = nil, nil
		f.await(append(list, "--json")...).into(&all)
		require.Len(f.t, slices.Concat(all.Recordings, all.Clips), 1)
		folder := f.t.TempDir()
		f.await(list[0], "export", slices.Concat(all.Recordings, all.Clips)[0].ID, folder)
		f.run("verify", folder).ok()
	}
}

// keptSources counts those in the exports of a channel's recordings, which must verify.
func (f *releasedFolder) keptSources(channel string) (count int) {
	var all struct{ Recordings []struct{ ID, State string } }
	f.await("recording", "list", channel, "--json").into(&all)
	for _, recording := range all.Recordings {
		if recording.State == "ready" {
			folder := f.t.TempDir()
			f.await("recording", "export", recording.ID, folder)
			f.run("verify", folder).ok()
			count += len(must(filepath.Glob(filepath.Join(folder, "sources", "*.ts"))))
		}
	}
	return count
}

// changing has the fields that follow the clock, the addresses, or which nodes run.
var changing = []string{"age_seconds", "seconds_left", "held_until", "counted_at", "gateways", "idle_cause", "engine"}

// assertIncludes lets an answer have more fields than it had.
func assertIncludes(t *testing.T, want, got any, path string) {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			if !slices.Contains(changing, name) && !strings.HasSuffix(name, "_url") {
				assertIncludes(t, value, fields[name], path+"."+name)
			}
		}
	case []any:
		if items, _ := got.([]any); assert.Len(t, items, len(want), path) {
			for i := range want {
				assertIncludes(t, want[i], items[i], fmt.Sprint(path, ".", i))
			}
		}
	default:
		assert.Equal(t, want, got, path)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func load(t *testing.T, text string) (*File, error) {
	path := filepath.Join(t.TempDir(), "tombola.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestCommentedFileHoldsEveryDefault(t *testing.T) {
	text, err := os.ReadFile("../../../tombola.yaml")
	require.NoError(t, err)
	// Starting from values that are all wrong shows a key that is missing, even if its default is zero.
	got, settings := new(File), map[string]reflect.Value{}
	flatten(reflect.ValueOf(got).Elem(), prefix, settings)
	for _, v := range settings {
		if v.Kind() == reflect.String {
			v.SetString("missing from tombola.yaml")
		} else if seven := reflect.ValueOf(-7); seven.CanConvert(v.Type()) {
			v.Set(seven.Convert(v.Type()))
		}
	}
	require.NoError(t, Decode(text, got))
	require.Equal(t, Defaults(), got)
}

func TestEnvironmentOverridesFileOverridesDefaults(t *testing.T) {
	t.Setenv("TOMBOLA_GATEWAY_WINDOW", "45s")
	t.Setenv("TOMBOLA_GATEWAY_RTMP", "")
	t.Setenv("TOMBOLA_GATEWAY_AUTH_WEBHOOK", "http://auth.example/a: b #c")
	t.Setenv("TOMBOLA_WORKER_DIR", "here")
	t.Setenv("TOMBOLA_NETWORK", "a flag's variable is no setting")
	f, err := load(t, "\ufeffgateway:\r\n  window: 20s\r\n  memory_mb: '0512'\r\n  key: keys/g.key\r\n  network: /etc/n.json\r\nworker: {}\r\n")
	require.NoError(t, err)
	require.Equal(t, 45*time.Second, f.Gateway.Window)
	require.Equal(t, 512, f.Gateway.MemoryMB)
	require.Empty(t, f.Gateway.RTMP)
	require.Equal(t, Defaults().Gateway.SRT, f.Gateway.SRT)
	require.Equal(t, "http://auth.example/a: b #c", f.Gateway.AuthWebhook)
	require.Equal(t, "here", f.Worker.Dir)
	require.Equal(t, "/etc/n.json", f.Gateway.Network)
	require.True(t, filepath.IsAbs(f.Gateway.Key) && strings.HasSuffix(f.Gateway.Key, "/keys/g.key"), f.Gateway.Key)
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"gateway:\n  memory: 5":            `line 2: unknown key "gateway.memory"; the keys here are .*memory_mb`,
		"gatewya: {}":                      `line 1: unknown key "gatewya"`,
		"worker:\n  slots: 1\n  slots: 2":  `line 3: worker.slots is set twice`,
		"worker:\n  slots: many":           `line 2: worker.slots: want a whole number.*"many"`,
		"worker:\n  slots: 2.5":            `worker.slots: want a whole number`,
		"worker:\n  slots: ''":             `worker.slots: want a whole number`,
		"gateway:\n  window: 30":           `gateway.window: want a duration`,
		"gateway:\n  rtmp:":                `gateway.rtmp: has no value`,
		"ops: a\ngateway:\n":               `line 2: gateway: has no keys`,
		"gateway:\n  http: [a]":            `gateway.http: want text`,
		"log: debug":                       `line 1: want lines of "key: value"`,
		"ops: a\n---\nlog: {level: debug}": `a second document`,
		"worker:\n\tslots: 1":              `tombola.yaml: line 2 is indented with a tab`,
		"log:\u00a0\n  level: debug":       `line 1 has a no-break space`,
		"```yaml\nops: a\n```":             `line 1 is a Markdown fence`,
	} {
		_, err := load(t, text)
		require.Error(t, err, text)
		require.Regexp(t, want, err.Error())
	}
	file := reflect.ValueOf(Defaults()).Elem()
	require.ErrorContains(t, override(file, []string{"TOMBOLA_WORKER_SLOT=2"}), "TOMBOLA_WORKER_SLOT names no key")
	require.ErrorContains(t, override(file, []string{"TOMBOLA_WORKER_SLOTS="}), "TOMBOLA_WORKER_SLOTS: want a whole number")
	require.ErrorContains(t, Log{Level: "loud", Format: "text"}.Install(), "log.level")
}

func TestEmptyFileIsRefused(t *testing.T) {
	for _, text := range []string{"", " \r\n"} {
		_, err := load(t, text)
		require.ErrorContains(t, err, "is empty")
	}
	_, err := load(t, "# The defaults will do.\n")
	require.NoError(t, err)
}

func TestTheChangeLogIsRelativeToTheFile(t *testing.T) {
	f, err := load(t, "ledger:\n  dir: data\n  change_log: redo.jsonl\n")
	require.NoError(t, err)
	require.Equal(t, filepath.Join(filepath.Dir(f.Ledger.Dir), "redo.jsonl"), f.Ledger.ChangeLog)
}

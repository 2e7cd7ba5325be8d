package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// The ledger's calls come from its protobuf files, and the API's from its OpenAPI file, so none can be left out.
// Viewers' routes and recorders' calls each pass one check before they are told apart.
func TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned(t *testing.T) {
	t.Parallel()
	t.Run("keys", walkCallsOfRevokedKeys)
	t.Run("viewers", walkViewersRoutes)
	t.Run("api", walkTheAPI)
}

// methodsOf returns the paths of all calls in a protobuf package.
func methodsOf(name protoreflect.FullName) (paths []string) {
	protoregistry.GlobalFiles.RangeFilesByPackage(name, func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				paths = append(paths, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return paths
}

// A keyring has a client for a key of each role.
type keyring map[proof.Role]*http.Client

// answers makes each call with each key, and returns how it went.
func (keys keyring) answers(node *cluster.Node, paths []string) map[string]string {
	all := map[string]string{}
	for role, client := range keys {
		for _, path := range paths {
			call := fmt.Sprintf("%s by %s at %s", path, role, node.Name)
			all[call] = "closed"
			if response, err := client.Post("https://"+node.Link()+path, "application/json", strings.NewReader("{}")); err == nil {
				body, _ := io.ReadAll(response.Body)
				response.Body.Close()
				all[call] = fmt.Sprintf("%d %.200s", response.StatusCode, body)
			}
		}
	}
	return all
}

func walkCallsOfRevokedKeys(t *testing.T) {
	n := startRecordingNetwork(t, cluster.Spec{Gateways: 2, Workers: -1, Recorders: 1})
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	keys := keyring{}
	for _, role := range []proof.Role{proof.RoleAdmin, proof.RoleLedger, proof.RoleGateway, proof.RoleReferee, proof.RoleIngest, proof.RoleRecorder} {
		secure := identity.Issue(secret.Signer, role, "stolen").ClientTLS(n.Network.Key, proof.RoleNone, "http/1.1")
		keys[role] = &http.Client{Transport: &http.Transport{TLSClientConfig: secure}, Timeout: testTimeout}
		t.Cleanup(keys[role].CloseIdleConnections)
	}
	requireRefused := func(node *cluster.Node, paths []string) {
		for call, answer := range keys.answers(node, paths) {
			assert.Regexp(t, "^(403|503|closed)", answer, call)
		}
	}
	// These four tell of the node itself, or must go on in an outage. They then go by the node's own copy.
	ledgerCalls := slices.DeleteFunc(methodsOf("tombola.v1"), func(call string) bool {
		return slices.Contains([]string{"GetNode", "ListRecorders", "Follow", "ListDisputes"}, path.Base(call))
	})
	recorderCalls := []string{library.PathPrefix + "file", library.PathPrefix + "delete", library.PathPrefix + "any-later-call"}
	recorder, stale := n.Recorders[0], n.Ledgers[2]
	require.Regexp(t, "^200", keys.answers(stale, []string{"/tombola.v1.LedgerService/GetNode"})["/tombola.v1.LedgerService/GetNode by admin at "+stale.Name])
	require.Regexp(t, "^404", keys.answers(recorder, recorderCalls)[recorderCalls[2]+" by admin at "+recorder.Name])

	require.NoError(t, stale.Stop(bounded(t)))
	oldDisk := stale.DataDir() + ".old"
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(stale.DataDir())))
	require.NoError(t, cluster.Start(bounded(t), stale))
	gatewayCalls, sleeper := []string{"/vitals/1", "/any-later-route"}, n.Gateways[1]
	sleeper.Pause()
	recorder.Pause()
	stale.Pause()
	var revocations sync.WaitGroup
	for role := range keys {
		revocations.Go(func() {
			_, err := n.Admin.Revoke(bounded(t), &tombolav1.Holder{Role: role.String(), Name: "stolen"})
			assert.NoError(t, err)
		})
	}
	revocations.Wait()

	t.Log("a gateway and a ledger node that lag")
	requireRefused(n.Gateways[0], gatewayCalls)
	sleeper.Resume()
	requireRefused(sleeper, gatewayCalls)
	stale.Resume()
	for _, node := range slices.Backward(n.Ledgers) {
		requireRefused(node, ledgerCalls)
	}

	t.Log("a recorder that lags and a ledger node on an old disk, neither of which can catch up")
	for _, node := range n.Ledgers {
		node.Kill()
	}
	require.NoError(t, os.RemoveAll(stale.DataDir()))
	require.NoError(t, os.Rename(oldDisk, stale.DataDir()))
	require.NoError(t, stale.Start())
	recorder.Resume()
	eventually(t, "its port to open", func() bool { return keys.answers(stale, []string{"/"})["/ by admin at "+stale.Name] != "closed" })
	requireRefused(stale, ledgerCalls)
	requireRefused(recorder, recorderCalls)

	t.Log("a ledger that restarts")
	for _, node := range n.Ledgers[:2] {
		require.NoError(t, node.Start())
	}
	eventually(t, "it to serve", func() bool {
		for _, node := range n.Ledgers {
			requireRefused(node, ledgerCalls)
		}
		return stale.Ready(bounded(t)) == nil
	})
}

func walkViewersRoutes(t *testing.T) {
	n := startRecordingNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Recorders: 1})
	api, lagging := n.serveAPI(), n.Gateways[2]
	var ways []cache
	for _, g := range n.Gateways {
		ways = append(ways, cache{t: t, url: g.URL(), client: http.DefaultClient})
	}
	b := n.broadcaster("club", n.Gateways[0])
	api.call(200, `PATCH /v1/channels/club {"recording": {"mode": "automatic"}}`)
	stop := b.stream()
	recorded := n.awaitNewestRecording("club", func(r manage.Recording) bool { return r.Segments > r.Gaps })
	stop()
	var paths []string
	for _, file := range newestFiles(ways[0], "/hls/club/") {
		paths = append(paths, "/hls/club/"+file)
	}
	for _, file := range []string{"index.m3u8", "240p.m3u8", library.ManifestFile} {
		paths = append(paths, "/vod/"+recorded.ID+"/"+file)
	}
	paths = append(paths, "/vod/club/current.json")
	requireAnswers(t, "^200", ways, "", paths, "at first")

	// Each request is sent once the change has returned, to a gateway that was paused meanwhile and to two that were not.
	requireAfter := func(change func(), prefix, pattern string) {
		t.Helper()
		lagging.Pause()
		change()
		var viewers sync.WaitGroup
		for _, way := range ways {
			for _, path := range paths {
				viewers.Go(func() {
					assert.Regexp(t, pattern, fmt.Sprintf("%.100s", way.get(prefix+path)), "%s from %s", path, way.url)
				})
			}
		}
		lagging.Resume()
		viewers.Wait()
	}
	requireAfter(func() { api.call(200, `PATCH /v1/channels/club {"playback_policy": "signed"}`) }, "", "^(403|503)")

	key := api.call(201, `POST /v1/accounts/club/signing-keys {"name": "site"}`)
	prefix := "/t/" + signToken(key, object{"sub": api.call(200, "GET /v1/channels/club")["playback_id"], "exp": inAnHour()})
	eventually(t, "the token to open it", func() bool { return strings.HasPrefix(ways[2].get(prefix+paths[0]), "200") })
	requireAfter(func() { api.call(204, fmt.Sprint("DELETE /v1/accounts/club/signing-keys/", key["id"])) }, prefix, "^(403|503)")

	stolen := path.Join(t.TempDir(), "key")
	n.tombola("network", "issue", "admin", "stolen", "--out", stolen).ok()
	prefix = "/t/" + n.tokenForClub("--key", stolen).Token
	eventually(t, "the admin's token to open it", func() bool { return strings.HasPrefix(ways[2].get(prefix+paths[0]), "200") })
	requireAfter(func() { n.tombola("network", "revoke", "admin", "stolen", "--unseen").ok() }, prefix, "^(403|503)")

	api.call(200, `PATCH /v1/channels/club {"playback_policy": "public"}`)
	eventually(t, "it to be public", func() bool { return strings.HasPrefix(ways[2].get(paths[0]), "200") })
	requireAfter(func() { api.call(204, "DELETE /v1/channels/club") }, "", "^(404|503)")
	requireAfter(func() { api.call(201, `POST /v1/channels {"name": "club", "account": "club"}`) }, "", "^(404|503)")
}

func walkTheAPI(t *testing.T) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: -1})
	staff := n.serveAPI()
	var calls []string
	for path, methods := range staff.call(200, "GET /openapi.json")["paths"].(object) {
		for method, operation := range methods.(object) {
			if operation.(object)["security"] != nil {
				calls = append(calls, strings.ToUpper(method)+" "+regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "demo"))
			} else {
				require.Contains(t, []string{"/healthz", "/readyz"}, path)
			}
		}
	}
	require.Contains(t, calls, "POST /v1/accounts/demo/fund")
	backend := staff.withToken(`{"name": "backend", "scopes": ["read", "channels", "moderate", "accounts", "money", "tokens"]}`)
	customer := backend.withToken(`{"name": "customer", "account": "demo", "scopes": ["read", "channels"]}`)

	// The API asks for the body once it has accepted the token.
	body, asked := io.Pipe()
	held, err := http.NewRequestWithContext(bounded(t), http.MethodPost, staff.url+"/v1/accounts/demo/fund", body)
	require.NoError(t, err)
	held.Header = http.Header{"Authorization": {"Bearer " + backend.token}, "Expect": {"100-continue"}}
	var caller sync.WaitGroup
	caller.Go(func() {
		if response, err := http.DefaultClient.Do(held); assert.NoError(t, err) {
			assert.Equal(t, 401, response.StatusCode, "a call whose body comes after the revocation")
			response.Body.Close()
		}
	})
	fmt.Fprint(asked, `{"id": "late", `)
	staff.call(204, "DELETE /v1/tokens/backend")
	fmt.Fprint(asked, `"deposit": 1}`)
	asked.Close()
	caller.Wait()

	for _, call := range calls {
		backend.call(401, call)
		customer.call(401, call)
	}
}

package ledger

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tombola-live/tombola/internal/testutil/callgraph"
	"github.com/tombola-live/tombola/proof"
)

const module = "github.com/tombola-live/tombola"

// Unit tests call a fake that allows everything, so they cannot show that a real node would deny the caller.
// This finds each call of the ledger's API that a program's code can reach, and holds it against both tables of callers.
func TestEachRoleMayMakeEveryCallThatItsCodeCanReach(t *testing.T) {
	t.Parallel()
	graph, err := callgraph.Load(t.Context(), module+"/cmd/tombola")
	require.NoError(t, err)
	procedures := map[string]string{}
	for _, table := range []map[string][]proof.Role{callers, cellCallers} {
		for procedure := range table {
			procedures[path.Base(procedure)] = procedure
		}
	}
	refereesOnly := []string{
		"ApproveEngine", "Convict", "FileVerdict", "WithdrawOutput", "KeepEvidence", "ResolveCell",
		"FileDispute", "OfferEvidence", "ListDisputes", "GetDispute",
	}
	for name, p := range map[string]program{
		"a gateway":         {folder: "gateway", roles: gateway, sample: "ListDisputes"},
		"an ingest process": {folder: "ingestnode", roles: []proof.Role{proof.RoleIngest}, sample: "JoinIngest"},
		"a recorder":        {folder: "recorder", roles: []proof.Role{proof.RoleRecorder}, sample: "Follow", onlyAtMoney: []string{"ListRevoked"}},
		"a referee":         {folder: "worker", roles: []proof.Role{proof.RoleReferee}, sample: "WithdrawOutput", never: []string{"Redeem"}},
		"a worker":          {folder: "worker", roles: []proof.Role{proof.RoleNone}, sample: "Redeem", never: refereesOnly},
		"a ledger node":     {folder: "ledger", roles: []proof.Role{proof.RoleLedger, proof.RoleCell}, sample: "ReportCell", onlyAtCells: []string{"GetVersions", "PostCue"}},
		"the HTTP API":      {folder: "admin/api", roles: owner, sample: "UpdateChannel", onlyAtMoney: []string{"PostCue"}},
		"the console":       {folder: "admin/console", roles: admin, sample: "Inspect"},
		"cell empty":        {folder: "admin/lostcell", roles: admin, sample: "FenceCell"},
	} {
		var made []string
		for _, call := range graph.InterfaceCalls(module + "/internal/" + p.folder) {
			if !isOfTheAPI(call) || slices.Contains(p.never, call.Name) {
				continue
			}
			made = append(made, call.Name)
			procedure, what := procedures[call.Name], fmt.Sprintf("%s calls %s in %s", name, call.Name, call.Caller)
			assert.NotEmpty(t, procedure, "%s, and nobody may", what)
			assert.False(t, p.isDenied(callers, procedure) && !slices.Contains(p.onlyAtCells, call.Name), "%s, and the money group's nodes deny that", what)
			assert.False(t, p.isDenied(cellCallers, procedure) && !slices.Contains(p.onlyAtMoney, call.Name), "%s, and a cell's nodes deny that", what)
		}
		assert.Contains(t, made, p.sample, name)
	}
}

type program struct {
	folder string
	// Its key has one of these roles.
	roles []proof.Role
	// sample is a call that the search must find.
	sample string
	// never has the calls in its code that it does not make with such a key. The others go to only one kind of node, though both answer them.
	never, onlyAtMoney, onlyAtCells []string
}

// isDenied is false for a call that those nodes take from nobody, since that is meant for the others.
func (p *program) isDenied(table map[string][]proof.Role, procedure string) bool {
	allowed, answered := table[procedure]
	return answered && !slices.ContainsFunc(p.roles, func(role proof.Role) bool { return slices.Contains(allowed, role) })
}

// isOfTheAPI knows a method by its name and request, since most callers declare an interface of their own.
func isOfTheAPI(call callgraph.Call) (found bool) {
	protoregistry.GlobalFiles.RangeFilesByPackage("tombola.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			method := file.Services().Get(i).Methods().ByName(protoreflect.Name(call.Name))
			found = found || method != nil && len(call.Parameters) == 2 && strings.HasSuffix(call.Parameters[1], "/v1."+string(method.Input().Name()))
		}
		return true
	})
	return found
}

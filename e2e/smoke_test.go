package e2e

import (
	"flag"
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// smokeTests are the tests of real processes that `make test` runs. They need no root and no program but Tombola,
// and they wait for events, so a slow machine only makes them slow.
var smokeTests = []func(*testing.T){
	TestAWebhookNeedsASecret,
	TestEnginesAreApprovedAndRetiredByCommand,
	TestJoiningAgainKeepsTheRate,
	TestPrintedURLsHaveTheGatewaysOwnPorts,
	TestRepeatedTransfersMoveMoneyOnce,
	TestStaffsChannelNeverExistsWithoutItsCaps,
}

// keepToSmokeTestsIfShort makes -short choose smokeTests, unless -run chooses others.
func keepToSmokeTestsIfShort() {
	flag.Parse()
	if !testing.Short() || flag.Lookup("test.run").Value.String() != "" {
		return
	}
	var names []string
	for _, test := range smokeTests {
		qualified := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		names = append(names, strings.TrimPrefix(path.Ext(qualified), "."))
	}
	_ = flag.Set("test.run", "^("+strings.Join(names, "|")+")$")
}

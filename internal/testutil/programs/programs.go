// Package programs gives tests the project's compiled programs. It is for tests only.
package programs

import (
	"fmt"
	"os"
	"os/exec"
)

// Variable names a folder that already holds them. The test runner sets it, and a test's child processes inherit it.
const Variable = "TOMBOLATEST_PROGRAMS"

// Folder returns the folder with tombola and tombola-lab, and builds them if nobody has. Call it from TestMain.
func Folder() (dir string, remove func()) {
	if dir = os.Getenv(Variable); dir != "" {
		return dir, func() {}
	}
	dir, err := os.MkdirTemp("", "tombola-programs-")
	if err == nil {
		err = os.Setenv(Variable, dir)
	}
	if err != nil {
		panic(err)
	}
	if output, err := exec.Command("go", "build", "-o", dir+"/", "github.com/tombola-live/tombola/cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the programs: %v\n%s", err, output))
	}
	return dir, func() { os.RemoveAll(dir) }
}

package lab

import "path/filepath"

const skewVariable = "LAB_CLOCK_SKEW_S"

// wrongClockEdit shifts the wall clock. Go reads that without libc, so no preloaded library could.
// It is ahead by the skew for seven seconds, then behind by as much, and so on.
func wrongClockEdit(goRoot string) sourceEdit {
	const now = "sec, nsec, mono := runtimeNow()\n"
	return sourceEdit{
		file: filepath.Join(goRoot, "src", "time", "time.go"), line: now, replacement: now + "\tsec += labSkew * (1 - mono/7e9%2*2)\n",
		support: `package time

import "syscall"

var labSkew = func() int64 {
	text, _ := syscall.Getenv("` + skewVariable + `")
	n, _ := atoi(text)
	return int64(n)
}()
`}
}

package dispatch

import (
	"os"
	"strconv"
	"time"
)

func env(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var kTop, kRest, useLag, lagQ = env("KTOP", 2.5), env("KREST", 2.5), env("LAG", 0), env("LAGQ", 0.5)

func lag(w *Worker) time.Duration {
	if useLag == 0 {
		return 0
	}
	return w.roundTrip
}

package scheduler

import "os"

// variant picks a rival policy, to be measured against the default.
var variant = os.Getenv("VARIANT")

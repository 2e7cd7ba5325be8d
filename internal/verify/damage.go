package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// mostNamed bounds an error's text.
const mostNamed = 10

// failedFiles gathers the failures that cost only their own files, so that an export still writes all the others. It is safe for concurrent use.
type failedFiles struct {
	mu     sync.Mutex
	causes []error
}

func (f *failedFiles) add(cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.causes = append(f.causes, cause)
}

// err names the first few, or returns nil.
func (f *failedFiles) err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	slices.SortFunc(f.causes, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
	if more := len(f.causes) - mostNamed; more > 0 {
		return errors.Join(errors.Join(f.causes[:mostNamed]...), fmt.Errorf("and %d more", more))
	}
	return errors.Join(f.causes...)
}

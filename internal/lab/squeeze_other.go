//go:build !linux

package lab

import (
	"context"
	"errors"
)

func (h *Host) squeeze(context.Context) error {
	if h.Plan.Squeeze.Cores > 0 {
		return errors.New("squeeze needs Linux")
	}
	return nil
}

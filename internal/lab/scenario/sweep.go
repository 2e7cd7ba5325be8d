package scenario

import (
	"errors"
	"slices"
)

// A Sweep says how to raise a scenario's load.
type Sweep struct {
	Key             string    `yaml:"key"`
	From            int       `yaml:"from"`
	To              int       `yaml:"to"`
	Step            float64   `yaml:"step"`
	Precision       float64   `yaml:"precision"`
	IncompleteShare float64   `yaml:"incomplete_share"`
	Over            []float64 `yaml:"over"`
	GraceS          float64   `yaml:"grace_s"`
}

// Check is for a scenario that is to be swept.
func (s Sweep) Check() error {
	switch {
	case s.Key == "" || s.From < 1 || s.To < s.From:
		return errors.New("sweep needs key, such as channels.main.count, with its first value in from and its largest in to")
	case s.Step <= 1 || s.Precision <= 1 || slices.ContainsFunc(s.Over, func(x float64) bool { return x <= 1 }):
		return errors.New("sweep.step, sweep.precision and each of sweep.over are factors, and must be above 1")
	case s.IncompleteShare < 0 || s.IncompleteShare >= 1 || s.GraceS <= 0:
		return errors.New("sweep needs an incomplete_share from 0 to below 1, and grace_s above 0")
	}
	return nil
}

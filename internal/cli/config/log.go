package config

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/tombola-live/tombola/internal/process/spool"
)

// Log says how a node logs. Logs go to standard error.
type Log struct {
	Level  string `yaml:"level"`
	Format string `yaml:"format"`
}

// Install makes this the default logger.
func (l Log) Install() error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(l.Level)); err != nil {
		return fmt.Errorf("log.level is %q; want debug, info, warn or error", l.Level)
	}
	options := &slog.HandlerOptions{Level: level}
	switch strings.ToLower(l.Format) {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(spool.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(spool.Stderr, options)))
	default:
		return fmt.Errorf("log.format is %q; want text or json", l.Format)
	}
	return nil
}

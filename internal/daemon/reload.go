package daemon

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/daemon/settings"
)

// Reloads lets a gateway read its settings file again.
type Reloads struct {
	Baseline *settings.Baseline // from before Options.Settings were loaded
	Signals  <-chan os.Signal   // nil for no reloads
}

// applyReloads applies log_level at each signal, and names the other changes since the start. An invalid file changes nothing.
func applyReloads(ctx context.Context, reloads Reloads, logger *slog.Logger, logLevel *slog.LevelVar) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-reloads.Signals:
		}
		current, changedFields, err := reloads.Baseline.Reload()
		if err != nil {
			logger.Error("settings not reloaded", "error", err)
			continue
		}
		logLevel.Set(current.LogLevel)
		// The answer to an operator's signal passes every level.
		if changedFields = slices.DeleteFunc(changedFields, func(name string) bool { return name == "log_level" }); len(changedFields) > 0 {
			logger.Log(ctx, max(slog.LevelWarn, current.LogLevel), "settings reloaded, but some changes need a restart",
				"log_level", current.LogLevel, "fields", strings.Join(changedFields, ","))
		} else {
			logger.Log(ctx, max(slog.LevelInfo, current.LogLevel), "settings reloaded", "log_level", current.LogLevel)
		}
	}
}

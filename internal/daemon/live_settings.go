package daemon

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/apiserver"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// liveSettings merges the settings file with the inventory's settings, and passes each result to its subscribers.
// It implements apiserver.Settings. Only its own task changes it, so that reading the file never blocks the loop.
type liveSettings struct {
	path      string
	logger    *slog.Logger
	logFormat *logFormat

	// The inputs of the latest merge.
	file   *settings.Settings
	scopes []config.ScopedSettings
	// ignoredName is the setting that this merge could not apply, or empty.
	ignoredName string

	config        atomic.Pointer[config.Config] // the active version, from the loop's goroutine
	configChanges chan struct{}
	effective     atomic.Pointer[settings.Settings]
	subscribers   []func(next *settings.Settings)

	hasNewState atomic.Bool // values or errors have changed since the core last read them

	mutex  sync.Mutex
	values []settings.Value
	errors map[string]error // why a setting is not in effect, by its name
}

func newLiveSettings(options Options, logger *slog.Logger, format *logFormat) *liveSettings {
	l := &liveSettings{
		path: options.SettingsPath, logger: logger, logFormat: format, file: options.Settings,
		configChanges: make(chan struct{}, 1), errors: map[string]error{},
	}
	l.effective.Store(options.Settings)
	return l
}

// get returns the settings in effect, which are immutable. It is safe for concurrent use.
func (l *liveSettings) get() *settings.Settings { return l.effective.Load() }

// subscribe must be called before the tasks run. onChange may block briefly, and may get settings that it already has.
func (l *liveSettings) subscribe(onChange func(next *settings.Settings)) {
	l.subscribers = append(l.subscribers, onChange)
}

// subscribeOnLoop is liveSettings.subscribe for a function that runs on the loop's goroutine.
func (d *daemon) subscribeOnLoop(apply func(now mesh.Time, g *gateway.Gateway, next *settings.Settings)) {
	d.live.subscribe(func(next *settings.Settings) {
		d.loop.Post(func(now mesh.Time, g *gateway.Gateway) { apply(now, g, next) })
	})
}

// followSettings applies the settings of the stored version to the parts that have subscribed. Later steps read them with get.
func (d *daemon) followSettings(reloadSignals <-chan os.Signal) error {
	l := d.live
	d.subscribeOnLoop(func(now mesh.Time, g *gateway.Gateway, next *settings.Settings) {
		g.SetTuning(now, gateway.Tuning{
			TickInterval: next.TickInterval, IdleProbeInterval: next.IdleProbeInterval, MeteredCopyBytesPerDay: next.MeteredCopyBytesPerDay,
			DisableRateControl: next.DisableRateControl, DisableGrants: next.DisableGrants, DisableRedundancy: next.DisableRedundancy,
			DisableStandby: next.DisableStandby, DisableRepair: next.DisableRepair,
		})
	})
	l.config.Store(d.gateway.Config())
	l.readScopes(d.site)
	l.merge()
	d.loop.SubscribeFlush(func(_ mesh.Time, g *gateway.Gateway) {
		if l.hasNewState.Load() && l.hasNewState.Swap(false) {
			g.Queries().SetUnappliedSettings(l.listUnappliedNames())
		}
		if !g.Config().SharesInventory(l.config.Load()) {
			l.config.Store(g.Config())
			wakeup.Send(l.configChanges)
		}
	})
	d.addTask(func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-reloadSignals:
				l.reloadFile()
			case <-l.configChanges:
				if l.readScopes(d.site) {
					l.merge()
				}
			}
		}
	})
	return nil
}

// readScopes reports whether the site's settings in the inventory have changed. A revoked site keeps its last ones.
func (l *liveSettings) readScopes(siteID mesh.SiteID) (hasChanged bool) {
	active, previous := l.config.Load(), l.scopes
	if site := active.Site(siteID); site != nil {
		l.scopes = active.ListSiteSettings(site)
	}
	return !slices.EqualFunc(previous, l.scopes, func(a, b config.ScopedSettings) bool { return a.Scope == b.Scope && slices.Equal(a.Fields, b.Fields) })
}

// reloadFile changes nothing if the file is invalid. Its answer to the operator's signal passes every log level.
func (l *liveSettings) reloadFile() {
	next, restartFields, err := l.file.Reload(l.path)
	if err != nil {
		l.logAlways(slog.LevelError, "settings not reloaded", "error", err)
		return
	}
	l.file = next
	l.merge()
	if len(restartFields) > 0 {
		l.logAlways(slog.LevelWarn, "settings reloaded, but some changes need a restart",
			"log_level", l.get().LogLevel, "fields", strings.Join(restartFields, ","))
	} else {
		l.logAlways(slog.LevelInfo, "settings reloaded", "log_level", l.get().LogLevel)
	}
}

func (l *liveSettings) logAlways(level slog.Level, message string, arguments ...any) {
	l.logger.Log(context.Background(), max(level, l.get().LogLevel), message, arguments...)
}

func (l *liveSettings) merge() {
	next, values, err := l.file.Merge(l.scopes)
	l.effective.Store(next)
	l.logFormat.set(next.LogLevel, next.LogJSON)
	ignoredName := ""
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		ignoredName, err = fieldError.Path, fieldError.Err
	}
	l.setError(l.ignoredName, nil)
	l.ignoredName = ignoredName
	l.setError(ignoredName, err)
	for _, onChange := range l.subscribers {
		onChange(next)
	}
	l.mutex.Lock()
	previous := l.values
	l.values = values
	l.hasNewState.Store(true)
	l.mutex.Unlock()
	l.logChanges(previous, values)
}

// logChanges takes a nil previous at the start, when only the inventory's values are worth a line.
func (l *liveSettings) logChanges(previous, next []settings.Value) {
	for _, value := range next {
		switch {
		case slices.Contains(previous, value):
		case value.MaskedSource != "":
			l.logger.Warn("the settings file overrides the inventory", "setting", value.Name, "value", value.FormatValue(), "scope", value.MaskedSource)
		case previous != nil || value.IsCentral():
			l.logger.Info("setting applied", "setting", value.Name, "value", value.FormatValue(), "source", value.Source)
		}
	}
}

// setError records why the setting called name is not in effect, or with nil that it is. It is safe for concurrent use.
func (l *liveSettings) setError(name string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.errors[name]; err != nil && (previous == nil || previous.Error() != err.Error()) {
		l.logger.Error("setting not applied", "setting", name, "error", err)
	}
	l.errors[name] = err
	l.hasNewState.Store(true)
}

// isCentral reports whether the inventory gives the setting called name its value.
func (l *liveSettings) isCentral(name string) bool {
	return slices.ContainsFunc(l.ListSettings(), func(setting apiserver.Setting) bool { return setting.Name == name && setting.IsCentral() })
}

// listUnappliedNames returns the settings for which the inventory has a value that is not in effect.
func (l *liveSettings) listUnappliedNames() (names []string) {
	for _, setting := range l.ListSettings() {
		if setting.MaskedSource != "" || setting.IsCentral() && setting.Err != nil {
			names = append(names, setting.Name)
		}
	}
	return names
}

// ListSettings implements apiserver.Settings.
func (l *liveSettings) ListSettings() (list []apiserver.Setting) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, value := range l.values {
		list = append(list, apiserver.Setting{Value: value, Err: l.errors[value.Name]})
	}
	return list
}

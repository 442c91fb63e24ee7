package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	defaultHistoryPageSize = 100
	maxHistoryPageSize     = 1000
)

// fetchHistoryPage returns up to limit edits from lastVersion (0: the newest) backwards.
func (s *configService) fetchHistoryPage(ctx context.Context, lastVersion, limit uint64) ([]editplan.Entry, error) {
	records, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func([]replication.HistoryEntry, error)) {
		g.ConfigPlane().FetchHistory(now, lastVersion, int(min(limit, maxHistoryPageSize)),
			func(_ mesh.Time, records []replication.HistoryEntry, err error) {
				complete(records, err)
			})
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", editplan.ErrHistoryUnavailable, err)
	}
	entries := make([]editplan.Entry, len(records))
	for index, record := range records {
		edit, editErr := config.DecodeLoggedEdit(record.Edit)
		undo, undoErr := config.DecodeUndo(record.Undo)
		if err := errors.Join(editErr, undoErr); err != nil {
			return nil, fmt.Errorf("%w: version %d: %w", editplan.ErrHistoryUnavailable, record.Version, err)
		}
		entries[index] = editplan.Entry{Version: record.Version, Edit: edit, Undo: undo}
	}
	return entries, nil
}

func (s *configService) newHistory(ctx context.Context, current *config.Config) *editplan.History {
	return &editplan.History{Current: current, FetchPage: func(lastVersion, limit uint64) ([]editplan.Entry, error) {
		return s.fetchHistoryPage(ctx, lastVersion, limit)
	}}
}

// errNewestVersionUnknown is wrapped by the error of getNewestConfig.
var errNewestVersionUnknown = fmt.Errorf("the newest version is unknown, because the %w", editplan.ErrHistoryUnavailable)

// getNewestConfig returns this gateway's configuration once it includes every edit that was acknowledged before the call.
func (s *configService) getNewestConfig(ctx context.Context) (localConfig, error) {
	version, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(uint64, error)) {
		g.ConfigPlane().ReadNewestVersion(now, func(_ mesh.Time, version uint64, err error) { complete(version, err) })
	})
	if err != nil {
		return localConfig{}, fmt.Errorf("%w: %w", errNewestVersionUnknown, err)
	}
	current, err := s.waitForVersion(ctx, version)
	if err == nil && current.Version < version {
		err = fmt.Errorf("%w: this gateway runs version %d and has not yet received version %d; try again",
			errNewestVersionUnknown, current.Version, version)
	}
	return current, err
}

func (s *configService) ListHistory(ctx context.Context, request *pathmeshv1.ListHistoryRequest) (*pathmeshv1.ListHistoryResponse, error) {
	entries, err := s.fetchHistoryPage(ctx, request.LastVersion, uint64(cmp.Or(request.Limit, defaultHistoryPageSize)))
	if err != nil {
		return nil, convertConfigError(err)
	}
	response := &pathmeshv1.ListHistoryResponse{}
	for _, entry := range entries {
		response.Entries = append(response.Entries, editplan.EncodeEntry(entry))
	}
	return response, nil
}

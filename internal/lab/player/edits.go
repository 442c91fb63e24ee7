package player

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// editLabelValue is the value of the label whose key is an edit's ID.
const editLabelValue = "lab"

// plannedEdit is one repeat of an edit event.
type plannedEdit struct {
	time       time.Duration
	eventIndex int
	edit       *config.Edit
}

// EditResult is the gateway's reply to Client.SubmitEdit.
type EditResult struct {
	ID      config.EditID
	Outcome history.EditOutcome
	Version uint64 // of an acknowledged edit
	Detail  string // the cause of any other outcome
}

// forEachEdit calls visit for each repeat of an edit that site submits before the end of the run.
func forEachEdit(s *scenario.Scenario, site mesh.SiteID, visit func(event *scenario.Event, repeatIndex int, editTime time.Duration)) {
	for _, event := range s.Events {
		if event.Action != scenario.ActionEdit || event.Sites[0] != site {
			continue
		}
		editTime := event.Start
		for repeat := 0; repeat < event.Edit.Repeat && editTime < s.EndTime(); repeat++ {
			visit(&event, repeat, editTime)
			editTime += event.Edit.Every
		}
	}
}

// ListPlannedEdits returns the ID, the event and the planned request time of each edit of site.
func ListPlannedEdits(s *scenario.Scenario, site mesh.SiteID) (edits []history.Edit) {
	forEachEdit(s, site, func(event *scenario.Event, repeatIndex int, editTime time.Duration) {
		edits = append(edits, history.Edit{ID: string(formatEditID(event, repeatIndex)), Event: event.Index, RequestTime: editTime})
	})
	return edits
}

func formatEditID(event *scenario.Event, repeatIndex int) config.EditID {
	return config.EditID(fmt.Sprintf("edit-%d-%d", event.Index, repeatIndex))
}

func (s *Site) planEdits() (firstError error) {
	forEachEdit(s.options.Scenario, s.options.Site, func(event *scenario.Event, repeatIndex int, editTime time.Duration) {
		edit, err := SignEdit(s.options.Scenario, s.options.Genesis, event, repeatIndex, time.Unix(0, int64(editTime)).UTC())
		if err != nil && firstError == nil {
			firstError = fmt.Errorf("sign the edit of events[%d]: %w", event.Index, err)
		}
		s.plannedEdits = append(s.plannedEdits, plannedEdit{time: editTime, eventIndex: event.Index, edit: edit})
	})
	slices.SortStableFunc(s.plannedEdits, func(a, b plannedEdit) int { return cmp.Compare(a.time, b.time) })
	return firstError
}

// SignEdit returns one repeat of an edit event. It sets the event's fields and adds its own ID as a key of the policy's labels.
func SignEdit(
	s *scenario.Scenario, genesis *config.Config, event *scenario.Event, repeatIndex int, signTime time.Time,
) (*config.Edit, error) {
	id := formatEditID(event, repeatIndex)
	spec := event.Edit.Policy
	spec.Labels = map[string]string{string(id): editLabelValue}
	maps.Copy(spec.Labels, event.Edit.Policy.Labels)
	operations := []config.Operation{{Action: config.ActionSet, Kind: config.KindPolicy, Name: spec.Name, Changes: fields.Flatten(spec)}}
	for _, siteID := range event.Edit.ChangedSites {
		site, changes := genesis.Site(siteID), slices.Clone(event.Edit.SiteChanges)
		if repeatIndex%2 == 1 {
			original := fields.NewIndex(fields.Flatten(genesis.ExportSite(site)))
			for index, change := range changes {
				changes[index] = original.Get(change.Path)
			}
		}
		operations = append(operations, config.Operation{Action: config.ActionSet, Kind: config.KindSite, Name: site.Name, Changes: changes})
	}
	return genesis.SignEdit(s.OperatorKey(), config.Edit{ID: id, Time: signTime, Operations: operations, Allow: []config.Hazard{config.HazardAll}})
}

func (s *Site) getNextEditTime() time.Duration {
	if len(s.plannedEdits) == 0 {
		return scenario.Forever
	}
	return s.plannedEdits[0].time
}

func (s *Site) submitDueEdits(now time.Duration) {
	for s.getNextEditTime() <= now {
		planned := s.plannedEdits[0]
		s.plannedEdits = s.plannedEdits[1:]
		s.pendingEdits = append(s.pendingEdits, history.Edit{ID: string(planned.edit.ID), Event: planned.eventIndex, RequestTime: now})
		if s.isStopped {
			s.abandonPendingEdits(now, "the gateway is stopped")
		} else {
			s.options.Client.SubmitEdit(planned.edit)
		}
	}
}

// HandleEditResult records the end of a submitted edit. It ignores an edit that has already ended.
func (s *Site) HandleEditResult(now time.Duration, result EditResult) {
	index := slices.IndexFunc(s.pendingEdits, func(edit history.Edit) bool { return edit.ID == string(result.ID) })
	if index < 0 {
		return
	}
	edit := s.pendingEdits[index]
	s.pendingEdits = slices.Delete(s.pendingEdits, index, index+1)
	edit.ReplyTime, edit.Outcome, edit.Version, edit.Detail = now, result.Outcome, result.Version, result.Detail
	s.options.Recorder.RecordEdit(edit)
}

// HasPendingEdits reports whether a submitted edit is unanswered.
func (s *Site) HasPendingEdits() bool { return len(s.pendingEdits) > 0 }

func (s *Site) abandonPendingEdits(now time.Duration, cause string) {
	for s.HasPendingEdits() {
		s.HandleEditResult(now, EditResult{ID: config.EditID(s.pendingEdits[0].ID), Outcome: history.EditUnknown, Detail: cause})
	}
}

// NewConfigSample returns the record of a configuration that was read at run time now.
func NewConfigSample(now time.Duration, current *config.Config) history.ConfigSample {
	sample := history.ConfigSample{Time: now, Version: current.Version}
	for _, policy := range current.Policies.All() {
		sample.Labels = append(sample.Labels, slices.Sorted(maps.Keys(policy.Labels))...)
	}
	return sample
}

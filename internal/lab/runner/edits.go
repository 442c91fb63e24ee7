package runner

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
)

const (
	// editTimeout is how long after the end of the run the lab waits for edits, which promise to end within 5 s.
	editTimeout = 6 * time.Second
	// propagationTime lets the last acknowledged edit reach all replicas before their configuration is read.
	propagationTime = time.Second
)

var editOutcomes = map[pathmeshv1.EditOutcome]history.EditOutcome{
	pathmeshv1.EditOutcome_EDIT_OUTCOME_ACKNOWLEDGED: history.EditAcknowledged,
	pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED:      history.EditRefused,
}

func (p playerClient) SubmitEdit(edit *config.Edit) {
	site, session := p.site, p.site.session
	site.cluster.workers.Go(func() {
		result := session.submitEdit(edit)
		site.mutex.Lock()
		defer site.mutex.Unlock()
		site.player.HandleEditResult(site.cluster.Now(), result)
	})
}

func (s *session) submitEdit(edit *config.Edit) player.EditResult {
	// Like a flow command, an edit waits for the API of a starting process.
	for !s.isConnected.Load() {
		if sleep(s.ctx, pollInterval) != nil {
			break
		}
	}
	response, err := s.client.Config.SubmitEdit(s.ctx, &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature()})
	if err != nil {
		return player.EditResult{ID: edit.ID, Outcome: history.EditUnknown, Detail: err.Error()}
	}
	result := response.GetResult()
	outcome := cmp.Or(editOutcomes[result.GetOutcome()], history.EditUnknown)
	return player.EditResult{ID: edit.ID, Outcome: outcome, Version: result.GetVersion(), Detail: result.GetReason()}
}

// recordFinalConfigs waits for the edits of all hosts to end, then reads the configuration of each running local replica.
func (c *Cluster) recordFinalConfigs() error {
	deadline := c.group.Now() + editTimeout
	for _, site := range c.sites {
		for site.hasPendingEdits() && c.group.Now() < deadline {
			if err := sleep(c.ctx, pollInterval); err != nil {
				return err
			}
		}
	}
	if _, err := c.group.ReduceMax("end of the edits", 0); err != nil {
		return err
	}
	if err := sleep(c.ctx, propagationTime); err != nil {
		return err
	}
	for _, site := range c.listRunningReplicas() {
		// A replica that has just restarted has no configuration to show yet.
		if err := site.recordConfig(); err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
			c.monitor.addFailure(fmt.Errorf("read the final configuration of %s: %w", site.spec.Name, err))
		}
	}
	return nil
}

func (s *site) recordConfig() error {
	ctx, cancel := context.WithTimeout(s.cluster.ctx, editTimeout)
	defer cancel()
	response, err := s.getSession().client.Config.GetSnapshot(ctx, &pathmeshv1.GetSnapshotRequest{})
	if err != nil {
		return err
	}
	current, err := config.DecodeSnapshot(response.Snapshot)
	if err != nil {
		return err
	}
	s.recorder.RecordConfig(player.NewConfigSample(s.cluster.Now(), current))
	return nil
}

func (c *Cluster) listRunningReplicas() []*site {
	var replicas []*site
	for _, id := range c.scenario.Topology.Replicas {
		if site := c.sites[id]; site != nil && site.readStatus().state == history.ProcessRunning {
			replicas = append(replicas, site)
		}
	}
	return replicas
}

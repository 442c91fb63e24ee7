package runner

import (
	"context"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// Wait plays the scenario to its end and stops the gateways. On host 0 it returns
// the history of all hosts. Other hosts send their part to host 0 and return nil.
func (c *Cluster) Wait() (*history.History, error) {
	c.playback.Wait()
	if err := context.Cause(c.ctx); err != nil {
		return nil, err
	}
	if _, err := c.sampleHealth(); err != nil {
		return nil, err
	}
	if c.scenario.HasEdits() {
		if err := c.recordFinalConfigs(); err != nil {
			return nil, err
		}
	}
	// No host stops its gateways while another is still recording.
	if _, err := c.group.ReduceMax("end of the recording", 0); err != nil {
		return nil, err
	}
	c.group.EndRun()
	c.cancel(nil)
	for _, site := range c.sites {
		if err := site.gateway.Kill(); err != nil {
			return nil, err
		}
	}
	c.stopWorkers()
	final := c.takeCheckpoint(true)
	if !c.group.IsRoot() {
		if err := c.sendCheckpoint(final); err != nil {
			return nil, err
		}
	}
	if _, err := c.group.ReduceMax("delivery of the records", 0); err != nil {
		return nil, err
	}
	if !c.group.IsRoot() {
		c.options.Logf("host 0 has this host's records and writes the report")
		return nil, nil
	}
	c.setGCPercent(judgingGCPercent)
	if c.group.HostCount() > 1 {
		c.options.Logf("%s all records are on host 0, which needs no other host from now on", FormatRunTime(c.Now()))
	}
	return c.buildHistory(final), nil
}

// buildHistory takes the only checkpoint of the root.
func (c *Cluster) buildHistory(own checkpoint) *history.History {
	h := &history.History{
		Scenario: c.scenario,
		Faults:   c.faults.timeline.Faults(),
		Links:    c.network.ListLinkSamples(),
		Sites:    make([]history.Site, len(c.scenario.Topology.Sites)),
	}
	for index := range h.Links {
		h.Links[index].Time -= c.origin
	}
	if c.dataModel != nil {
		h.Throttles = c.links.throttles
	}
	for index := range h.Throttles {
		h.Throttles[index].Time -= c.origin
	}
	h.Run = history.Run{
		Mode:             history.ModeProcess,
		Strategy:         c.options.Gateways.Strategy,
		DataPlane:        c.options.DataPlane,
		DisabledFeatures: c.options.Gateways.DisabledFeatures,
		HostCount:        c.group.HostCount(),
		StartupTime:      c.startupTime,
		RampPeriod:       c.scenario.RampPeriod,
	}
	records := make([]*hostRecords, c.group.HostCount())
	for index := range records {
		records[index] = &hostRecords{index: index, sites: c.listHostSites(index), origin: c.origin}
	}
	for _, outage := range c.group.ListOutages() {
		records[outage.Host].outages = append(records[outage.Host].outages, outage)
	}
	parallel.Map(records, func(host *hostRecords) struct{} {
		if host.index == 0 {
			host.addProcess([]checkpoint{own})
		} else {
			c.readHostRecords(host)
		}
		host.storeSites(h)
		return struct{}{}
	})
	packets := mergeHostRecords(h, records).Packets
	c.options.Logf("the emulator carried %d packets with a mean lag of %v; %d were late", packets.PacketCount, packets.MeanLag(), packets.LateCount)
	for _, fault := range h.Run.HostFaults {
		c.options.Logf("%v", fault)
	}
	return h
}

func (c *Cluster) readHostRecords(host *hostRecords) {
	var latest hosts.Outage
	if len(host.outages) > 0 {
		latest = host.outages[len(host.outages)-1]
	}
	for restartCount := range latest.RestartCount + 1 {
		checkpoints, err := c.results.takeCheckpoints(hostProcess{hostIndex: host.index, restartCount: restartCount})
		if err != nil {
			host.health.add(Health{Failures: []string{err.Error()}})
		}
		host.addProcess(checkpoints)
	}
}

// drainRecords returns the site's records since the previous call. drainTime is the lab time, or scenario.Forever once all workers have stopped.
func (s *site) drainRecords(drainTime time.Duration) history.Batch {
	if drainTime != scenario.Forever {
		return s.recorder.DrainBatch(drainTime)
	}
	s.player.Finish(s.cluster.Now())
	batch := s.recorder.DrainBatch(drainTime)
	if s.cluster.packets != nil {
		batch.Records.Endpoints = s.cluster.packets.endpoints.ListSamples(s.spec.ID)
	}
	return batch
}

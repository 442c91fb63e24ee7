package runner

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/wire"
)

// enableHubMetrics makes each named site serve its metrics on its own loopback address, unless it has a network namespace.
func (c *Cluster) enableHubMetrics() {
	if c.options.Interactive || c.packets != nil || c.routes.namespace != nil {
		return
	}
	c.options.Gateways.HTTPAddresses = map[string]string{}
	for id, site := range c.sites {
		if site.spec.Named {
			address := netip.AddrPortFrom(underlay.GetLocalAddress(scenario.UplinkID{Site: id}), c.gatewayPort).String()
			c.options.Gateways.HTTPAddresses[site.spec.Name], site.metricsURL = address, "http://"+address+"/metrics"
		}
	}
}

// runLoadSampler records no sample for a second in which the hub does not answer.
func (s *site) runLoadSampler() error {
	client := &http.Client{Transport: &http.Transport{}} // The default transport may use a proxy.
	defer client.CloseIdleConnections()
	return s.cluster.sampleEverySecond(func(sampleTime time.Duration) error {
		session := s.getSession()
		ctx, cancel := context.WithTimeout(session.ctx, sampleTime+time.Second-s.cluster.Now())
		defer cancel()
		if received, err := fetchReceivedDatagrams(ctx, client, s.metricsURL); err == nil {
			s.recordUsageSample(session, history.UsageSample{Received: received})
		}
		return nil
	})
}

func fetchReceivedDatagrams(ctx context.Context, client *http.Client, url string) (*history.ReceivedDatagrams, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	if families["pathmesh_transport_urgent_packets_total"] == nil {
		return nil, errors.New("the gateway's release does not count its datagrams")
	}
	getCounter := func(name, labelValue string) float64 {
		for _, metric := range families["pathmesh_transport_"+name+"_total"].GetMetric() {
			if len(metric.Label) == 0 || metric.Label[0].GetValue() == labelValue {
				return metric.GetCounter().GetValue()
			}
		}
		return 0
	}
	received := &history.ReceivedDatagrams{
		UrgentCount:    uint64(getCounter("urgent_packets", "")),
		UrgentWaitTime: time.Duration(getCounter("urgent_wait_seconds", "") * float64(time.Second)),
	}
	for kind := range wire.KindCount {
		received.Counts[kind] = uint64(getCounter("received_packets", kind.String()))
	}
	return received, nil
}

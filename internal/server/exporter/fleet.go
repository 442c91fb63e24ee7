package exporter

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// FleetFunc is the API's GetFleet method.
type FleetFunc func(ctx context.Context, request *pathmeshv1.GetFleetRequest) (*pathmeshv1.GetFleetResponse, error)

// NewFleetHandler returns a handler that makes one fleet query for each scrape. Every installed site has up to three series.
func NewFleetHandler(getFleet FleetFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fleet, err := getFleet(request.Context(), &pathmeshv1.GetFleetRequest{})
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		registry := prometheus.NewRegistry()
		registry.MustRegister(fleetCollector{fleet})
		// A site's report may repeat a cause, which must not fail the scrape of all others.
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(writer, request)
	})
}

type fleetCollector struct{ fleet *pathmeshv1.GetFleetResponse }

// Describe sends nothing, like that of statusCollector.
func (fleetCollector) Describe(chan<- *prometheus.Desc) {}

func (c fleetCollector) Collect(metrics chan<- prometheus.Metric) {
	sink, fleet := metricSink(metrics), c.fleet
	sink.addRealGauge("fleet_query_duration_seconds", "The duration of the fleet query.", fleet.DurationMs/1000, nil)
	sink.addGauge("fleet_planned_sites", "Sites without a key, which are in no other series.", uint64(len(fleet.PlannedSites)), nil)
	sink.addFleetSites(fleet)
	for _, carrier := range fleet.Carriers {
		sink.addFleetCarrier(carrier)
	}
	for _, policy := range fleet.Policies {
		labels := prometheus.Labels{"policy": policy.Policy}
		sink.addGauge("fleet_flows", "Flows that the sites which answered own.", uint64(policy.FlowCount), labels)
		sink.addGauge("fleet_out_of_sla_flows", "Those whose path is down or breaks the SLA.", uint64(policy.OutOfSlaFlowCount), labels)
	}
	for _, setting := range fleet.UnappliedSettings {
		sink.addGauge("fleet_unapplied_setting_sites", "Sites that override or cannot use this setting of the inventory.",
			uint64(len(setting.Sites)), prometheus.Labels{"setting": setting.Name})
	}
	for _, fault := range fleet.Faults {
		sink.addGauge("fleet_suspected_fault", "The uplinks or sites that a suspected shared fault affects.", uint64(fault.AffectedCount),
			prometheus.Labels{
				"scope": fault.Scope, "symptom": fault.Symptom, "region": fault.Region, "carrier": fault.Carrier,
				"remote_region": fault.RemoteRegion, "remote_carrier": fault.RemoteCarrier,
			})
	}
}

func (s metricSink) addFleetSites(fleet *pathmeshv1.GetFleetResponse) {
	regionBySite := map[string]string{}
	addSite := func(site, region string, isUp, isHealthy bool) {
		labels := prometheus.Labels{"site": site, "region": region}
		regionBySite[site] = region
		s.addFlag("fleet_site_up", "Whether the site answered the fleet query.", isUp, labels)
		if isUp {
			s.addFlag("fleet_site_healthy", "Whether the site is ready and not degraded.", isHealthy, labels)
		}
	}
	for _, region := range fleet.Regions {
		for _, site := range region.HealthySites {
			addSite(site, region.Region, true, true)
		}
	}
	for _, site := range fleet.UnhealthySites {
		addSite(site.Site, site.Region, true, false)
		s.addUnhealthySite(site)
	}
	// A gateway that is cut off knows nothing about the silent sites. Nor does it know whether one that a hub hears is down.
	isCutOff := slices.ContainsFunc(fleet.Faults, func(fault *pathmeshv1.SuspectedFault) bool { return fault.Scope == "local" })
	for _, site := range fleet.UnansweredSites {
		if !isCutOff && !site.Heard {
			addSite(site.Site, site.Region, false, false)
		}
	}
	countByRelease := map[string]uint64{}
	for _, software := range fleet.Software {
		countByRelease[software.Release] += uint64(len(software.Sites))
		for _, site := range software.Sites {
			s.addGauge("fleet_site_config_version", "The site's configuration version, or 0 while it catches up.", software.Version,
				prometheus.Labels{"site": site, "region": regionBySite[site]})
		}
	}
	for release, count := range countByRelease {
		s.addGauge("fleet_release_sites", "Sites that run this release.", count, prometheus.Labels{"release": release})
	}
	for _, site := range fleet.MeteredSites {
		s.addGauge("fleet_site_metered_load_bytes_per_second", "The summed rate of the flows on the site's metered uplinks, if there are any.",
			site.FlowRateBps/8, prometheus.Labels{"site": site.Site, "region": site.Region})
	}
}

func (s metricSink) addUnhealthySite(site *pathmeshv1.UnhealthySite) {
	for _, cause := range site.NotReadyCauses {
		s.addFlag("fleet_site_not_ready", "Present for each cause that makes a site not ready.", true,
			prometheus.Labels{"site": site.Site, "region": site.Region, "cause": cause})
	}
	for _, uplink := range site.Uplinks {
		state := uplink.State
		if uplink.Drained {
			state = "drained"
		}
		s.addFlag("fleet_site_impaired_uplink", "Present for each uplink that is down, degraded, unknown or drained.", true,
			prometheus.Labels{"site": site.Site, "region": site.Region, "uplink": uplink.Name, "carrier": uplink.Carrier, "state": state})
	}
	if site.OutOfSlaFlowCount > 0 {
		s.addGauge("fleet_site_out_of_sla_flows", "The site's own flows that are out of SLA, if there are any.", uint64(site.OutOfSlaFlowCount),
			prometheus.Labels{"site": site.Site, "region": site.Region})
	}
}

func (s metricSink) addFleetCarrier(carrier *pathmeshv1.CarrierSummary) {
	for state, count := range map[string]uint32{
		"up": carrier.UpCount, "degraded": carrier.DegradedCount, "down": carrier.DownCount, "unknown": carrier.UnknownCount,
	} {
		s.addGauge("fleet_uplinks", "Uplinks of the sites that answered.", uint64(count),
			prometheus.Labels{"region": carrier.Region, "carrier": carrier.Carrier, "state": state})
	}
	s.addGauge("fleet_carrier_load_bytes_per_second", "The summed rate of the flows on those uplinks, at both ends.", carrier.FlowRateBps/8,
		prometheus.Labels{"region": carrier.Region, "carrier": carrier.Carrier})
}

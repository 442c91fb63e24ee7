package fleetview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/query/fleet"
)

func (e *encoder) encodeUnhealthySites() (messages []*pathmeshv1.UnhealthySite) {
	for _, detail := range e.summary.UnhealthySites {
		if site := e.active.Site(detail.Site); site != nil {
			messages = append(messages, encodeUnhealthySite(e.active, site, &detail))
		}
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.UnhealthySite) int {
		return cmp.Or(cmp.Compare(len(b.NotReadyCauses), len(a.NotReadyCauses)), cmp.Compare(len(b.Uplinks), len(a.Uplinks)),
			cmp.Compare(b.OutOfSlaFlowCount, a.OutOfSlaFlowCount), cmp.Compare(a.Site, b.Site))
	})
	return messages
}

// EncodeSiteHealth returns the verdict on the report of site, in the words that a fleet query has for it.
func EncodeSiteHealth(active *config.Config, site *config.Site, report *fleet.Report) *pathmeshv1.SiteHealth {
	detail := report.EvaluateHealth(site)
	message := &pathmeshv1.SiteHealth{
		Site: site.Name, Region: site.Region, State: "degraded", Summary: encodeUnhealthySite(active, site, &detail).Summary,
	}
	if detail.IsHealthy() {
		message.State = "healthy"
	} else if len(detail.Problems) > 0 {
		message.State = "not_ready"
	}
	for _, uplink := range report.ListUplinks(site) {
		state := encodeImpairedUplink(site.Uplink(uplink.Index), uplink)
		message.Uplinks = append(message.Uplinks, &pathmeshv1.UplinkHealth{
			Name: state.Name, Carrier: state.Carrier, State: state.State, Drained: state.Drained, Summary: describeUplinkState(state),
			FlowCount: uint32(uplink.FlowCount), FlowRateBps: uplink.Rate,
		})
	}
	return message
}

func encodeUnhealthySite(active *config.Config, site *config.Site, detail *fleet.SiteDetail) *pathmeshv1.UnhealthySite {
	message := &pathmeshv1.UnhealthySite{
		Site: site.Name, Region: site.Region, NotReadyCauses: detail.Problems, OutOfSlaFlowCount: uint32(detail.OutOfSLAFlowCount),
	}
	var phrases []string
	if len(detail.Problems) > 0 {
		phrases = append(phrases, fmt.Sprintf("not ready (%s)", strings.Join(detail.Problems, ", ")))
	}
	for _, report := range detail.Uplinks {
		if entry := site.Uplink(report.Index); entry != nil {
			uplink := encodeImpairedUplink(entry, report)
			message.Uplinks, phrases = append(message.Uplinks, uplink), append(phrases, uplink.Name+" "+describeUplinkState(uplink))
		}
	}
	if detail.Peers.Total > 0 {
		phrases = append(phrases, fmt.Sprintf("%d of %d peers reachable", detail.Peers.Reachable, detail.Peers.Total))
	}
	if detail.OutOfSLAFlowCount > 0 {
		phrases = append(phrases, fmt.Sprintf("flows out of SLA: %d", detail.OutOfSLAFlowCount))
	}
	for _, id := range detail.WithdrawnServices {
		name := formatUnknownID(id)
		if service := active.Service(id); service != nil {
			name = service.Name
		}
		phrases = append(phrases, "withdrawn from "+name)
	}
	message.Summary = strings.Join(phrases, "; ")
	return message
}

func encodeImpairedUplink(entry *config.Uplink, report fleet.UplinkReport) *pathmeshv1.ImpairedUplink {
	message := &pathmeshv1.ImpairedUplink{Name: entry.Name, Carrier: entry.Carrier, State: "up", Drained: report.IsDrained}
	switch {
	case report.IsDown:
		message.State = "down"
	case report.IsUnknown:
		message.State = "unknown"
	case report.Symptom != fleet.SymptomNone:
		message.State, message.Symptom = "degraded", report.Symptom.String()
	}
	return message
}

func describeUplinkState(uplink *pathmeshv1.ImpairedUplink) string {
	text := uplink.State
	switch {
	case uplink.State == "unknown":
		text += " (none of its peers answers)"
	case uplink.Symptom == fleet.SymptomDown.String():
		text += " (most tunnels down)"
	case uplink.Symptom != "":
		text += " (" + uplink.Symptom + ")"
	}
	if uplink.Drained {
		text += ", drained"
	}
	return text
}

func (e *encoder) encodeMeteredSites() (messages []*pathmeshv1.MeteredSite) {
	for _, use := range e.summary.MeteredSites {
		if site := e.active.Site(use.Site); site != nil {
			messages = append(messages, &pathmeshv1.MeteredSite{
				Site: site.Name, Region: site.Region, FlowCount: uint32(use.FlowCount), FlowRateBps: use.Rate,
			})
		}
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.MeteredSite) int {
		return cmp.Or(cmp.Compare(b.FlowRateBps, a.FlowRateBps), cmp.Compare(a.Site, b.Site))
	})
	return messages
}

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
			messages = append(messages, encodeUnhealthySite(site, detail))
		}
	}
	slices.SortFunc(messages, func(a, b *pathmeshv1.UnhealthySite) int {
		return cmp.Or(cmp.Compare(len(b.NotReadyCauses), len(a.NotReadyCauses)), cmp.Compare(len(b.Uplinks), len(a.Uplinks)),
			cmp.Compare(b.OutOfSlaFlowCount, a.OutOfSlaFlowCount), cmp.Compare(a.Site, b.Site))
	})
	return messages
}

func encodeUnhealthySite(site *config.Site, detail fleet.SiteDetail) *pathmeshv1.UnhealthySite {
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
			message.Uplinks, phrases = append(message.Uplinks, uplink), append(phrases, describeUplink(uplink))
		}
	}
	if detail.OutOfSLAFlowCount > 0 {
		phrases = append(phrases, fmt.Sprintf("flows out of SLA: %d", detail.OutOfSLAFlowCount))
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

func describeUplink(uplink *pathmeshv1.ImpairedUplink) string {
	text := uplink.Name + " " + uplink.State
	switch {
	case uplink.State == "unknown":
		text += " (its only peers are down)"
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

package report

import (
	"fmt"
	"strconv"
)

// buildRedundancyTable has no rows unless a flow sent copies.
func (r *Report) buildRedundancyTable() table {
	result, figures := table{Title: "Copies on second paths", Columns: []string{"figure", "value"}}, r.Redundancy
	if figures.CopyGB == 0 {
		return result
	}
	result.addRow("critical flow-seconds with copies", formatPercent(figures.CriticalTimePercent))
	result.addRow("packets saved", strconv.FormatInt(figures.SavedPacketCount, 10))
	result.addRow("copies (GB)", FormatNumber(figures.CopyGB))
	result.addRow("copies over all other data", formatPercent(figures.OverheadPercent))
	result.addRow("copies on metered uplinks (GB)", FormatNumber(figures.MeteredCopyGB))
	result.addRow("probes and copies of the mean metered uplink (GB/month)", FormatNumber(figures.MeteredGBPerMonth))
	for index, event := range r.Events {
		use := event.MeteredUse
		if use.ObservedSeconds > 0 {
			result.addRow(fmt.Sprintf("on metered uplinks %.0f s after event %d", use.ObservedSeconds, index+1),
				fmt.Sprintf("flows: %d (%d at its end), copies: %d (%d at its end)",
					use.Remaining.Flows, use.AtRepair.Flows, use.Remaining.Copies, use.AtRepair.Copies))
		}
	}
	return result
}

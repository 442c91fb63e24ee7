package cli

import (
	"fmt"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/units"
)

// formatSecondPath returns "" if decision has no second path.
func formatSecondPath(decision *pathmeshv1.Decision) string {
	return appendQualifier(decision.GetSecondPath().Format(), "paused", decision.GetSecondPathPaused())
}

// formatCopyCounters returns the gain and the cost of copies, or "" if counters is nil.
func formatCopyCounters(counters *pathmeshv1.CopyCounters) string {
	if counters == nil {
		return ""
	}
	return fmt.Sprintf("%s saved, %s sent, %s received", formatQuantity(int(counters.SavedPackets), "packet", "packets"),
		units.Size(counters.SentBytes).FormatRounded(), units.Size(counters.ReceivedBytes).FormatRounded())
}

func writeFlowRedundancy(output *textOutput, flow *pathmeshv1.Flow) {
	if flow.GetDecision().GetSecondPath() != nil {
		output.writeRow("Second path:", formatSecondPath(flow.GetDecision()))
	}
	if flow.GetCopies() != nil {
		output.writeRow("Copies:", formatCopyCounters(flow.GetCopies()))
	}
	if flow.GetRepair() != "" {
		output.writeRow("Repair:", flow.GetRepair()+"; the loss below is that before repair")
	}
}

func writeRedundancyStatus(output *textOutput, status *pathmeshv1.RedundancyStatus) {
	if status.GetActiveFlowCount()+status.GetPausedFlowCount() > 0 {
		output.writeRow("Second paths:", fmt.Sprintf("%d active, %d paused", status.GetActiveFlowCount(), status.GetPausedFlowCount()))
	}
	if status.GetCopies() != nil {
		output.writeRow("Copies:", formatCopyCounters(status.GetCopies()))
	}
	repair := status.GetRepair()
	if restoredCount := repair.GetParityPackets() + repair.GetRetransmittedPackets(); restoredCount+repair.GetSentBytes() > 0 {
		output.writeRow("Repair:", fmt.Sprintf("on %s, %s restored, %d lost, %s sent", formatQuantity(int(repair.PathCount), "path", "paths"),
			formatQuantity(int(restoredCount), "packet", "packets"), repair.LostPackets, units.Size(repair.SentBytes).FormatRounded()))
	}
}

package report

import (
	"slices"
	"strconv"
)

// buildEndpointTable has no rows unless the run had real packets.
func (r *Report) buildEndpointTable() table {
	result := table{
		Title:   "Measured by the endpoints (in parentheses: predicted from the flows' paths)",
		Columns: []string{"flows", "goodput", "UDP packets", "loss", "round trip p50 (ms)", "p99", "jitter p50 (ms)", "p99"},
	}
	if r.Endpoints == nil {
		return result
	}
	formatPair := func(format func(float64) string, measured, predicted float64) string {
		return format(measured) + " (" + format(predicted) + ")"
	}
	for class, figures := range r.Endpoints.Classes() {
		result.addRow(class, formatPercent(figures.GoodputPercent), strconv.Itoa(figures.SentPackets),
			formatPair(formatPercent, figures.LossPercent, figures.PathLossPercent),
			formatPair(FormatNumber, figures.RoundTripMs.P50, figures.PathRoundTripMs.P50),
			formatPair(FormatNumber, figures.RoundTripMs.P99, figures.PathRoundTripMs.P99),
			formatPair(FormatNumber, figures.JitterMs.P50, figures.PathJitterMs.P50),
			formatPair(FormatNumber, figures.JitterMs.P99, figures.PathJitterMs.P99))
	}
	return result
}

var transactionColumns = []string{"transactions", "timeouts", "p50 (ms)", "p99", "p99.9"}

// formatTransactions returns one cell for each of transactionColumns.
func (r *Report) formatTransactions() []string {
	if r.Transactions == nil {
		return slices.Repeat([]string{"-"}, len(transactionColumns))
	}
	times := r.Transactions.CompletionMs
	return []string{
		strconv.Itoa(times.Count), strconv.Itoa(r.Transactions.TimeoutCount),
		FormatNumber(times.P50), FormatNumber(times.P99), FormatNumber(times.P999),
	}
}

// buildTransactionTable has no rows unless the run had transactions.
func (r *Report) buildTransactionTable() table {
	result := table{Title: "Completion time of transactions", Columns: transactionColumns}
	if r.Transactions != nil {
		result.addRow(r.formatTransactions()...)
	}
	return result
}

package history

import "time"

// EndpointInterval is the period of one EndpointSample.
const EndpointInterval = time.Second

// EndpointSample is what the two applications of one flow measured in one EndpointInterval. Only a run with
// real packets has any. A UDP packet counts in the interval in which it was sent, and TCP data when it was received.
type EndpointSample struct {
	Time    time.Duration  `json:"time_ns"` // the start of the interval
	Number  uint32         `json:"number"`  // of a flow that the site opened
	Forward EndpointCounts `json:"forward,omitzero"`
	Reverse EndpointCounts `json:"reverse,omitzero"`
	// CompletionTime is when the client of a transaction had the response, if that was in this interval.
	CompletionTime time.Duration `json:"completion_ns,omitzero"`
}

// EndpointCounts describes one direction of a flow. For TCP, only ReceivedBytes is set.
type EndpointCounts struct {
	SentPackets     int `json:"sent_packets,omitzero"`
	ReceivedPackets int `json:"received_packets,omitzero"`
	// ReceivedBytes includes the headers and the encapsulation, as Flow.Rate does.
	ReceivedBytes int64         `json:"received_bytes,omitzero"`
	MeanDelay     time.Duration `json:"mean_delay_ns,omitzero"` // one-way
	MaxDelay      time.Duration `json:"max_delay_ns,omitzero"`
	Jitter        time.Duration `json:"jitter_ns,omitzero"` // the mean absolute difference between consecutive delays
}

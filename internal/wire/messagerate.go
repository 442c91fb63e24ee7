package wire

import "math"

// CarriesRate reports whether a MessageRate follows a message of type t: a probe, or a short message that a busy hub sends sooner.
func (t MessageType) CarriesRate() bool {
	switch t {
	case MessagePong, MessageFragmentAck, MessageSignalDelivery, MessageLegReport, MessageFlowAck, MessageGroupAck:
		return true
	}
	return t.Protocol() == ProtocolProbe
}

// MaxMessageRate is the rate of the zero MessageRate, in messages per second.
const MaxMessageRate = 4096

const messageRateStepsPerOctave = 8

// MessageRate is the rate at which its sender accepts messages from one peer. It counts steps down from MaxMessageRate on a logarithmic scale.
type MessageRate uint8

// NewMessageRate rounds perSecond down. It must be between 0 and MaxMessageRate.
func NewMessageRate(perSecond float64) MessageRate {
	return MessageRate(min(math.Ceil(messageRateStepsPerOctave*math.Log2(MaxMessageRate/perSecond)), math.MaxUint8))
}

// PerSecond returns the rate in messages per second.
func (r MessageRate) PerSecond() float64 {
	return MaxMessageRate * math.Exp2(-float64(r)/messageRateStepsPerOctave)
}

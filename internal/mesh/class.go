package mesh

// MessageClass selects the budget that a control message is charged to. Each receiver has one for each class, so that none starves another.
type MessageClass uint8

// The classes, in the order in which a busy receiver's rate restricts them.
const (
	// ClassSample is for probes that only sharpen an estimate.
	ClassSample MessageClass = iota
	// ClassFastProbe is for scheduled probes above the rate that the promises need.
	ClassFastProbe
	// ClassReport is for reports of congestion.
	ClassReport
	// ClassSearch is for the tests of paths without flows, and for leg queries.
	ClassSearch
	// ClassSetup is for handshakes and hole punching.
	ClassSetup
	// ClassTest is for the tests of paths with flows.
	ClassTest
	// ClassStandby is for the notices of standbys. A late hub causes them, so they must not take the tokens of its bindings.
	ClassStandby
	// ClassTransfer is for the configuration and for queries.
	ClassTransfer
	// ClassBinding is for the messages of the flow table.
	ClassBinding
	// ClassVerdict is for the last requests before flows leave a site or a relay. A silent site gets them too.
	ClassVerdict
	// ClassAgreed has no budget. It is for what the receiver has asked for: one answer to each of its messages, and the other scheduled probes.
	ClassAgreed
)

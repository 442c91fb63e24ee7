package wire

const (
	typeSurveyRequest = MessageType(ProtocolGossip) + 14 + iota
	typeSurveyReply
)

// SurveyRequest asks a relay or a replica for the configuration versions of its live peers.
type SurveyRequest struct {
	RequestID uint64 `cbor:"1,keyasint"`
}

// SurveyReply answers a SurveyRequest.
type SurveyReply struct {
	RequestID uint64         `cbor:"1,keyasint"`
	Groups    []VersionGroup `cbor:"2,keyasint"`
}

// VersionGroup lists the sites that run one version and support one feature level.
type VersionGroup struct {
	Version         uint64 `cbor:"1,keyasint"`
	Sites           []byte `cbor:"2,keyasint"` // bit id%8 of byte id/8 is set for each site ID
	MaxFeatureLevel uint8  `cbor:"3,keyasint"`
}

func (*SurveyRequest) messageType() MessageType { return typeSurveyRequest }
func (*SurveyReply) messageType() MessageType   { return typeSurveyReply }

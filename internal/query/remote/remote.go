// Package remote defines an operator's signed call to the API of another gateway, and which methods it may name.
package remote

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"path"
	"regexp"
	"time"

	"pathmesh.example/pathmesh/internal/config"
)

const (
	// MaxRequestSize limits the request message of a call, in bytes.
	MaxRequestSize = 64 << 10
	// MaxResponseSize limits its response message. It admits all paths of a hub with 3,000 peers.
	MaxResponseSize = 4 << 20
	// MaxOverhead limits the other fields of an encoded Call or Response, in bytes.
	MaxOverhead = 4 << 10
	// MaxCallRate limits the calls per second from one gateway to another.
	MaxCallRate = 20
	// MaxExecutionTime ends a method that waits, such as ListEvents, because the target does not learn that its client has gone.
	MaxExecutionTime = 10 * time.Second

	// signaturePrefix separates the signatures of calls from those of edits.
	signaturePrefix = "pathmesh remote call v1\n"
)

// Access is what a remote operator needs to call a method.
type Access uint8

const (
	// AccessLocal methods are served only on the gateway's own socket.
	AccessLocal Access = iota
	// AccessRead methods change nothing, and every operator may call them.
	AccessRead
	// AccessWrite methods need an operator who is not read-only.
	AccessWrite
)

// The API names a method that changes nothing with one of these verbs. A new one is therefore available
// remotely at once, and any other new method stays local until it is added to writeProcedurePattern.
var (
	readProcedurePattern  = regexp.MustCompile(`^/pathmesh\.v1\.\w+/(Get|List|LookUp|Explain|Find|Plan|Query)[A-Z]\w*$`)
	writeProcedurePattern = regexp.MustCompile(`^/pathmesh\.v1\.StatusService/Set(Uplink|Service)Drained$`)
)

// GetAccess classifies a procedure, such as "/pathmesh.v1.StatusService/GetStatus".
func GetAccess(procedure string) Access {
	switch {
	case readProcedurePattern.MatchString(procedure):
		return AccessRead
	case writeProcedurePattern.MatchString(procedure):
		return AccessWrite
	}
	return AccessLocal
}

// NewLocalOnlyError returns the error for a remote call of a procedure with AccessLocal.
func NewLocalOnlyError(procedure string) error {
	return fmt.Errorf("%.128s is served only on the gateway's own socket; a remote call can read or drain, but cannot stream",
		path.Base(procedure))
}

// Call is one call of an API method at Site. Signature covers Site, Procedure, Request and Challenge.
type Call struct {
	Site      string           `cbor:"1,keyasint"`
	Procedure string           `cbor:"2,keyasint"`
	Request   []byte           `cbor:"3,keyasint"` // in the binary protobuf format
	Challenge []byte           `cbor:"4,keyasint"` // from Site
	Operator  config.PublicKey `cbor:"5,keyasint"`
	Signature []byte           `cbor:"6,keyasint"`
}

// Response is the result of a Call that was executed.
type Response struct {
	Message      []byte `cbor:"1,keyasint,omitempty"` // in the binary protobuf format
	ErrorCode    uint32 `cbor:"2,keyasint,omitempty"` // the gRPC status code; 0 on success
	ErrorMessage string `cbor:"3,keyasint,omitempty"`
}

// Sign sets c.Operator and c.Signature.
func (c *Call) Sign(key config.PrivateKey) {
	c.Operator, c.Signature = key.Public(), ed25519.Sign(key.SigningKey(), c.encodeSignedFields())
}

// HasValidSignature reports whether the holder of the key c.Operator signed c.
func (c *Call) HasValidSignature() bool {
	return c.Operator.Verify(c.encodeSignedFields(), c.Signature)
}

func (c *Call) encodeSignedFields() []byte {
	data := []byte(signaturePrefix)
	for _, field := range [][]byte{[]byte(c.Site), []byte(c.Procedure), c.Request, c.Challenge} {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(field))), field...)
	}
	return data
}

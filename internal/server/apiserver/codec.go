package apiserver

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"pathmesh.example/pathmesh/internal/encoding/jsonscan"
)

// maxElementCount limits the list elements and nested messages of one request. It is checked before
// decoding, which allocates up to 160 bytes for an element of 2. The largest edit has fewer elements.
const maxElementCount = 1 << 17

var (
	errNotProtobuf     = errors.New("not a protobuf message")
	errTooManyElements = fmt.Errorf("the request exceeds the maximum of %d list elements and nested messages", maxElementCount)
)

// codec implements connect.Codec for the content subtype name.
type codec struct {
	name          string
	appendMessage func(data []byte, message proto.Message) ([]byte, error)
	decodeRequest func(data []byte, request proto.Message) error
}

func newBinaryCodec() *codec {
	return &codec{name: "proto", appendMessage: proto.MarshalOptions{}.MarshalAppend, decodeRequest: decodeBinaryRequest}
}

func newJSONCodec(name string) *codec {
	return &codec{name: name, appendMessage: protojson.MarshalOptions{}.MarshalAppend, decodeRequest: decodeJSONRequest}
}

func (c *codec) Name() string { return c.name }

func (c *codec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets connect reuse its buffers.
func (c *codec) MarshalAppend(data []byte, value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is %w", value, errNotProtobuf)
	}
	return c.appendMessage(data, message)
}

func (c *codec) Unmarshal(data []byte, value any) error {
	request, ok := value.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is %w", value, errNotProtobuf)
	}
	return c.decodeRequest(data, request)
}

// decodeJSONRequest, unlike connect's codec, rejects unknown fields, so that a misspelled field is not silently ignored.
func decodeJSONRequest(data []byte, request proto.Message) error {
	if jsonscan.CountElements(data, math.MaxInt) > maxElementCount {
		return errTooManyElements
	}
	return protojson.Unmarshal(data, request)
}

func decodeBinaryRequest(data []byte, request proto.Message) error {
	if len(data) > maxElementCount && countBinaryElements(data, request.ProtoReflect().Descriptor()) > maxElementCount {
		return errTooManyElements
	}
	return proto.Unmarshal(data, request)
}

// countBinaryElements counts the list elements and nested messages of an encoded message. It stops beyond
// maxElementCount, and at a syntax error, as the decoder does. No request type is recursive, which bounds its depth.
func countBinaryElements(data []byte, descriptor protoreflect.MessageDescriptor) int {
	count := 0
	for len(data) > 0 && count <= maxElementCount {
		number, wireType, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 {
			break
		}
		var content []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			content, _ = protowire.ConsumeBytes(data[tagSize:])
		}
		if field := descriptor.Fields().ByNumber(number); field != nil {
			count += countFieldElements(content, field)
		}
		data = data[fieldSize:]
	}
	return count
}

// countFieldElements is countBinaryElements for one occurrence of field. content is nil unless it is length-delimited.
func countFieldElements(content []byte, field protoreflect.FieldDescriptor) int {
	switch {
	case field.Message() != nil:
		return 1 + countBinaryElements(content, field.Message())
	case !field.IsList():
		return 0
	case field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind:
		return 1
	}
	return max(1, len(content)) // A packed number takes at least one byte.
}

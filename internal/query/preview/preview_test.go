package preview

import (
	"bytes"
	"compress/flate"
	"fmt"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestPayloadAppliesOnlyToItsMesh(t *testing.T) {
	active := configtest.New(t, 6)
	payload, err := EncodePayload(active, configtest.ParseOperations(t, "delete service service-1"))
	if err != nil {
		t.Fatal(err)
	}
	request := Request{Payload: payload}
	if next, err := request.Apply(active); err != nil || next.ServiceByName("service-1") != nil {
		t.Errorf("error %v, expected a version without the service", err)
	}
	if _, err := request.Apply(configtest.New(t, 7)); err == nil || !strings.Contains(err.Error(), "mesh_id") {
		t.Errorf("error %v in another mesh, expected one that names mesh_id", err)
	}
}

func TestSizeIsLimitedBeforeAndAfterCompression(t *testing.T) {
	active := configtest.New(t, 6)
	var operations []config.Operation
	for site := range mesh.SiteID(300) {
		operations = append(operations, config.Operation{Name: fmt.Sprint(configtest.SiteKey(site).Public())})
	}
	_, encodeErr := EncodePayload(active, operations)
	var payload bytes.Buffer
	compressor, _ := flate.NewWriter(&payload, flate.BestSpeed)
	_, _ = compressor.Write(make([]byte, 2*config.MaxEditSize))
	_ = compressor.Close()
	_, applyErr := (&Request{Payload: payload.Bytes()}).Apply(active)
	for _, err := range []error{encodeErr, applyErr} {
		if err == nil || !strings.Contains(err.Error(), "exceeds the maximum") {
			t.Errorf("error %v, expected one that names the limit", err)
		}
	}
}

func FuzzApply(f *testing.F) {
	active := configtest.New(f, 6)
	payload, _ := EncodePayload(active, configtest.ParseOperations(f, "update site site-6 !prefixes"))
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if next, err := (&Request{Payload: payload}).Apply(active); err == nil && next.MeshID != active.MeshID {
			t.Errorf("mesh ID %v, expected %v", next.MeshID, active.MeshID)
		}
	})
}

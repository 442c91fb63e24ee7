package yamlfile

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"
)

func TestEndpointErrorNamesTheValue(t *testing.T) {
	err := ParseScalar("198.51.100.7", reflect.ValueOf(new(netip.AddrPort)).Elem())
	if err == nil || !strings.Contains(err.Error(), `"198.51.100.7", expected an address and a port`) {
		t.Errorf("error %v, expected one with the value and the format", err)
	}
}

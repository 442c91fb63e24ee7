package cli

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

func TestChangeOfALongListNamesOnlyItsDifferences(t *testing.T) {
	long := strings.Join(strings.Split("abcdefghijklmnopq", ""), ",")
	for _, testCase := range []struct{ previous, next, expected string }{
		{"a,b", "a,c", "a,b -> a,c"},
		{long + ",x", "y," + long, "adds [y], removes [x], keeps 17"},
		{long + ",x", "x," + long, long + ",x -> x," + long},
	} {
		if actual := formatChange(&testCase.previous, &testCase.next); actual != testCase.expected {
			t.Errorf("%q, expected %q", actual, testCase.expected)
		}
	}
}

func TestUnquotedWildcardGetsAHint(t *testing.T) {
	_, err := yamlfile.Decode("inventory.yaml", []byte("applications: [{name: a, domains: [*.example.com]}]"), new(config.InventorySpec))
	if err == nil || !strings.Contains(err.Error(), `as in "*.example.com"`) {
		t.Errorf("error %v, expected it to ask for quotes", err)
	}
}

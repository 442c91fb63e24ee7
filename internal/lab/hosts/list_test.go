package hosts

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func resolveTestName(name string) ([]netip.Addr, error) {
	if name != "a.example" {
		return nil, fmt.Errorf("lookup %s: no such host", name)
	}
	return []netip.Addr{netip.MustParseAddr("127.0.0.9"), netip.MustParseAddr("127.0.0.5")}, nil
}

func TestReadListAcceptsFileFromWindowsEditor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(path, []byte("\ufeff127.0.0.1\r\n\r\n# comment\r\n  127.0.0.2:9000\tcores=1 # second\r\n[::1]:80"), 0o600); err != nil {
		t.Fatal(err)
	}
	addresses, err := ReadList(t.Context(), path)
	if expected := "[{127.0.0.1:7480 8} {127.0.0.2:9000 1} {[::1]:80 8}]"; err != nil || fmt.Sprint(addresses) != expected {
		t.Errorf("addresses %v (error %v), expected %s", addresses, err, expected)
	}
}

func TestParseListNamesTheInvalidLine(t *testing.T) {
	for text, expected := range map[string]string{
		"# empty":                "hosts: no hosts",
		"a.example\nb.example":   "hosts:2: lookup b.example",
		"a.example\n\n127.0.0.5": "hosts:3: address 127.0.0.5:7480 is listed twice",
		"a.example:65535":        `hosts:1: port "65535", expected 1 to 65532`,
		"127.0.0.1 localhost":    "hosts:1: entry",
		"a.example cores=0":      `hosts:1: core count "0", expected 1 to 1024`,
	} {
		if _, err := parseList("hosts", text, resolveTestName); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error %v, expected prefix %q", text, err, expected)
		}
	}
}

func FuzzParseList(f *testing.F) {
	f.Add("a.example:80 cores=2 # comment\n::1\n")
	f.Fuzz(func(t *testing.T, text string) {
		list, _ := parseList("hosts", text, resolveTestName)
		for _, host := range list {
			if !host.Address.IsValid() || host.Address.Port() == 0 || host.CoreCount < 1 {
				t.Errorf("%q: invalid host %v", text, host)
			}
		}
	})
}

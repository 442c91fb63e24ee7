package daemon

import (
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/transport"
)

// systemd passes a descriptor again if a process crashes before it has emptied the store.
func TestHandoverStateServesOneProcess(t *testing.T) {
	h := handover{state: handoverState{Sessions: []transport.ExportedSession{{Site: 7}}}}
	if err := h.keepState(); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(h.descriptors[0])
	for _, expectedCount := range []int{1, 0} {
		h.keepDescriptor(uintptr(h.descriptors[0]))
		inherited := newInheritance([]int{h.descriptors[len(h.descriptors)-1]})
		if count := len(inherited.state.Sessions); count != expectedCount {
			t.Errorf("%d sessions (error %v), expected %d", count, inherited.err, expectedCount)
		}
	}
}

package wire

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func newStandbyNotice(site mesh.SiteID, view func(mesh.Path) mesh.Path) StandbyNotice {
	first, second := view(mesh.Path{Site: site, Local: 1, Remote: 2}), view(mesh.Path{Site: site, Local: 3})
	notice := StandbyNotice{
		Path: view(mesh.Path{Site: site, Relay: 700, Remote: 1, RelayIn: 2}), SendTime: 12345, Silence: 80 * time.Millisecond,
		IsShared: true, IsUplinkSilent: true, Answered: TunnelSet(0).With(first), Down: TunnelSet(0).With(second),
	}
	notice.Standbys[2], notice.Standbys[7], notice.Waiting, notice.Resent = first, second, PrioritySet(0).With(5), PrioritySet(0).With(2)
	notice.Standbys[3] = view(mesh.Path{Site: site, Relay: 9, Local: 1, RelayOut: 3})
	return notice
}

func TestStandbyNoticeArrivesAsTheReceiverSeesIt(t *testing.T) {
	const sender, receiver = 3, 4
	sent := newStandbyNotice(receiver, func(path mesh.Path) mesh.Path { return path })
	expected := newStandbyNotice(receiver, func(path mesh.Path) mesh.Path { return path.Reverse(sender) })
	message := sent.Append(nil)
	if received, err := ParseStandbyNotice(message, sender); err != nil || received != expected {
		t.Errorf("notice %+v and error %v, expected %+v", received, err, expected)
	}
	for length := range message {
		if _, err := ParseStandbyNotice(message[:length], sender); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(message))
		}
	}
}

func FuzzParseStandbyNotice(f *testing.F) {
	f.Add(new(newStandbyNotice(4, func(path mesh.Path) mesh.Path { return path })).Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		notice, err := ParseStandbyNotice(message, 3)
		for _, standby := range notice.Standbys {
			if err == nil && (standby == notice.Path || max(standby.Local, standby.Remote) >= mesh.MaxUplinks) {
				t.Errorf("standby %+v of the path %+v, expected another path", standby, notice.Path)
			}
		}
	})
}

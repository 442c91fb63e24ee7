package tundevice

import (
	"cmp"
	"sync"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Set opens the TUN devices of the segments, and repairs them together with that of the default one. It is safe for concurrent use.
type Set struct {
	defaultDevice *Device
	inherited     *InheritedQueues

	mutex    sync.Mutex
	mtu      int
	segments map[mesh.SegmentID]*Device // may hold closed devices
	openErr  error                      // of the last attempt
}

// NewSet returns a Set whose devices have the MTU of defaultDevice.
func NewSet(defaultDevice *Device, inherited *InheritedQueues) *Set {
	return &Set{defaultDevice: defaultDevice, inherited: inherited, mtu: defaultDevice.mtu, segments: make(map[mesh.SegmentID]*Device)}
}

// OpenSegmentDevice opens the device of a segment other than the default one.
func (s *Set) OpenSegmentDevice(segment mesh.SegmentID) (*Device, error) {
	s.mutex.Lock()
	mtu := s.mtu
	s.mutex.Unlock()
	device, err := openDevice(mesh.GetSegmentDeviceName(segment), mtu, true, s.inherited)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openErr = err; err != nil {
		return nil, err
	}
	if s.segments[segment] = device; mtu != s.mtu {
		s.openErr = device.repairWithMTU(s.mtu)
	}
	return device, nil
}

// Repair is Device.Repair for every open device. It also returns the error of one that could not be opened.
func (s *Set) Repair() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := cmp.Or(s.defaultDevice.repairWithMTU(s.mtu), s.openErr)
	for _, device := range s.segments {
		err = cmp.Or(err, device.repairWithMTU(s.mtu))
	}
	return err
}

// SetMTU changes the MTU of every device. After an error, Repair tries again.
func (s *Set) SetMTU(mtu int) error {
	s.mutex.Lock()
	s.mtu = mtu
	s.mutex.Unlock()
	return s.Repair()
}

func (d *Device) repairWithMTU(mtu int) error {
	d.mutex.Lock()
	d.mtu = mtu
	d.mutex.Unlock()
	return d.Repair()
}

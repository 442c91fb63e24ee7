package forwarder

import (
	"cmp"
	"sync"

	"pathmesh.example/pathmesh/internal/mesh"
)

// DeviceSet opens the TUN devices of the segments, and repairs them together with that of the default one. It is safe for concurrent use.
type DeviceSet struct {
	defaultDevice *TUNDevice

	mutex    sync.Mutex
	segments map[mesh.SegmentID]*TUNDevice // may hold closed devices
	openErr  error                         // of the last attempt
}

// NewDeviceSet returns a DeviceSet whose devices have the MTU of defaultDevice.
func NewDeviceSet(defaultDevice *TUNDevice) *DeviceSet {
	return &DeviceSet{defaultDevice: defaultDevice, segments: make(map[mesh.SegmentID]*TUNDevice)}
}

// OpenSegmentDevice is the value of Options.OpenSegmentDevice.
func (s *DeviceSet) OpenSegmentDevice(segment mesh.SegmentID) (Device, error) {
	device, err := openDevice(mesh.GetSegmentDeviceName(segment), s.defaultDevice.mtu, true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.openErr = err; err != nil {
		return nil, err
	}
	s.segments[segment] = device
	return device, nil
}

// Repair is TUNDevice.Repair for every open device. It also returns the error of one that could not be opened.
func (s *DeviceSet) Repair() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := cmp.Or(s.defaultDevice.Repair(), s.openErr)
	for _, device := range s.segments {
		err = cmp.Or(err, device.Repair())
	}
	return err
}

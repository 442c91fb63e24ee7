package mesh

import "fmt"

// SegmentDevicePrefix starts the name of the TUN device of each segment other than the default one.
const SegmentDevicePrefix = "pmseg"

// GetSegmentDeviceName returns the name of the TUN device of a segment other than the default one.
func GetSegmentDeviceName(id SegmentID) string { return fmt.Sprint(SegmentDevicePrefix, id) }

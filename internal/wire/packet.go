package wire

// UrgentFlag is the bit of a packet's first byte that asks the receiver to wake on arrival.
const UrgentFlag = 0x80

// MaxPacketSize is the maximum UDP payload of a control packet. With IPv6 and
// UDP headers it fills the minimum IPv6 MTU of 1,280 bytes.
const MaxPacketSize = 1232

// IsUrgent reports whether packet asks the receiver to wake on arrival.
func IsUrgent(packet []byte) bool { return len(packet) > 0 && packet[0]&UrgentFlag != 0 }

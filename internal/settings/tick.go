package settings

import (
	"fmt"
	"time"
)

// CheckTickInterval returns an error unless a gateway supports interval as its tick.
func CheckTickInterval(interval time.Duration) error {
	if interval < minTickInterval || interval > maxTickInterval {
		return fmt.Errorf("%v is out of range, expected %v to %v", interval, minTickInterval, maxTickInterval)
	}
	return nil
}

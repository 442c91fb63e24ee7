package transport

import "pathmesh.example/pathmesh/internal/mesh"

// maxRecoveryRetries is small because the packet that starts a recovery is not authenticated.
const maxRecoveryRetries = 2

// recoveryRetry repeats the answer to a packet of an unknown session. The
// peer has not noticed the restart, so its next packet may be a second away.
type recoveryRetry struct {
	from           arrival
	attemptTime    mesh.Time
	remainingCount int
}

// retryRecovery repeats the initiation of a recovery or, once the response has arrived, the confirmation.
func (t *Transport) retryRecovery(now mesh.Time, p *peer) {
	retry := &p.setup.recoveryRetry
	if retry.remainingCount == 0 {
		return
	}
	switch {
	case p.isSessionLive(now):
		retry.remainingCount = 0
	case p.setup.handshake.recovery != nil: // The previous attempt is waiting for the handshake budget.
		retry.attemptTime = now
	case now.Sub(retry.attemptTime) >= minRetryInterval && t.isValidPath(retry.from.path) &&
		t.recoveryBudget.takeToken(now, recoveriesPerSecond, recoveryBurst):
		retry.attemptTime = now
		retry.remainingCount--
		if p.current != nil && !p.current.hasReceived && p.getInitiation() == nil {
			t.answerPing(now, p, &retry.from)
		} else {
			p.setup.handshake.recovery = new(retry.from)
		}
	}
}

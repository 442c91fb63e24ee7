package replication_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

// A hub checks tokens too, but any site can submit an enrollment.
func TestLeaderRefusesExpiredAndSpentTokensWithoutALogEntry(t *testing.T) {
	c := newCluster(t, 8)
	tokenKey := configtest.SiteKey(1000)
	newEnrollment := func(site mesh.SiteID, lifetime time.Duration, siteKey config.PrivateKey) *config.Enrollment {
		grant, err := c.genesis.SignGrant(configtest.OperatorKey(), c.genesis.Site(site).Name, c.readWallClock().Add(lifetime), tokenKey.Public())
		checkError(t, err, "")
		return grant.SignEnrollment(tokenKey, siteKey.Public())
	}
	submitEnrollments := func(enrollments ...*config.Enrollment) replication.EditResult {
		edit, err := config.NewEnrollmentEdit(enrollments, c.readWallClock())
		checkError(t, err, "")
		return awaitResult(c.branch(), editTimeout, func(now mesh.Time, onResult func(mesh.Time, replication.EditResult)) {
			c.branch().plane.RetryEdit(now, edit, onResult)
		})
	}
	checkResult(t, submitEnrollments(newEnrollment(7, time.Hour, configtest.SiteKey(7))), acknowledged, "")
	c.runFor(3 * time.Second)
	valid, writeCount := newEnrollment(6, time.Hour, configtest.SiteKey(6)), c.nodes[0].writeCount
	checkResult(t, submitEnrollments(valid, newEnrollment(8, -time.Second, configtest.SiteKey(98))), refused, "the token expired")
	checkResult(t, submitEnrollments(valid, newEnrollment(7, time.Hour, configtest.SiteKey(97))), refused, "the token was used")
	if c.runFor(time.Second); c.nodes[0].writeCount != writeCount {
		t.Errorf("a replica made %d writes for the refusals, expected none", c.nodes[0].writeCount-writeCount)
	}
	checkResult(t, submitEnrollments(valid), acknowledged, "")
}

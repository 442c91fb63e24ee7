package transport

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

func newRange(lowest, highest uint8) wire.VersionRange {
	return wire.VersionRange{Lowest: lowest, Highest: highest}
}

func TestSessionUsesHighestCommonWireVersion(t *testing.T) {
	for name, testCase := range map[string]struct {
		initiator, responder wire.VersionRange
		expectedVersion      uint8
	}{
		"equal":           {newRange(2, 3), newRange(2, 3), 3},
		"newer initiator": {newRange(3, 5), newRange(2, 4), 4},
		"newer responder": {newRange(3, 3), newRange(3, 9), 3},
	} {
		network := newTestNetwork(t)
		initiator, responder := network.getNode(branchA), network.getNode(branchB)
		initiator.versions, responder.versions = testCase.initiator, testCase.responder
		network.measureEcho(branchA, pathToBranchB)
		first, second := initiator.GetWireVersion(branchB), responder.GetWireVersion(branchA)
		if first != testCase.expectedVersion || second != first {
			t.Errorf("%s: versions %d and %d, expected %d", name, first, second, testCase.expectedVersion)
		}
		if level := responder.GetMaxFeatureLevel(branchA); level != config.MaxFeatureLevel {
			t.Errorf("%s: feature level %d, expected %d", name, level, config.MaxFeatureLevel)
		}
	}
}

func TestSiteThatSendsLearnsWhyItIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		initiator, responder wire.VersionRange
		expectedText         string
	}{
		"peer before negotiation": {newRange(2, 2), newRange(1, 1), "site-4 runs an older release, with wire version 1"},
		"peer of wire version 2":  {newRange(wire.MinVersion, wire.MaxVersion), newRange(2, 2), "an older release, with wire version 2"},
		"older peer":              {newRange(4, 5), newRange(2, 3), "site-4 runs an older release, with wire version 3"},
		"newer peer":              {newRange(2, 3), newRange(4, 5), "site-4 runs a newer release, which needs wire version 4"},
	} {
		network := newTestNetwork(t)
		initiator, responder := network.getNode(branchA), network.getNode(branchB)
		initiator.versions, responder.versions = testCase.initiator, testCase.responder
		network.runPeriodically(5*time.Second, time.Second, func() { initiator.requestEcho(pathToBranchB) })
		if text := initiator.DescribeVersionMismatch(network.now); !strings.Contains(text, testCase.expectedText) {
			t.Errorf("%s: mismatch %q, expected %q", name, text, testCase.expectedText)
		}
		if count := initiator.Counters().Handshakes + responder.Counters().Handshakes; count != 0 {
			t.Errorf("%s: %d sessions, expected 0", name, count)
		}
	}
}

func TestSessionAvoidsAESUnlessBothEndsHaveInstructions(t *testing.T) {
	for _, hasInstructions := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		network := newTestNetwork(t)
		initiator := network.getNode(branchA)
		initiator.hasAESInstructions, network.getNode(branchB).hasAESInstructions = hasInstructions[0], hasInstructions[1]
		network.measureEcho(branchA, pathToBranchB)
		isAES := reflect.TypeOf(initiator.peers.Get(branchB).current.keys.SendCipher.inner) == reflect.TypeOf(newAESGCM([32]byte{}))
		if isAES != (hasInstructions[0] && hasInstructions[1]) {
			t.Errorf("AES instructions %v: use of AES is %t, expected %t", hasInstructions, isAES, !isAES)
		}
	}
}

func TestSeedDoesNotDetermineSessionKeys(t *testing.T) {
	var initiations [2][]byte
	for index := range initiations {
		network := newTestNetwork(t)
		packets := network.recordPackets()
		network.getNode(branchA).requestEcho(pathToBranchB)
		initiations[index] = (*packets)[0].payload
	}
	if bytes.Equal(initiations[0], initiations[1]) {
		t.Error("two processes with one seed sent the same initiation, expected different ephemeral keys")
	}
}

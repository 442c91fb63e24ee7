// Package enrollclient issues enrollment tokens, and is the end of an enrollment that runs on the new machine.
package enrollclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/enrollment"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// A request is repeated after retryInterval plus a random part of it, so that machines that start together spread out.
	retryInterval = 300 * time.Millisecond
	// contactTimeout is the silence after which the next contact is tried.
	contactTimeout = 3 * time.Second
	maxChunkCount  = enrollment.MaxDownloadSize / enrollment.ChunkSize
)

// ErrRefused is wrapped by the error for an enrollment that will never apply.
var ErrRefused = errors.New("refused")

// expiryError is one hub's opinion that the token has expired.
type expiryError struct{ error }

// ErrPortInUse is wrapped by the error for an uplink whose port another process has bound. Waiting would not help.
var ErrPortInUse error = syscall.EADDRINUSE

// Options configures Enroll.
type Options struct {
	Token *Token
	// Key becomes the site's key. It must be on disk, because only an enrollment with the same key can be repeated.
	Key config.PrivateKey
	// Dial returns a datagram socket on an uplink of the site that is connected to remote.
	Dial func(local Uplink, remote netip.AddrPort) (net.Conn, error)
	// OnWait is called with each reason why the enrollment has not yet ended, and repeatedly with the same.
	OnWait func(reason string)
}

// Enroll makes options.Key the key of the token's site, and returns a version that has it and that three replicas have signed.
// It tries the token's hubs in turn until the enrollment is refused or ctx is done.
func Enroll(ctx context.Context, options Options) (*config.Config, error) {
	request := options.Token.Grant.SignEnrollment(options.Token.Key, options.Key.Public())
	contacts, firstExpiryIndex := options.Token.listContacts(), -1
	for index := 0; ; index++ {
		a := attempt{Options: options, contact: contacts[index%len(contacts)]}
		version, err := a.run(ctx, request)
		// One hub's clock may be wrong. So an expiry is final once a second hub agrees, or every other contact has been tried.
		if _, isExpired := errors.AsType[expiryError](err); isExpired {
			if firstExpiryIndex < 0 {
				firstExpiryIndex = index
			}
			if a.contact.hub != contacts[firstExpiryIndex%len(contacts)].hub || index-firstExpiryIndex >= len(contacts) {
				return nil, fmt.Errorf("%w: %w", ErrRefused, err)
			}
			continue
		}
		switch {
		case err == nil || errors.Is(err, ErrRefused) || errors.Is(err, ErrPortInUse):
			return version, err
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		}
		a.reportWait(err.Error())
		time.Sleep(retryInterval)
	}
}

// attempt is one session with one hub.
type attempt struct {
	Options
	contact      contact
	connection   net.Conn
	channel      *enrollment.Channel
	responseTime time.Time
	chunks       [][]byte // nil until the first arrives; an element is nil until it does
}

func (a *attempt) reportWait(reason string) { a.OnWait(fmt.Sprintf("%v: %s", a.contact, reason)) }

func (a *attempt) run(ctx context.Context, request *config.Enrollment) (_ *config.Config, err error) {
	if a.connection, err = a.Dial(a.contact.local, a.contact.remote.Endpoint); err != nil {
		return nil, err
	}
	defer a.connection.Close()
	var packet []byte
	a.channel, packet, err = enrollment.OpenChannel(rand.Uint64(), request, a.Key, config.PublicKey{Exchange: a.contact.hub.ExchangeKey})
	for a.responseTime = time.Now(); err == nil; {
		missing := a.listMissingChunks()
		switch {
		case len(missing) == 0:
			_, _ = a.connection.Write(a.channel.SealRequest(enrollment.Request{})) // if it is lost, the session times out
			return a.verifyVersion()
		case time.Since(a.responseTime) >= contactTimeout:
			return nil, errors.New("no answer")
		case a.channel.IsOpen():
			packet = a.channel.SealRequest(enrollment.Request{Chunks: missing})
		}
		err = errors.Join(a.exchangePackets(packet, slices.Max(missing)), ctx.Err())
	}
	return nil, err
}

// listMissingChunks returns as many as one request may ask for.
func (a *attempt) listMissingChunks() (indexes []uint32) {
	for index := 0; len(indexes) < enrollment.MaxRequestedChunks && (a.chunks == nil || index < len(a.chunks)); index++ {
		if a.chunks == nil || a.chunks[index] == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// exchangePackets sends packet, and handles responses until the chunk at lastIndex, which the hub sends last, or a timeout.
func (a *attempt) exchangePackets(packet []byte, lastIndex uint32) error {
	_, err := a.connection.Write(packet)
	if err := errors.Join(err, a.connection.SetReadDeadline(time.Now().Add(retryInterval+rand.N(retryInterval)))); err != nil {
		return err
	}
	buffer, wasOpen := make([]byte, wire.MaxPacketSize), a.channel.IsOpen()
	for a.channel.IsOpen() == wasOpen && len(a.listMissingChunks()) > 0 {
		size, err := a.connection.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			return err
		}
		response, err := a.channel.OpenResponse(buffer[:size])
		if err != nil {
			continue
		}
		if err := a.handleResponse(response); err != nil {
			return err
		}
		if response.Status == enrollment.StatusEnrolled && response.ChunkIndex == lastIndex {
			break
		}
	}
	return nil
}

func (a *attempt) handleResponse(response enrollment.Response) error {
	a.responseTime = time.Now()
	switch response.Status {
	case enrollment.StatusPending:
		if response.Reason != "" {
			a.reportWait(response.Reason)
		}
		return nil
	case enrollment.StatusRefused:
		return fmt.Errorf("%w: %s", ErrRefused, response.Reason)
	case enrollment.StatusExpired:
		return expiryError{errors.New(response.Reason)}
	case enrollment.StatusEnrolled:
		if a.chunks == nil && response.ChunkCount <= maxChunkCount {
			a.chunks = make([][]byte, response.ChunkCount)
		}
		if response.ChunkIndex >= uint32(len(a.chunks)) {
			return fmt.Errorf("chunk %d of %d, expected at most %d chunks", response.ChunkIndex, response.ChunkCount, maxChunkCount)
		}
		a.chunks[response.ChunkIndex] = response.Chunk
		return nil
	default:
		return errors.New(response.Reason)
	}
}

// verifyVersion trusts the replicas' keys in the token, and not the hub.
func (a *attempt) verifyVersion() (*config.Config, error) {
	grant := a.Token.Grant
	trusted := gossip.TrustAnchor{MeshID: grant.MeshID, Version: grant.Version, Keys: a.Token.ReplicaKeys}
	update, err := enrollment.DecompressDownload(bytes.Join(a.chunks, nil))
	if err != nil {
		return nil, fmt.Errorf("its configuration is damaged: %w", err)
	}
	version, err := trusted.VerifySnapshot(update)
	if err != nil {
		return nil, fmt.Errorf("its configuration is not authentic: %w", err)
	}
	if site := version.SiteByName(grant.Site); site == nil || site.PublicKey != a.Key.Public() {
		return nil, fmt.Errorf("its version %d lacks the new key of site %q", version.Version, grant.Site)
	}
	return version, nil
}

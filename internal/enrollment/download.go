package enrollment

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// A download is the DEFLATE stream of an encoded wire.Update with a snapshot.
const (
	// MaxDownloadSize leaves room for the certificates beside the largest snapshot, compressed or not.
	MaxDownloadSize = 2 * config.MaxSnapshotSize

	// snapshotInterval lets the machines that enroll within it share one encoded version.
	snapshotInterval = 500 * time.Millisecond
	// maxDownloadCount serves machines in order. If all shared the rate, each would finish late, with a version that is long outdated.
	maxDownloadCount = 64
	// A download that is slower than minDownloadRate, after downloadGraceTime, gives way to the next.
	minDownloadRate   = 64 * units.Kbit
	downloadGraceTime = 30 * time.Second
	// No version is encoded while the downloads in progress hold maxRetainedBytes of distinct ones.
	maxRetainedBytes = 16 << 20

	// Chunks take at most this share of an uplink's capacity, and at most maxChunkRate.
	chunkCapacityShare = 0.1
	maxChunkRate       = 40 * units.Mbit
	maxChunkBurst      = 4 * MaxRequestedChunks
)

// snapshotCache holds the last version that was encoded, while there are sessions.
type snapshotCache struct {
	version  *config.Config
	download []byte
	nextTime mesh.Time // of an encoding; mesh.Never during one
}

// CompressDownload returns the download with update.
func CompressDownload(update []byte) []byte {
	var buffer bytes.Buffer
	writer, _ := flate.NewWriter(&buffer, flate.BestSpeed) // fails only for an invalid level
	_, _ = writer.Write(update)                            // the output is memory
	_ = writer.Close()
	return buffer.Bytes()
}

// DecompressDownload reverses CompressDownload.
func DecompressDownload(download []byte) ([]byte, error) {
	update, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(download)), MaxDownloadSize+1))
	if len(update) > MaxDownloadSize {
		return nil, fmt.Errorf("the download exceeds the maximum of %d bytes", MaxDownloadSize)
	}
	return update, err
}

func (s *Server) startDownloads(now mesh.Time) {
	if !slices.ContainsFunc(s.sessions, func(e *session) bool { return e.stage == stageEnrolled }) {
		return
	}
	isDownloading, retainedBytes := s.listDownloads()
	// The cached version is renewed even if it could serve those that wait, so that their gateways start near the newest.
	if retainedBytes < maxRetainedBytes && s.snapshot.version != s.options.Plane.Config() {
		s.encodeSnapshot(now)
	}
	for _, e := range s.sessions {
		switch {
		case len(isDownloading) >= maxDownloadCount:
			return
		case e.stage != stageEnrolled || isDownloading[e.enrollment.Grant.Site]:
		case s.snapshot.version != nil && s.snapshot.version.HasEnrolled(e.enrollment):
			e.startDownload(now, s.snapshot.download)
			isDownloading[e.enrollment.Grant.Site] = true
		case s.options.Plane.GetSnapshotEncoder() == nil:
			e.fail(newResponse(StatusBlocked, "the enrollment has committed, but this hub has no signed version with its key"))
		}
	}
}

func (e *session) startDownload(now mesh.Time, download []byte) {
	e.stage, e.download = stageDownloading, download
	e.deadline = now.Add(downloadGraceTime + time.Duration(8*float64(len(download))/float64(minDownloadRate)*float64(time.Second)))
	e.lateResponse = newResponse(StatusBlocked, fmt.Sprintf("the download was slower than %v", minDownloadRate))
}

// listDownloads returns the names of the sites that have a download, which is at most one each, and the size of the distinct ones.
func (s *Server) listDownloads() (isDownloading map[string]bool, retainedBytes int) {
	isDownloading, isCounted := map[string]bool{}, map[*byte]bool{}
	for _, e := range s.sessions {
		if e.stage != stageDownloading {
			continue
		}
		if isDownloading[e.enrollment.Grant.Site] = true; !isCounted[&e.download[0]] {
			isCounted[&e.download[0]] = true
			retainedBytes += len(e.download)
		}
	}
	return isDownloading, retainedBytes
}

func (s *Server) encodeSnapshot(now mesh.Time) {
	next, encode := snapshotCache{version: s.options.Plane.Config()}, s.options.Plane.GetSnapshotEncoder()
	if now < s.snapshot.nextTime || encode == nil {
		return
	}
	s.snapshot.nextTime = mesh.Never
	s.options.Executor.Submit(func() error {
		next.download = CompressDownload(encode())
		return nil
	}, func(now mesh.Time, _ error) {
		next.nextTime = now.Add(snapshotInterval)
		s.snapshot = next
	})
}

func (s *Server) sendChunks(e *session, indexes []uint32) {
	chunkCount := uint32((len(e.download) + ChunkSize - 1) / ChunkSize)
	for _, index := range indexes {
		if index < chunkCount {
			chunk := e.download[index*ChunkSize : min(int(index+1)*ChunkSize, len(e.download))]
			s.sendPacket(e, e.channel.sealMessage(encodeMessage(Response{Status: StatusEnrolled, ChunkCount: chunkCount, ChunkIndex: index, Chunk: chunk})))
		}
	}
}

func (s *Server) admitChunks(now mesh.Time, index mesh.UplinkIndex, count int) bool {
	uplink := s.options.Plane.Config().Site(s.options.Site).Uplink(index)
	if uplink == nil {
		return false
	}
	limit := rate.Limit(min(chunkCapacityShare*float64(uplink.Capacity), float64(maxChunkRate)) / (8 * wire.MaxPacketSize))
	if s.chunkLimiters[index] == nil || s.chunkLimiters[index].Limit() != limit {
		s.chunkLimiters[index] = rate.NewLimiter(limit, maxChunkBurst)
	}
	return s.chunkLimiters[index].AllowN(convertTime(now), count)
}

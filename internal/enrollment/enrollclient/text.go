package enrollclient

import (
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// The text form of a token is TokenPrefix, then in base 32: the length of its data (2), that data, and the CRC-32 of both.
// Mail programs, terminals and spreadsheets wrap, quote and surround it. So it has only letters and digits, and states its own end.
const (
	TokenPrefix = "pmtok1_"
	// MaxTextSize bounds the text that holds a token. A typical token takes about 1,200 bytes.
	MaxTextSize = 1 << 20

	alphabet   = "abcdefghijklmnopqrstuvwxyz234567"
	lengthSize = 2
	// blockDigitCount is the least number of digits that encode whole bytes.
	blockDigitCount = 8
)

var textEncoding = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

var errDamagedToken = errors.New("the token is incomplete or mistyped: its checksum does not match; copy it again")

func encodeText(data []byte) string {
	data = append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...)
	return TokenPrefix + textEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// decodeText ignores case, the text around the token, and each character within it that is no digit of base 32.
func decodeText(text []byte) ([]byte, error) {
	if len(text) > MaxTextSize {
		return nil, fmt.Errorf("the text exceeds the maximum of %d bytes, expected one token", MaxTextSize)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, fmt.Errorf("decode the token's text: %w", err)
	}
	parts := strings.Split(strings.ToLower(string(text)), TokenPrefix)
	if len(parts) != 2 {
		return nil, fmt.Errorf("found %d tokens, expected one %s... value that 'pathmesh site token' prints for this site", len(parts)-1, TokenPrefix)
	}
	digits := strings.Map(func(character rune) rune {
		if strings.ContainsRune(alphabet, character) {
			return character
		}
		return -1
	}, parts[1])
	start, err := textEncoding.DecodeString(digits[:min(len(digits), blockDigitCount)])
	if err != nil || len(start) < lengthSize {
		return nil, errDamagedToken
	}
	end := lengthSize + int(binary.BigEndian.Uint16(start))
	digits = digits[:min(len(digits), textEncoding.EncodedLen(end+crc32.Size))]
	data, err := textEncoding.DecodeString(digits)
	if err != nil || len(data) < end || encodeText(data[lengthSize:end]) != TokenPrefix+digits {
		return nil, errDamagedToken
	}
	return data[lengthSize:end], nil
}

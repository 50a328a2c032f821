package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
)

// KeyPrefix starts every key of a load, followed by the account's number and "}/".
// It keeps the load away from an application's records.
const KeyPrefix = "{bench:"

const (
	// InitialBalance outlasts any run, so only deliberate overdrafts are declined.
	InitialBalance = 1_000_000_000_000
	overdraft      = 1000 * InitialBalance
	maxAmount      = 100
	// rankMultiplier is a prime above maxKeyCount, so it permutes the ranks.
	rankMultiplier = 2654435761
)

// dataset names the keys of an account, which is known by its popularity rank.
type dataset struct {
	firstKey, keyCount uint64
	// runID is random. It keeps the holds and tokens of different runs apart.
	runID uint64
}

func (d *dataset) getAccountNumber(rank uint32) uint64 {
	return d.firstKey + (uint64(rank)+1)*rankMultiplier%d.keyCount
}

func (d *dataset) appendPrefix(key []byte, rank uint32, suffix string) []byte {
	key = strconv.AppendUint(append(key, KeyPrefix...), d.getAccountNumber(rank), 10)
	return append(append(key, "}/"...), suffix...)
}

func (d *dataset) appendBalanceKey(key []byte, rank uint32) []byte {
	return d.appendPrefix(key, rank, "balance")
}

func (d *dataset) appendHoldKey(key []byte, rank, number uint32) []byte {
	key = appendHex(d.appendPrefix(key, rank, "hold/"), d.runID, 6)
	return strconv.AppendUint(append(key, '-'), uint64(number), 10)
}

func (d *dataset) appendTokenKey(key []byte, rank uint32, stamp uint64) []byte {
	return appendHex(d.appendPrefix(key, rank, "token/"), stamp, 8)
}

func (d *dataset) appendReceiptKey(key []byte, rank uint32, stamp uint64) []byte {
	return appendHex(d.appendPrefix(key, rank, "receipt/"), stamp, 8)
}

func (d *dataset) appendRecordPrefix(key []byte, rank uint32) []byte {
	return d.appendPrefix(key, rank, "record/")
}

func (d *dataset) appendRecordKey(key []byte, rank uint32, index int) []byte {
	return appendRecordSuffix(d.appendRecordPrefix(key, rank), index)
}

func appendRecordSuffix(prefix []byte, index int) []byte { return appendHex(prefix, uint64(index), 1) }

func (d *dataset) getRecordStamp(rank uint32, index int) uint64 {
	return mixBits(d.getAccountNumber(rank)<<8 | uint64(index))
}

func appendHex(text []byte, number uint64, byteCount int) []byte {
	var raw [8]byte
	binary.LittleEndian.PutUint64(raw[:], number)
	return hex.AppendEncode(text, raw[:byteCount])
}

// mixBits is the SplitMix64 step, a permutation of the 64-bit integers.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// fillValue returns size incompressible bytes that stamp determines, so that the
// model keeps 8 bytes per value. It reuses buffer.
func fillValue(buffer []byte, stamp uint64, size int) []byte {
	buffer = slices.Grow(buffer[:0], size+7)
	for len(buffer) < size {
		buffer = binary.LittleEndian.AppendUint64(buffer, mixBits(stamp+uint64(len(buffer))))
	}
	return buffer[:size]
}

// matchValue reports whether value equals the result of fillValue.
func matchValue(value []byte, stamp uint64, size int) bool {
	if len(value) != size {
		return false
	}
	offset := 0
	for ; offset+8 <= size; offset += 8 {
		if binary.LittleEndian.Uint64(value[offset:]) != mixBits(stamp+uint64(offset)) {
			return false
		}
	}
	var last [8]byte
	binary.LittleEndian.PutUint64(last[:], mixBits(stamp+uint64(offset)))
	return bytes.HasPrefix(last[:], value[offset:])
}

// getAmount derives an amount of 1 to maxAmount from a stamp.
func getAmount(stamp uint64) int64 { return int64(stamp>>8%maxAmount) + 1 }

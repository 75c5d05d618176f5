package value

import (
	"net/netip"
	"strconv"
	"strings"
)

// NewInetKey returns the key of an Inet or a Cidr. PostgreSQL orders these by
// family, network, mask length and host, so the key is:
//
//	address length | network address | mask length | address, unless it equals the network address
func NewInetKey(prefix netip.Prefix) Key {
	var buffer [MaxInetKeyBytes]byte
	return Key(AppendInetKey(buffer[:0], prefix))
}

// MaxInetKeyBytes is the length of the key of an IPv6 address with a mask.
const MaxInetKeyBytes = 2 + 2*16

// AppendInetKey appends the result of NewInetKey.
func AppendInetKey(key []byte, prefix netip.Prefix) []byte {
	network := prefix.Masked().Addr()
	key = append(key, byte(network.BitLen()/8))
	key, _ = network.AppendBinary(key) // Appending an address never fails.
	key = append(key, byte(prefix.Bits()))
	if prefix.Addr() != network {
		key, _ = prefix.Addr().AppendBinary(key)
	}
	return key
}

// Inet is the inverse of NewInetKey. For another key, the result is not valid or has another key.
func (k Key) Inet() netip.Prefix {
	if k == "" || len(k) < int(k[0])+2 {
		return netip.Prefix{}
	}
	length := int(k[0])
	encoded := k[length+2:]
	if encoded == "" {
		encoded = k[1 : length+1]
	}
	address, _ := netip.AddrFromSlice([]byte(encoded))
	return netip.PrefixFrom(address, int(k[length+1]))
}

// ParseInet reads an address with an optional mask length. Like PostgreSQL, it
// accepts leading zeros, and an IPv4 network without the octets that its mask excludes.
func ParseInet(text string) (prefix netip.Prefix, isValid bool) {
	addressText, maskText, hasMask := strings.Cut(text, "/")
	address, err := netip.ParseAddr(addressText)
	octetCount := address.BitLen() / 8
	if err != nil {
		address, octetCount = parseIPv4Octets(addressText)
	}
	maskLength := uint64(address.BitLen())
	if hasMask {
		if maskLength, err = strconv.ParseUint(maskText, 10, 8); err != nil {
			return netip.Prefix{}, false
		}
	}
	prefix = netip.PrefixFrom(address, int(maskLength))
	return prefix, prefix.IsValid() && address.Zone() == "" && prefix.Bits()/8 <= octetCount
}

// parseIPv4Octets reads one to four decimal octets. It returns the zero Addr for any other text.
func parseIPv4Octets(text string) (_ netip.Addr, octetCount int) {
	var octets [4]byte
	for digits := range strings.SplitSeq(text, ".") {
		octet, err := strconv.ParseUint(digits, 10, 8)
		if err != nil || octetCount == len(octets) {
			return netip.Addr{}, 0
		}
		octets[octetCount] = byte(octet)
		octetCount++
	}
	return netip.AddrFrom4(octets), octetCount
}

// FormatAddress returns an address as PostgreSQL prints it, which differs from
// package netip for the IPv4-compatible addresses ::a.b.c.d.
func FormatAddress(address netip.Addr) string {
	if octets := address.As16(); address.Is6() && [12]byte(octets[:]) == [12]byte{} && octets[12]|octets[13] != 0 {
		return "::" + netip.AddrFrom4([4]byte(octets[12:])).String()
	}
	return address.String()
}

func formatInet(prefix netip.Prefix, isCidr bool) string {
	if prefix.IsSingleIP() && !isCidr {
		return FormatAddress(prefix.Addr())
	}
	return FormatAddress(prefix.Addr()) + "/" + strconv.Itoa(prefix.Bits())
}

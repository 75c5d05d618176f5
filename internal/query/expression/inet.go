package expression

import (
	"net/netip"

	"github.com/shardstat/shardstat/internal/model/value"
)

func (d Datum) getInet() netip.Prefix { return d.getKey().Inet() }

func newInet(prefix netip.Prefix) Datum { return newText(value.NewInetKey(prefix)) }

func (l library) addInetFunctions() {
	inet := value.Inet
	l.addFactory("network", signature{inet, value.Cidr}, neverFails, newNetworkFunction)
	l.addTotalFunction("host", signature{inet, value.Text}, func(arguments []Datum) Datum {
		return newText(value.FormatAddress(arguments[0].getInet().Addr()))
	})
	l.addTotalFunction("masklen", signature{inet, value.Integer}, func(arguments []Datum) Datum { return newNumber(int64(arguments[0].getInet().Bits())) })
	l.addTotalFunction("family", signature{inet, value.Integer}, func(arguments []Datum) Datum {
		return newNumber(4 + 2*value.EncodeBoolean(arguments[0].getInet().Addr().Is6()))
	})
	l.addTotalFunction("broadcast", signature{inet, inet}, func(arguments []Datum) Datum {
		prefix := arguments[0].getInet()
		return newInet(netip.PrefixFrom(FindLastAddress(prefix), prefix.Bits()))
	})
	l.addTotalFunction("netmask", signature{inet, inet}, func(arguments []Datum) Datum {
		prefix := arguments[0].getInet()
		ones := FindLastAddress(netip.PrefixFrom(prefix.Addr(), 0))
		return newInet(netip.PrefixFrom(netip.PrefixFrom(ones, prefix.Bits()).Masked().Addr(), ones.BitLen()))
	})
	l.addFactory("set_masklen", signature{inet, value.Integer, inet}, 0, newMaskSetter)
	l.addFactory("set_masklen", signature{value.Cidr, value.Integer, value.Cidr}, 0, newMaskSetter)
	for name, acceptsMasks := range map[string]func(left, right int) bool{
		"<<": func(left, right int) bool { return left > right }, "<<=": func(left, right int) bool { return left >= right },
		">>": func(left, right int) bool { return left < right }, ">>=": func(left, right int) bool { return left <= right },
		"&&": func(int, int) bool { return true },
	} {
		l.addTotalFunction(name, signature{inet, inet, value.Boolean}, func(arguments []Datum) Datum {
			left, right := arguments[0].getInet(), arguments[1].getInet()
			return newBoolean(acceptsMasks(left.Bits(), right.Bits()) && left.Overlaps(right))
		})
	}
}

func newNetworkFunction(callSite) implementation {
	var keys keyArena
	return func(arguments []Datum) (Datum, error) { return keys.newInet(arguments[0].getInet().Masked()), nil }
}

// FindLastAddress returns the last address of a network.
func FindLastAddress(network netip.Prefix) netip.Addr {
	octets := network.Addr().AsSlice()
	for index := range octets {
		octets[index] |= 0xff >> min(max(network.Bits()-8*index, 0), 8)
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

func newMaskSetter(site callSite) implementation {
	var keys keyArena
	return func(arguments []Datum) (Datum, error) {
		address, maskLength := arguments[0].getInet().Addr(), int(arguments[1].Number)
		if maskLength == -1 {
			maskLength = address.BitLen()
		}
		switch prefix := netip.PrefixFrom(address, maskLength); {
		case !prefix.IsValid():
			return Datum{}, newInvalidError("invalid mask length %d for address %s", maskLength, address)
		case site.Type == value.Cidr:
			return keys.newInet(prefix.Masked()), nil
		default:
			return keys.newInet(prefix), nil
		}
	}
}

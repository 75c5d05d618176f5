package workload

import (
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	clientsPerPop  = 30_000_000
	userAgentCount = 20_000
	asnCount       = 30_000
	// The code of an IPv4 address is its 32 bits. That of an IPv6 address is ipv6Flag and the 48 bits that vary.
	ipv6Flag = 1 << 48
)

var (
	countries = strings.Fields("US DE GB IN BR JP FR CA AU NL ES IT MX KR ID PL SE TR SG ZA AR CH VN TH PH NG EG CO CL NO DK FI IE PT AT BE CZ RO NZ IL")
	methods   = []string{"GET", "POST", "HEAD"}
	platforms = [4]string{"Windows NT 10.0; Win64; x64", "Macintosh; Intel Mac OS X 10_15_7", "Linux; Android 15; K", "X11; Linux x86_64"}
)

// clientModel holds the distributions of the columns that a CDNTable lacks.
type clientModel struct {
	clientSampler, asnSampler, countrySampler, userAgentSampler *zipfSampler
	// ttfbQuantiles is indexed by the cache status.
	ttfbQuantiles [3][]int64
}

func newClientModel() *clientModel {
	model := &clientModel{
		clientSampler:    newPowerLawSampler(clientsPerPop, 0.6),
		asnSampler:       newPowerLawSampler(asnCount, 1.1),
		countrySampler:   newPowerLawSampler(len(countries), 1.01),
		userAgentSampler: newPowerLawSampler(userAgentCount, 1.1),
	}
	for cacheStatus, logMean := range [...]float64{cacheHit: 0.7, cacheMiss: 4.3, cacheExpired: 4} {
		model.ttfbQuantiles[cacheStatus] = newLogNormalQuantiles(logMean+math.Log(doubleScale), 0.9)
	}
	return model
}

func listClientColumns() []Column {
	return []Column{
		newNumberColumn(TTFBColumn, "ttfb", value.Double),
		newTextColumn(ClientIPColumn, "client_ip", appendClientIP, parseClientIP),
		newNumberColumn(ASNColumn, "asn", value.Bigint),
		newEnumeratedColumn(CountryColumn, "country", countries),
		newEnumeratedColumn(MethodColumn, "method", methods),
		newEnumeratedColumn(UserAgentColumn, "user_agent", listTexts(userAgentCount, func(index int) string {
			return fmt.Sprintf("Mozilla/5.0 (%s) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.%d.%d Safari/537.36",
				platforms[index%4], 150-index/4%40, 6000+index/160, scramble(uint64(index))%200)
		})),
		newTextColumn(RequestIDColumn, "request_id",
			func(buffer []byte, code int64) []byte { return appendHex(buffer, uint64(code), 16) },
			func(text string) int64 { return int64(parseHex(text, 16)) }),
	}
}

func (d *Dataset) fillClientColumns(records *Records, shard, startRow int) {
	model, seed := d.requestLog.clients, d.getColumnSeed(shard, customerStream)
	for index, pop := range records[PopColumn] {
		random := drawBits(seed, uint64(startRow+index))
		client := drawBits(scramble(d.Spec.Seed+1), uint64(pop)<<32|model.clientSampler.drawRank(drawBits(random, 1)))
		address := int64(client >> 32)
		if client%5 == 0 {
			address = ipv6Flag | int64(client>>16)
		}
		records[TTFBColumn][index] = drawFromQuantiles(model.ttfbQuantiles[records[CacheStatusColumn][index]], drawBits(random, 2))
		if records[ClientIPColumn][index] = address; d.Spec.Table != WideTable {
			continue
		}
		method := int64(0)
		if percent := random % 100; percent < 6 {
			method = 1 + int64(percent/4)
		}
		records[MethodColumn][index], records[RequestIDColumn][index] = method, int64(random)
		records[ASNColumn][index] = int64(1 + scramble(1+model.asnSampler.drawRank(drawBits(client, 1)))%400_000)
		records[CountryColumn][index] = (pop + int64(model.countrySampler.drawRank(drawBits(client, 2)))) % int64(len(countries))
		records[UserAgentColumn][index] = int64(model.userAgentSampler.drawRank(drawBits(client, 3)))
	}
}

func appendClientIP(buffer []byte, code int64) []byte {
	if code&ipv6Flag == 0 {
		return netip.AddrFrom4([4]byte{byte(code >> 24), byte(code >> 16), byte(code >> 8), byte(code)}).AppendTo(buffer)
	}
	buffer = append(buffer, "2a02"...)
	for shift := 32; shift >= 0; shift -= 16 {
		buffer = appendHex(append(buffer, ':'), uint64(code>>shift), 4)
	}
	return append(buffer, "::1"...)
}

func parseClientIP(text string) (code int64) {
	if groups, isIPv6 := strings.CutPrefix(text, "2a02:"); isIPv6 {
		return ipv6Flag | int64(parseHex(strings.ReplaceAll(groups, ":", ""), 12))
	}
	for part := range strings.SplitSeq(text, ".") {
		octet, _ := strconv.ParseUint(part, 10, 8)
		code = int64(uint32(code<<8) | uint32(octet))
	}
	return code
}

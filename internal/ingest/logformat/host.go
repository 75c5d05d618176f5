package logformat

import (
	"bytes"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
)

const customerColumn = "customer"

// vendorHostFields are the names of the requested host in the logs of nginx, Fastly, CloudFront, IIS, Cloudflare, Akamai, Azure, Caddy and Traefik.
var vendorHostFields = []string{
	hostHeaderField, fastlyHostField, "cs-host", "cs(Host)", "x-host-header", "ClientRequestHost", "reqHost", "properties.hostName", "request.host", "RequestHost",
	"RequestAddr", "http_x_forwarded_host", "ssl_server_name", "ssl_tls_sni",
}

// genericHostFields name the requested host in the JSON of nginx, Envoy and Elastic's schema, but anything in that of other programs.
var genericHostFields = append([]string{"vhost", "authority", ":authority", "url.domain"}, hostFields...)

// isHostField reports whether field, which fills column, is the requested host. In JSON
// that is not a vendor's, a field named "host" may be anything, unless it is the customer.
func (b *binder) isHostField(field string, column schema.Column) bool {
	return findName(vendorHostFields, field) >= 0 || (findName(genericHostFields, field) >= 0 && (b.aliases != nil || column.Name == customerColumn))
}

// CanonicalizeHost returns the spelling of host that the log formats store: ASCII letters in lower case, without
// a port and without trailing dots. An IPv6 address keeps its brackets, or its lack of them. It is idempotent.
// A port alone, which nginx logs as $host:$server_port if a request has no host, gives the empty text.
func CanonicalizeHost(host string) string {
	return string(canonicalizeHost([]byte(host)))
}

// canonicalizeHost does not modify host, and allocates only if it has an upper-case letter.
func canonicalizeHost(host []byte) []byte {
	if isCanonicalName(host) {
		return host
	}
	name := bytes.TrimRight(host, ".")
	colon := bytes.LastIndexByte(name, ':')
	if colon >= 0 && countDigits(name[colon+1:]) == len(name)-colon-1 && (bytes.IndexByte(name, ':') == colon || name[colon-1] == ']') {
		if colon == 0 {
			return nil
		}
		if withoutPort := bytes.TrimRight(name[:colon], "."); len(withoutPort) > 0 {
			name = withoutPort
		}
	}
	if len(name) == 0 {
		return host
	}
	if !slices.ContainsFunc(name, isUpperCase) {
		return name
	}
	name = slices.Clone(name)
	for index, character := range name {
		if isUpperCase(character) {
			name[index] = character | 0x20
		}
	}
	return name
}

// isCanonicalName is the fast path of canonicalizeHost. In ASCII, the colon and the upper-case letters are all between ':' and 'Z'.
func isCanonicalName(host []byte) bool {
	for _, character := range host {
		if character-':' <= 'Z'-':' {
			return false
		}
	}
	return len(host) == 0 || host[len(host)-1] != '.'
}

func isUpperCase(character byte) bool { return character-'A' < 26 }

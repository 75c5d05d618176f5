package calendar

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// database is the IANA zone database, which is in the public domain. It is the only
// one that a node reads, because the databases of two hosts can differ. To update it,
// copy $GOROOT/lib/time/zoneinfo.zip and set databaseRelease to DATA in update.bash beside it.
//
//go:embed zoneinfo.zip
var database string

const databaseRelease = "2025c"

// loadedZones maps a lowercase zone name to its Zone.
var loadedZones sync.Map

// LoadZone returns the zone with the given IANA name, in any letter case, or with a fixed offset such as GMT-02:00. The empty name is UTC.
func LoadZone(name string) (Zone, error) {
	key := strings.ToLower(name)
	if key == "" || key == "utc" {
		return Zone{}, nil
	}
	if zone, isFixed := parseFixedZone(name); isFixed {
		return zone, nil
	}
	zone, found := loadedZones.Load(key)
	if !found {
		loaded, err := readZone(name)
		if err != nil {
			return Zone{}, err
		}
		zone, _ = loadedZones.LoadOrStore(key, loaded)
	}
	return zone.(Zone), nil
}

// LoadIANAZone is LoadZone without fixed offsets other than zero.
func LoadIANAZone(name string) (Zone, error) {
	if err := CheckNoFixedOffset(name); err != nil {
		return Zone{}, err
	}
	return LoadZone(name)
}

// CheckNoFixedOffset refuses a name such as GMT+02:00, which only a PostgreSQL client expects to lie west of Greenwich.
func CheckNoFixedOffset(name string) error {
	if fixedZonePattern.MatchString(name) && !strings.HasSuffix(name, "00:00") { // The sign of a zero offset has no effect.
		return errcode.New(errcode.InvalidInput,
			"the sign of time zone %q is ambiguous: expected an IANA name such as Europe/Athens, or Etc/GMT-2 for 2 hours ahead of UTC", name)
	}
	return nil
}

// fixedZonePattern is the form in which Java clients name their zone. A user who types UTC+3
// rarely expects the sign that POSIX gives it, so the shorter forms are refused.
var fixedZonePattern = regexp.MustCompile(`^(?i:GMT)([+-](?:0[0-9]|1[0-5])):([0-5][0-9])$`)

// parseFixedZone follows POSIX, as PostgreSQL does: a positive offset lies west of Greenwich.
func parseFixedZone(name string) (Zone, bool) {
	parts := fixedZonePattern.FindStringSubmatch(name)
	if parts == nil {
		return Zone{}, false
	}
	offset, _ := time.ParseDuration(parts[1] + "h" + parts[2] + "m")
	return Zone{location: time.FixedZone(strings.ToUpper(name), -int(offset.Seconds()))}, true
}

func readZone(name string) (Zone, error) {
	archive, err := zip.NewReader(strings.NewReader(database), int64(len(database)))
	if err != nil {
		return Zone{}, fmt.Errorf("open zone database: %w", err)
	}
	for _, file := range archive.File {
		if strings.EqualFold(file.Name, name) {
			rules, err := fs.ReadFile(archive, file.Name)
			if err != nil {
				return Zone{}, fmt.Errorf("read zone %q: %w", file.Name, err)
			}
			location, err := time.LoadLocationFromTZData(file.Name, rules)
			return Zone{location: location, checksum: file.CRC32}, err
		}
	}
	return Zone{}, errcode.New(errcode.InvalidInput,
		"time zone %q not recognized: expected an IANA name such as UTC or America/New_York", name)
}

// ZoneReference names a zone and the version of its rules in a plan. The zero ZoneReference is UTC.
type ZoneReference struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	Checksum uint32
}

// GetReference returns the reference that another node resolves to the same rules, or refuses.
func (z Zone) GetReference() ZoneReference {
	if z.location == nil {
		return ZoneReference{}
	}
	return ZoneReference{Name: z.String(), Checksum: z.checksum}
}

// LoadZone returns the zone, unless this node's rules for it differ, as they can during an upgrade.
func (r ZoneReference) LoadZone() (Zone, error) {
	zone, err := LoadZone(r.Name)
	if err == nil && zone.checksum != r.Checksum {
		return Zone{}, errcode.New(errcode.Unsupported, "the rules of time zone %q have checksum %08x on the coordinator and %08x on a worker "+
			"with zone database %s: upgrade all nodes to one release", r.Name, r.Checksum, zone.checksum, databaseRelease)
	}
	return zone, err
}

package recorder

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	bucketName = "history"
	// listingPageSize is below that of S3, so that the bucket changes between the pages of a listing.
	listingPageSize = 50
)

type bucketObject struct {
	content      string
	modifiedTime time.Time
}

func (o bucketObject) formatETag() string {
	return fmt.Sprintf(`"%x-%d"`, crc32.ChecksumIEEE([]byte(o.content)), len(o.content))
}

// bucketServer serves S3's ListObjectsV2 and GetObject for one bucket, whose keys need no escaping. It is safe for concurrent use.
type bucketServer struct {
	mu          sync.Mutex
	objectByKey map[string]bucketObject
}

// appendToObject creates the object with a header, or overwrites it with a longer version.
func (s *bucketServer) appendToObject(key, lines string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objectByKey[key] = bucketObject{content: cmp.Or(s.objectByKey[key].content, csvHeader) + lines, modifiedTime: time.Now().UTC()}
}

func (s *bucketServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.mu.Lock()
	objectByKey := maps.Clone(s.objectByKey) // A paused loader must not block the others.
	s.mu.Unlock()
	if key := strings.TrimPrefix(request.URL.Path, "/"+bucketName+"/"); key != "" {
		object := objectByKey[key]
		response.Header().Set("ETag", object.formatETag())
		http.ServeContent(response, request, "", object.modifiedTime, strings.NewReader(object.content))
		return
	}
	afterKey := cmp.Or(request.FormValue("continuation-token"), request.FormValue("start-after"))
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(objectByKey)), func(key string) bool { return key <= afterKey })
	fmt.Fprint(response, "<ListBucketResult>")
	if len(keys) > listingPageSize {
		keys = keys[:listingPageSize]
		fmt.Fprintf(response, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", keys[len(keys)-1])
	}
	for _, key := range keys {
		object := objectByKey[key]
		fmt.Fprintf(response, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size><LastModified>%s</LastModified></Contents>",
			key, object.formatETag(), len(object.content), object.modifiedTime.Format(time.RFC3339))
	}
	fmt.Fprint(response, "</ListBucketResult>")
}

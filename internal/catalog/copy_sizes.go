package catalog

import (
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// CopySizes has the bytes that a copy of each extent takes on a disk. The catalog records only the size before compression.
type CopySizes map[snapshot.ExtentID]int64

// ListCopySizesProcedure asks a worker for the sizes of its copies.
var ListCopySizesProcedure = rpc.Procedure[struct{}, CopySizes]{Method: 78, Lane: rpc.Bulk}

// MeasureCopiesProcedure asks a worker how many bytes a repair would download from it for each of some extents. The reply omits those without a copy.
var MeasureCopiesProcedure = rpc.Procedure[[]snapshot.ExtentID, CopySizes]{Method: 79, Lane: rpc.Bulk}

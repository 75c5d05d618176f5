package loadtag

// LegacyRetractionSuffix follows the ID of a load that release 0.1.0 or 0.2.0 has retracted or replaced, in the list of
// retracted loads. Nothing else is known about such a load. The ID itself stays usable, as it did in those releases.
const LegacyRetractionSuffix = "-legacy"

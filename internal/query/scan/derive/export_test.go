package derive

const EvaluationsPerChunk = evaluationsPerChunk

# Extends the times of two reports that differ only in --month-days to a month of 31 days, along a straight line.
# A negative slope is noise, and counts as 0.
# Usage: jq -srf bench/extrapolate.jq SHORTER_REPORT LONGER_REPORT
. as [$short, $long]
| def extrapolate(figure): (.[1] | figure) as $last
    | (($last - (.[0] | figure)) / ($long.month_days - $short.month_days)) as $slope
    | "\($last | round) + \($slope | round)/day = \($last + ([$slope, 0] | max) * (31 - $long.month_days) | round)";
  "ms at \($long.month_days) days + slope from \($short.month_days) days = extrapolated to 31 days",
  ([$short.sets, $long.sets] | transpose[] | [
    .[1].name,
    (select(any(.[]; .failed_queries)) | "WITHOUT ITS FAILED QUERIES"),
    "p50 \(extrapolate(.latency_ms.p50))", "CPU p50 \(extrapolate(.worker_cpu_ms.p50))",
    (select(.[1].classes) | "p99 \(extrapolate(.latency_ms.p99))", "CPU p99 \(extrapolate(.worker_cpu_ms.p99))")
  ] | join("; "))

# Preloading the newest day

Each query has new bounds, so it read several pages of each segment for the first time, one after the other. A background job of the
store now caches the sections that queries use as a whole, in all segments and copies of the newest day.

# A hot writer that was alone in its zone stored every batch in one zone

- **Found by:** A model tester of the core under faults.
- **How it showed:** Without a fault, 99 of 100 batches had both copies in the other zone, and their extents were sealed and moved every 5 s.
- **Cause:** A stripe avoided its writer even if that was the only worker of a second zone.
- **Fix:** The zone ranks first. `TestPlacementObeysConstraints` had required the old order, and now requires this one.
- **Test:** `TestStripeOfAWriterThatIsAloneInItsZoneHasTwoZones`.
- **Cost:** Such a writer holds a copy of all its stripes.

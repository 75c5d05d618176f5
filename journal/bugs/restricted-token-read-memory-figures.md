# A token with a row condition read the coordinator's memory figures

- **Found by:** a model tester of clients.
- **How it showed:** A refusal named the memory in use, which included another customer's result.
- **Cause:** Only the errors of a plan were redacted, not those of reservations, admission or the node's health.
- **Fix:** HTTP responses, export trailers and PostgreSQL errors pass one function. It lets through only the codes of a request's own faults, so a new kind of error is hidden by default.
- **Test:** `TestRowConditionHidesTheMemoryOfTheCoordinator`.
- **Cost:** Such a token also gets no details of a timeout or of an unavailable catalog.

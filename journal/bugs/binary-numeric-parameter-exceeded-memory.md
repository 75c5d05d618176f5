# A binary numeric parameter exceeded the memory

- **Found by:** a model tester.
- **How it showed:** An array of 1.26 MB passed 1 GiB with `--memory 512MiB`.
- **Cause:** Each element of 10 bytes became a text of up to 131,072 digits before the binder refused it, and the reservation followed the binary size.
- **Fix:** The weight and the scale are checked before the conversion, and the reservation includes the digits that they imply.
- **Test:** `TestBinaryNumericArrayStaysWithinItsReservation`.
- **Cost:** One more pass over a binary array of numerics.

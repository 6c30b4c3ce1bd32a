# A vendor's speeds came late

Found by a tester, a model. They took 30 s in a large region.

- **Cause:** They were held back as small changes.
- **Fix:** A changed file's segments pass at once, and no reseal claims such a file.
- **Test:** `LargeRegion.AVendorsSpeedsComeAndGoWithTheirFile`.
- **Cost:** An override that comes with a vendor's file waits for a whole seal.

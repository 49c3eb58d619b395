# Bug 353: a loss of power could leave a database that does not open

**Fixed.** It was first met in [the faster design](the-faster-design.md), by a test that cuts the power before every write.

## Cause
Pebble 2.1 writes a new catalog at each opening, and whenever the old one has grown too long. It then makes a marker that names the new catalog, removes the old marker, and only then syncs the folder.
A file system that reorders a folder's changes may keep any of the three without the one before. Every host and relay was exposed, at every start, so one loss of power could strike all replicas of a group.

## Fix
The folder is synced before a marker is made, and before one is removed (`platform/database/markers.go`). That is two more syncs for each new catalog.

The faster design synced only before a marker is made, and we first meant to take that as it was. But Pebble's simulated disk never keeps a removal that is not synced, so no test could show the second case.
There the old marker is gone and the new one is lost, and the database opens **empty**, with its old files put aside.

| Of 40 simulated disks, those that lost the database | Cut after the new marker is made | Cut after the old marker is removed |
|---|---|---|
| Before | 10 | 26 |
| A sync before a marker is made | 0 | 21 |
| And before one is removed | 0 | 0 |

`TestADatabaseOpensThoughPowerFailsAsItsCatalogIsRenewed` gives those figures. It applies the removal to the simulated disks itself. Neither case was shown on a real file system.

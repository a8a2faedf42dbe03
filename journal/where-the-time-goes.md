# Where the time goes

**The question for separate machines:** in `consortium` at full size, which phase of a lease and of a round takes the time, what does it wait for, and how far is that from what
the machines' links, disks and cores allow, before and after the loss of the leader's zone? Loopback has no link to fill, and one machine cannot lose a third of its disks and network.

Three central machines [did not survive that loss](full-size.md#three-machines-and-nine) in any earlier run, so they may give no complete phases after it. Nine did. The smallest cluster that
gives both tables has both centres, each with a driver and 14 machines for the 40 sites, because more than three gateways fill a disk.

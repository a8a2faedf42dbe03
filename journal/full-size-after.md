# The centre at full size, after the changes for speed and overload

**The questions for separate machines.** Do three coordinators now carry `national` at 9,500 updates a second through the restart that [collapsed them](where-the-time-goes-national.md), and five 12,600?
Do three central machines with links of 2 Gbit/s keep their quorum, their gateways' boxes and a publish lag of 10 s when `consortium` loses a zone?
One machine carries neither fleet, and has no link to fill. The smallest clusters are those of the earlier tables: 34 machines of 8 cores for `national`, and 18 for `consortium`.

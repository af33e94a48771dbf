# Where the time goes at full size

## The question for separate machines

On one machine the collectors share the cores with the senders, and calls between them are free. Three things need separate machines: in which phase a query and a pass wait at 600 hosts, whether four collectors carry the healthy site, and whether 15 collectors answer a storm better than 8. The smallest cluster that answers this has two senders, one client and 15 collectors, of eight cores each.

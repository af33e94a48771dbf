# The limits of a whole site

## The question for separate machines

One machine of 32 cores is full with a healthy site of 600 hosts, so it cannot show what breaks beyond that. What breaks first with more hosts, more messages, more queries, an outage of the application, the loss of a centre, and expiry with an archive?
Does the cluster then refuse cleanly, and recover by itself? The smallest cluster that answers this has four senders, one client, eight collectors of eight cores, and a tiebreaker. The figures of the final code need one more, with two senders and up to 15 collectors.

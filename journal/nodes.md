# Changing nodes, and telling logs apart

**The list.** Each change is one Raft configuration record that holds the whole new list, so changes come one at a time and a
node that missed some needs only the last. Putting the list in batches would have touched the relay, its archive and Follow.
Instead every node keeps one question open at its relay, answered every 5 s if there is no news. With 300 hosts on a busy
machine, the first and the last of 304 nodes learned of a change 144 ms apart. We did not try 1,200.

**Sequencers get a new name with a new address.** Raft's id follows from the name. If an address could change in place, the
old process might live on behind a cut, and two nodes of one id could each make a quorum.

**A log has a name.** If every sequencer is wiped they begin a new log, whose positions mean something else. Polling for that
would be too late: a host's Follow is already open at the wiped relay when the new log begins. So the first record holds a
random number, each node writes it in its folder before it takes any data, and `wire` compares the two ends' numbers when a
call arrives and again when it is answered. That also keeps another network's folder out. It does not notice all sequencers
going back to older copies of the *same* log.

**Under load.** Hot pool at 5,000 tx/s for 40 s, with kill -9 and restart of all 19 nodes in turn, then a wiped leader, then a
replaced sequencer: 199,930 transactions, none failed, no mismatch, at most 109 ms between receipts. We have not run it at peak.

# A power-off is a crash

*This is about code that has gone. blockpool now serves a disk before its former owner is fenced (R23), and never cuts power. 8d779b3 is the last commit with
orders and roll calls.*

**The problem.** At 5d7203d the array's back end ran the fence agent on any host that had not given up its session within the
grace. It knew nothing of logs. Two scripts showed what that does, both at N=1 with no host failing. Two hosts that were paused
for 25 s were both powered off, each for the sake of its other disks, and a disk that only those two held lost an acknowledged
write. And when the volumes hung while the folder still answered, live hosts were powered off for writes that they couldn't end.
No test could see either: the simulator's array could fence, and torture's agent refused every host but the chosen victim.

The decision is now R20, in `crates/log/src/power_off` (7ca62e0), where the simulator runs it.

## Records that change between the test and the order

The test reads every record, and the order comes a second later. Meanwhile the suspect may wake and be given a log. Only the last
option was built; the others were rejected by reasoning, not by measurement.

1. Place the order only if no record at all has changed. When thousands of desktops power on, records change all the time,
   and a dead host's disks could wait until that is over.
2. Place a tentative order, test again, then confirm or withdraw it. That needs a third state, and someone to withdraw the
   tentative orders of dead issuers.
3. A swap that adds a segment also touches one key for each host that it relies on, and the order compares its own host's key.
   In the other direction, that swap compares the revision of the orders. It costs N+1 empty puts in a transaction that
   is made anyway.

The third also spares a watch. A host learns of orders when such a swap is refused, and reads them each second only while it
knows of one. A refusal is final, because every copy of the swap that is still on its way names the same old revision (R5).

## Other choices

- **The copies answer after the orders were read.** If the swap of the orders fails, the roll call is repeated. An older answer
  could be from a host whose whole order has come and gone since.
- **`status` is asked only when the test fails, and only if the configuration allows it.** A home-made agent may cut the power
  whatever it is asked. Asking first would also let a slow BMC use up the 5 s for which the evidence lasts.
- **A failed agent leaves its order standing,** since its command may have reached the switch. If the host then comes back, it
  can't take writes until the operator's word. Running the agent again would end the order unattended, but by powering off a
  host that answers.
- **The price** is a read of all records for each attempt, and at least one second of roll call on top of the grace.

## What the simulator found

- *A second issuer repeated a power-off that was already over.* Its swap failed, it saw no order, and it placed one on its old
  facts. On real machines that could hit a host that is booting. Placing an order now touches the host's key too.
- *A fence that succeeded was ignored* if its takeover had been abandoned, so a host that had just answered on the mount was
  powered off. The result now reaches the decision whoever asked.
- *A host that had just restarted was taken for no member,* because only its latest incarnation was looked for.
- *The agent was started while the suspect's answers lay in the same batch of events.* It now starts after the batch.

## Wrong guesses

- The first check demanded that every order ends. One for a dead host whose agent has failed rightly stands, if no disk waits.
- A planted bug that left out the comparison of the host's key was found in none of 15,000 seeds. It needs a host that takes a
  log without a word to the issuer, and a second order, within 5 s. It was removed, and a test against real etcd covers that
  comparison. A unit test checks that the issuer asks for it.
- With all kinds of fault mixed, `FailedAgentEndsOrder` lost a log in 4 of 10,000 seeds. With slower agents, and half the seeds
  given to nothing but silences on three or four hosts, it does so in 5 of 1,910.

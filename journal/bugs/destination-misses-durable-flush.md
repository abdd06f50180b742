# destination-misses-durable-flush

**Found** by a model that tested a record of clients' requests.

**How it showed.** A migration's destination was cut off while durable flush was switched on. Long afterwards it answered a flush at once, and a power cut lost the write.

**Cause.** A destination holds no log, so one message was all that told it of a switch.

**Fix.** An incoming token's flush first has its head confirmed, as a read does.

**Cost.** A round trip to the owner for each flush before the handover. It waits if reads do.

**Test.** `a_destination_that_has_missed_a_switch_flushes_by_it`, and the script of this name.

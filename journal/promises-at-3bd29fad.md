# The promises at 3bd29fad

A model that wrote none of the code recorded what clients sent and got back while hosts, etcd and the array failed, and checked that with a checker of its own.
In 31 runs, with 438,517 acknowledged writes, 982 migrations and 55 power cuts, no byte was wrong and no acknowledged write of a living disk was lost. 96 episodes of check/ held with seed 90127.

A promise counts as broken if any bug that was then known cites it. Many that held rest on one partial trial.

| Verdict | Promises of docs/promises.md |
|---|---|
| Broken | P1, P2, P3, P4, P5, P6, P9, P10, P18, P20, P22, P23, P24, P27, P28, P29, P30, P34, P35, P37, P38, P40, P42, P43, P44, P45, P46, P48, P49, P50, P51, P52, P54, P64, P71, P72, P73, P74, P75, P82, P83 |
| Held | P7, P8, P11, P12, P13, P14, P15, P16, P17, P19, P21, P25, P26, P31, P32, P33, P36, P39, P41, P47, P53, P55, P56, P57, P58, P59, P60, P61, P62, P63, P65, P66, P67, P68, P69, P70, P77, P78, P80 |
| Not checked | P76, P79, P81 |

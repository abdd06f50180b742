# Through QEMU's block layer

Every other instrument speaks NBD to the daemon itself. A guest's request first crosses a virtio queue and QEMU's block layer,
so those figures flatter us beside the rival that an operator has in mind: QEMU on a file in the page cache. The guide also
had no advice on iothreads.

## The instrument

KVM doesn't boot a guest on the development machine, and an emulated one would measure the emulator. So `run qemu` uses a
virtio driver in user space (the `blkio` crate) and `qemu-storage-daemon`, which has the same block layer but serves the queue
by vhost-user. It leaves out the VM's exits and interrupts, which both sides would pay. It replays a boot's reads with their
recorded gaps, because much of the cost is waking threads that a tight loop would keep awake.

## Figures

QEMU 10.0.2 on a 32-core EPYC that ran nothing else; the median of three runs and their range. The daemon's polling is off.
CPU is that of QEMU and the daemons.

A quarter of the Windows boot, on four cores (80e0912). *Busy* adds four spinning processes to those cores.

| | wait, s | CPU a request, µs | wait when busy, s |
|---|--:|--:|--:|
| NBD, QEMU's main loop | 1.99 (1.97–2.10) | 90 | 3.56 (2.62–3.80) |
| NBD, an iothread that never polls | 2.04 (1.97–2.12) | 91 | 3.45 (3.10–3.94) |
| NBD, an iothread as by default | 2.00 (1.93–2.28) | 89 | 3.02 (2.61–4.57) |
| Page cache, `aio=threads` | 1.37 (1.33–1.38) | 61 | 3.02 (2.98–3.15) |
| Page cache, `aio=io_uring` | 0.71 (0.70–0.75) | 27 | 1.22 (1.06–1.94) |

A sixteenth, on sixteen idle cores (060b9a5), with and without the daemon's polling:

| | wait, s | CPU, µs | wait with polling, s | CPU, µs |
|---|--:|--:|--:|--:|
| NBD, main loop | 0.57 (0.57–0.58) | 101 | 0.59 (0.55–0.62) | 245 |
| NBD, an iothread as by default | 0.60 (0.57–0.62) | 104 | 0.62 (0.54–0.63) | 244 |
| NBD, `poll-max-ns=200000` | 0.57 (0.56–0.58) | 100 | 0.58 (0.56–0.60) | 240 |

## What follows

**No setting wins,** so the guide keeps QEMU's defaults. I had expected a polling iothread to, and then that its default of 32 µs
was merely shorter than a hit. With 200 µs neither the wait nor the CPU moved. The iothread does serve the disk, as its share of
the CPU time shows, so it evidently never polls in this arrangement. I didn't find out why. A real `virtio-blk-pci` device may differ.

**The daemon's polling bought nothing here,** for 2.4 times the CPU. That is one machine, and one desktop.

**A wrong measurement.** The first set ran four configurations side by side, each on its own four cores, two of them with
the daemon's polling on. It made no difference even to the CPU. The daemon compared the whole machine's running threads with its own
four cores, found no room, and never polled. The second set avoids that.

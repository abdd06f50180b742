//! What a seed chooses before anything runs. Each kind of fault is left out of many seeds, since a few kinds at full
//! strength reach states that a little of everything doesn't.

use super::disk::Kind;
use super::faults::{Fault, LONGEST_FAULT};
use super::scene::Scene;
use crate::cluster::{Setup, Weather};
use crate::dice::Dice;
use crate::queue::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use blockpool_block::CELL_HOSTS;

/// The seeds in which former owners can't be fenced for a long time (R23).
pub const FAILOVER_SEEDS: std::ops::Range<u64> = 1 << 24..1 << 25;
/// The seeds in which guests format their disks, and write runs of new data (R24).
pub const NEW_DATA_SEEDS: std::ops::Range<u64> = 1 << 25..1 << 26;
/// The seeds in which images have indexes, and those or the images' volumes are damaged (R13).
pub const INDEX_SEEDS: std::ops::Range<u64> = 1 << 27..1 << 28;
/// The seeds in which the array or a redo log is set back to an earlier copy (R25).
pub const GOING_BACK_SEEDS: std::ops::Range<u64> = 1 << 28..1 << 29;
/// In these of them, files are overwritten in place.
pub const ROLLBACK_SEEDS: std::ops::Range<u64> = 3 << 27..1 << 29;
/// The seeds in which the whole site loses power, and guests flush (R14 to R18).
pub const POWER_CUT_SEEDS: std::ops::Range<u64> = 1 << 29..1 << 30;
/// The seeds in which mounts go missing, and disks' names are given to new volumes.
pub const IDENTITY_SEEDS: std::ops::Range<u64> = 1 << 30..1 << 31;
/// From this seed on, the array can't fence, as a shared mount can't (R12).
pub const SHARED_MOUNT_SEEDS: u64 = 1 << 32;
/// From this one on, the only fault is that a host or a rack dies for good, and is reported off.
pub const DEAD_RACK_SEEDS: u64 = 1 << 33;

#[derive(Debug)]
pub struct Plan {
    pub setup: Setup,
    pub weather: Weather,
    pub faults: Vec<Fault>,
    pub faults_end: Nanos,
    pub fault_gap: Nanos,
    /// Crashes may go beyond the promise, so that disks have to wait for the operator (R8).
    pub loses_too_many: bool,
    /// From then on there are no strays. That may be long after the other faults have ended.
    pub last_fence: Nanos,
    /// How often a stray remains one until then.
    pub lasting_stray_percent: u64,
    /// How often a host that crashes becomes a stray.
    pub stray_crash_percent: u64,
    /// How often etcd is lost just after step 1 of a takeover.
    pub etcd_loss_percent: u64,
    /// Whether `blockpool recover` then goes on to the end. Otherwise the old etcd comes back.
    pub recovers: bool,
    /// The array is copied as a ring is opened, and set back a few ops later.
    pub goes_back_while_opening: bool,
    /// Copies overwrite the files in place, and may be of the volume alone (R34).
    pub goes_back_silently: bool,
    /// How often a fault is soon followed by another on the same disk.
    pub follow_up_percent: u64,
    /// How often a burst ends with a drain, which keeps destage going.
    pub drain_percent: u64,
    /// How often a handshake has only an old reading of the record.
    pub old_handshake_percent: u64,
    /// How often each of the manager's steps goes wrong.
    pub mishap_percent: u64,
    /// A VM reads all its blocks as soon as its attach has returned, so that a write which lands later shows.
    pub reads_all_at_boot: bool,
    /// A deleted disk's volume is replaced at once. Otherwise it stays, so that a late write to it can be seen.
    pub reuses_names: bool,
    /// How often `disk delete` stands still between two of its steps.
    pub slow_command_percent: u64,
    /// How often a guest comes back for a moment just as its disk has been quiesced.
    pub visit_percent: u64,
    pub has_indexes: bool,
    /// How often a burst ends with a flush.
    pub flush_percent: u64,
    pub has_durable_flush: bool,
    /// Nothing goes wrong before the first power cut, so the array keeps up.
    pub is_calm: bool,
    pub disks: usize,
    /// What its disks are drawn from.
    pub kinds: &'static [Kind],
    /// The chance that a guest begins by trimming all that it will use, as `mkfs` does.
    pub format_percent: u64,
    /// How often a write goes on from the last such write, as when files are copied to a disk.
    pub append_percent: u64,
    /// How often a write or a trim goes to blocks that those writes have lately covered or skipped.
    pub replace_percent: u64,
    /// A disk with this many blocks in use has a power cut imagined at every change of the array, and a larger one
    /// less often.
    pub blocks_always_checked: u64,
    pub extent_blocks: u64,
    /// The shortest are lapped many times in a run, and often full.
    pub ring_blocks: u64,
    pub longest_request_blocks: u64,
    pub write_percent: u64,
    pub queue_depth: usize,
    pub burst_gap: Nanos,
    /// How long a guest waits for an answer before it is restarted. Without that, little happens during a long fault.
    pub guest_patience: Nanos,
    pub longest_fault: Nanos,
}

impl Plan {
    pub fn new(seed: u64, dice: &mut Dice) -> Plan {
        // A number of its own, so that the rest of a seed's plan doesn't depend on it.
        let plan = Plan::ordinary(dice, Dice::new(!seed).pick(&[32, 32, 64, 256, 4096]));
        if let Some(scene) = Scene::of(seed) {
            return scene.plan(plan, dice);
        }
        match seed {
            DEAD_RACK_SEEDS.. => plan.with_dead_rack(dice),
            SHARED_MOUNT_SEEDS.. if dice.percent(50) => plan.with_shared_mount(dice).with_silences_only(dice),
            SHARED_MOUNT_SEEDS.. => plan.with_shared_mount(dice),
            _ if FAILOVER_SEEDS.contains(&seed) => plan.with_failovers(dice),
            _ if NEW_DATA_SEEDS.contains(&seed) => plan.with_new_data(dice),
            _ if INDEX_SEEDS.contains(&seed) => plan.varied(dice).with_indexes(dice),
            _ => plan.varied(dice),
        }
    }

    pub fn goes_back(&self) -> bool {
        self.goes_back_while_opening || self.faults.contains(&Fault::GoBack)
    }

    fn ordinary(dice: &mut Dice, ring_blocks: u64) -> Plan {
        let mut faults = Fault::ALL.to_vec();
        let share = dice.pick(&[10, 25, 50, 90]);
        faults.retain(|_| dice.percent(share));
        faults.push(dice.pick(&[Fault::Crash, Fault::Pause, Fault::Isolate, Fault::CutLinks, Fault::Trap]));
        faults.push(dice.pick(&[Fault::Migrate, Fault::RestartGuest]));
        let faults_end = dice.span(2 * SECOND, 40 * SECOND);
        // A few seeds have logs and reads too long for one message.
        let extent_blocks = if dice.percent(1) { 300 } else { dice.pick(&[1, 2, 4, 4, 12, 40]) };
        Plan {
            setup: choose_setup(dice),
            weather: choose_weather(dice),
            faults,
            faults_end,
            fault_gap: faults_end / dice.pick(&[6, 15, 30]),
            loses_too_many: dice.percent(8),
            last_fence: 0,
            lasting_stray_percent: 0,
            stray_crash_percent: 0,
            etcd_loss_percent: 0,
            recovers: false,
            goes_back_while_opening: false,
            goes_back_silently: false,
            follow_up_percent: dice.pick(&[0, 40, 65]),
            drain_percent: dice.pick(&[0, 0, 20, 70]),
            old_handshake_percent: dice.pick(&[0, 5, 5, 40]),
            mishap_percent: dice.pick(&[0, 10, 30]),
            reads_all_at_boot: false,
            reuses_names: false,
            slow_command_percent: 15,
            visit_percent: 0,
            has_indexes: false,
            flush_percent: 0,
            has_durable_flush: false,
            is_calm: false,
            disks: dice.pick(&[1, 1, 1, 2, 3]),
            kinds: Kind::ALL,
            format_percent: 10,
            append_percent: 0,
            replace_percent: 0,
            blocks_always_checked: 4,
            extent_blocks,
            ring_blocks,
            longest_request_blocks: dice.pick(&[1, 3, extent_blocks]),
            write_percent: dice.pick(&[25, 50, 80]),
            queue_depth: dice.pick(&[1, 4, 16]),
            burst_gap: faults_end / dice.pick(&[6, 20, 40]),
            guest_patience: dice.pick(&[SECOND / 4, SECOND, 3 * SECOND, faults_end]),
            longest_fault: dice.pick(&[SECOND, 4 * SECOND, LONGEST_FAULT]),
        }
    }

    fn varied(self, dice: &mut Dice) -> Plan {
        match dice.below(100) {
            0..4 => self.overloaded(dice),
            4..6 => self.crowded(),
            6..12 => self.in_cells(dice),
            12..16 => self.churning(dice),
            16..19 => self.unreadable(dice),
            _ => self,
        }
    }

    /// Disks have enough blocks for some to be fresh throughout the faults, and rings so short that a few blocks go
    /// directly and the block map soon outgrows its note.
    fn with_new_data(self, dice: &mut Dice) -> Plan {
        let faults_end = self.faults_end.min(12 * SECOND);
        let (refused_writes, garbled_map_reads) = (dice.pick(&[0, 0, 0, 10]), dice.pick(&[0, 0, 40]));
        let plan = Plan {
            weather: Weather { refused_writes, garbled_map_reads, ..self.weather },
            faults_end,
            fault_gap: faults_end / dice.pick(&[4, 10, 20]),
            drain_percent: dice.pick(&[0, 20, 70]),
            disks: 1,
            kinds: Kind::WITH_ORIGIN,
            format_percent: 40,
            append_percent: dice.pick(&[30, 70]),
            replace_percent: dice.pick(&[0, 25]),
            blocks_always_checked: 32,
            extent_blocks: dice.pick(&[24, 48, 96]),
            ring_blocks: dice.pick(&[32, 32, 64, 128]),
            longest_request_blocks: dice.pick(&[2, 4, 12]),
            write_percent: dice.pick(&[50, 80]),
            burst_gap: faults_end / dice.pick(&[15, 40]),
            ..self
        };
        match dice.below(100) {
            0..30 => Plan { is_calm: false, ..plan.with_power_cuts(dice) },
            30..45 => plan.going_back(dice),
            _ => plan,
        }
    }

    /// Owners become strays one after another, amid few or many other faults. Each theme adds what one clause is about.
    fn with_failovers(self, dice: &mut Dice) -> Plan {
        let mut plan = if dice.percent(35) { self.with_new_data(dice) } else { Plan { disks: 1, ..self } };
        if dice.percent(50) {
            plan.faults = vec![Fault::RestartGuest, Fault::Migrate, dice.pick(&[Fault::Drain, Fault::RestartArray])];
            plan.weather = Weather { stragglers: plan.weather.stragglers, ..Weather::default() };
        }
        let share = plan.faults.len().div_ceil(dice.pick(&[2, 4]));
        plan.faults.extend([Fault::LoseOwner, Fault::TrapFailover].repeat(share));
        plan.weather.held_ops = dice.pick(&[0, 20, 60, 100]);
        plan.weather.released_ops = dice.pick(&[1, 5, 25]);
        plan.weather.late_fences = dice.pick(&[0, 0, 0, 20]);
        let faults_end = dice.between(8 * SECOND, 24 * SECOND);
        let plan = Plan {
            setup: Setup { hosts: plan.setup.replicas + dice.pick(&[2, 3, 4, 5]), ..plan.setup },
            faults_end,
            fault_gap: dice.pick(&[500, 1000, 2000]) * MILLISECOND,
            last_fence: faults_end + if dice.percent(3) { 180 * SECOND } else { dice.pick(&[0, 0, 16 * SECOND]) },
            lasting_stray_percent: dice.pick(&[0, 10, 50, 100]),
            stray_crash_percent: dice.pick(&[0, 50, 100]),
            extent_blocks: plan.extent_blocks.min(96),
            longest_request_blocks: plan.longest_request_blocks.min(12),
            write_percent: dice.pick(&[50, 80]),
            burst_gap: faults_end / dice.pick(&[20, 50]),
            has_durable_flush: true,
            flush_percent: dice.pick(&[0, 0, 20]),
            guest_patience: dice.pick(&[2 * SECOND, 4 * SECOND, faults_end]),
            ..plan
        };
        let with = |fault, mut plan: Plan| {
            plan.faults.extend([fault].repeat(share));
            plan
        };
        match dice.below(100) {
            _ if plan.goes_back() => plan,
            0..25 => Plan { is_calm: false, ..plan.with_power_cuts(dice) },
            25..35 => with(Fault::LoseEtcd, Plan { loses_too_many: true, etcd_loss_percent: 30, ..plan }),
            35..45 => Plan { weather: Weather { refused_writes: dice.pick(&[10, 40]), ..plan.weather }, ..plan },
            45..50 => plan.deleting(dice),
            50..55 => Plan { disks: 3, ..plan },
            _ => plan,
        }
    }

    pub fn with_power_cuts(mut self, dice: &mut Dice) -> Plan {
        self.faults.extend([Fault::PowerCut, Fault::Trap].repeat(1 + self.faults.len() / 8));
        let (flush_percent, has_durable_flush) = (dice.pick(&[0, 30, 80]), dice.percent(70));
        let plan = Plan { loses_too_many: true, flush_percent, has_durable_flush, ..self };
        if dice.percent(85) { plan } else { plan.calm() }
    }

    /// In some seeds every host is lost as well, so that only the record knows how far the disk had got.
    pub fn going_back(self, dice: &mut Dice) -> Plan {
        let mut plan = if dice.percent(40) { self.with_power_cuts(dice) } else { self };
        plan.faults.retain(|fault| *fault != Fault::WriteThrough);
        let share = plan.faults.len().div_ceil(6);
        // A copy that arrives soon has the whole chain, and lacks only what has been applied since.
        plan.faults.extend([Fault::GoBack, Fault::GoBack, Fault::GoBack, Fault::Drain, Fault::StopGuest].repeat(share));
        Plan { disks: 1, is_calm: false, ..plan }
    }

    /// Only the hosts' own timer logs anything.
    fn calm(self) -> Plan {
        Plan {
            setup: Setup { array_op_time: 0, ..self.setup },
            weather: Weather::default(),
            faults: vec![Fault::PowerCut],
            faults_end: 50 * SECOND,
            fault_gap: 40 * SECOND,
            burst_gap: 2 * SECOND,
            follow_up_percent: 0,
            drain_percent: 0,
            flush_percent: 0,
            is_calm: true,
            ..self
        }
    }

    /// Guests mostly read, so that much of an image is still in use when hosts have lost their memory.
    fn with_indexes(self, dice: &mut Dice) -> Plan {
        Plan { has_indexes: true, write_percent: dice.pick(&[2, 10, 50]), disks: dice.pick(&[1, 2, 3]), ..self }
    }

    /// Hosts fall silent for long, often two at a time, while their disks are on the move.
    fn with_shared_mount(mut self, dice: &mut Dice) -> Plan {
        self.faults.extend([Fault::Silence].repeat(1 + self.faults.len() / dice.pick(&[1, 3])));
        self.faults.push(Fault::KillWriter);
        let (hung_writes, missed_reports) = (dice.pick(&[0, 0, 50, 100]), dice.pick(&[0, 30, 80]));
        let faults_end = dice.between(10 * SECOND, 40 * SECOND);
        Plan {
            setup: Setup { hosts: self.setup.replicas + dice.pick(&[2, 3, 4]), is_shared_mount: true, ..self.setup },
            weather: Weather { hung_writes, missed_reports, ..self.weather },
            faults_end,
            fault_gap: dice.pick(&[700, 1500, 3000]) * MILLISECOND,
            disks: dice.pick(&[2, 3, 5]),
            extent_blocks: self.extent_blocks.min(4),
            longest_request_blocks: self.longest_request_blocks.min(4),
            burst_gap: faults_end / 20,
            longest_fault: LONGEST_FAULT,
            ..self
        }
    }

    /// No host crashes, and few hosts share many logs.
    fn with_silences_only(self, dice: &mut Dice) -> Plan {
        let Weather { hung_writes, missed_reports, late_etcd_ops, stragglers, .. } = self.weather;
        Plan {
            setup: Setup { hosts: dice.pick(&[3, 4]), replicas: 1, ..self.setup },
            weather: Weather { hung_writes, missed_reports, late_etcd_ops, stragglers, ..Weather::default() },
            faults: vec![Fault::Silence],
            fault_gap: dice.pick(&[2, 4]) * SECOND,
            loses_too_many: false,
            follow_up_percent: 0,
            ..self
        }
    }

    fn with_dead_rack(self, dice: &mut Dice) -> Plan {
        let plan = self.with_shared_mount(dice);
        let domains = plan.setup.replicas + 2;
        Plan {
            setup: Setup { hosts: domains * dice.pick(&[1, 2, 3]), domains, ..plan.setup },
            weather: Weather { stragglers: plan.weather.stragglers, ..Weather::default() },
            faults: vec![Fault::KillRack, Fault::Migrate],
            loses_too_many: false,
            follow_up_percent: 0,
            disks: 8,
            ..plan
        }
    }

    /// Disks are deleted amid the other faults, often on a full array. Membership is never late, so that a check can
    /// tell who looked dead.
    pub fn deleting(mut self, dice: &mut Dice) -> Plan {
        let deletes = self.faults.len().div_ceil(dice.pick(&[2, 4, 8]));
        self.faults.extend(std::iter::repeat_n(Fault::Delete, deletes));
        let loses_too_many = self.loses_too_many || dice.percent(10);
        Plan {
            weather: Weather { late_members: 0, refused_writes: dice.pick(&[0, 0, 20, 100]), ..self.weather },
            disks: self.disks.max(2),
            loses_too_many,
            ..self
        }
    }

    /// Mounts go missing and volumes are replaced. In half of the seeds disks are deleted and their names used again (R19).
    pub fn with_mistakable_volumes(self, dice: &mut Dice) -> Plan {
        let mut plan = if dice.percent(50) { self.deleting(dice) } else { self };
        let share = plan.faults.len().div_ceil(5);
        plan.faults.extend([Fault::Unmount, Fault::ReplaceVolume].repeat(share));
        Plan { reuses_names: true, ..plan }
    }

    /// Many hosts and mostly reads, so that the pool has homes, deputies and holders to lose.
    fn crowded(self) -> Plan {
        let setup = Setup { hosts: 12, ..self.setup };
        Plan { setup, disks: 4, extent_blocks: 140, longest_request_blocks: 32, write_percent: 5, ..self }
    }

    /// So many reads of the array fail that a second try often fails too, and the guest is told.
    fn unreadable(self, dice: &mut Dice) -> Plan {
        Plan { weather: Weather { array_read_errors: dice.pick(&[30, 70]), ..self.weather }, ..self }
    }

    /// Two cells, for disks to move between. With the larger size, they merge while any host is away.
    fn in_cells(self, dice: &mut Dice) -> Plan {
        Plan { setup: Setup { hosts: 12, cell_hosts: dice.pick(&[8, 11]), ..self.setup }, ..self }
    }

    /// Peers are replaced faster than a busy log can be copied, so that segments pile up, each with versions of its own.
    fn churning(self, dice: &mut Dice) -> Plan {
        let (memory_bytes, array_op_time) = (dice.pick(&[256 << 10, 512 << 10]), dice.pick(&[20, 60]) * MILLISECOND);
        let faults_end = self.faults_end.min(8 * SECOND);
        Plan {
            setup: Setup { hosts: self.setup.replicas + 3, memory_bytes, array_op_time, ..self.setup },
            weather: Weather { lost_copies: dice.pick(&[40, 70]), ..Weather::default() },
            faults: vec![Fault::Churn],
            faults_end,
            fault_gap: dice.pick(&[100, 250]) * MILLISECOND,
            follow_up_percent: 0,
            disks: 1,
            extent_blocks: 12,
            longest_request_blocks: 1,
            write_percent: 85,
            burst_gap: dice.pick(&[80, 200]) * MILLISECOND,
            guest_patience: faults_end,
            longest_fault: SECOND,
            ..self
        }
    }

    /// Writers far outrun the array, so that even the reserves for recovery fill up.
    fn overloaded(self, dice: &mut Dice) -> Plan {
        let setup = Setup { memory_bytes: 256 << 10, array_op_time: dice.pick(&[5, 40]) * MILLISECOND, ..self.setup };
        let (extent_blocks, longest_request_blocks) = (16, 16);
        Plan { setup, disks: 6, extent_blocks, longest_request_blocks, write_percent: 85, queue_depth: 4, ..self }
    }
}

fn choose_setup(dice: &mut Dice) -> Setup {
    let replicas = dice.pick(&[1, 1, 2]);
    let hosts = replicas + dice.pick(&[1, 2, 2, 3, 3, 4]);
    Setup {
        hosts,
        cell_hosts: CELL_HOSTS,
        replicas,
        memory_bytes: dice.pick(&[256 << 10, 256 << 10, 1 << 20, 64 << 20]),
        small_memory_bytes: None,
        sharing: dice.percent(90),
        domains: dice.pick(&[1, 2, hosts]),
        drift_ppm: dice.pick(&[0, 20_000]),
        network_latency: dice.span(30 * MICROSECOND, 4 * MILLISECOND),
        etcd_latency: dice.span(200 * MICROSECOND, 10 * MILLISECOND),
        array_latency: dice.span(300 * MICROSECOND, 30 * MILLISECOND),
        array_op_time: dice.pick(&[0, 50 * MICROSECOND, 5 * MILLISECOND]),
        hint_percent: dice.pick(&[0, 50, 100]),
        through_wire: dice.percent(10),
        is_shared_mount: false,
    }
}

fn choose_weather(dice: &mut Dice) -> Weather {
    let share = dice.pick(&[10, 35, 70]);
    let mut chance = |most: u64| if dice.percent(share) { dice.between(1, most) } else { 0 };
    Weather {
        lost_messages: chance(15),
        lost_copies: 0,
        repeated_messages: chance(15),
        late_messages: chance(30),
        etcd_timeouts: chance(35),
        late_etcd_ops: chance(35),
        late_members: chance(80),
        array_errors: chance(25),
        array_read_errors: chance(12) / 4,
        garbled_map_reads: 0,
        slow_gap_fills: 0,
        refused_writes: 0,
        late_array_ops: chance(25),
        hiccups: chance(20),
        stragglers: 80,
        held_ops: 0,
        released_ops: 0,
        late_fences: 0,
        hung_writes: 0,
        missed_reports: 0,
    }
}
